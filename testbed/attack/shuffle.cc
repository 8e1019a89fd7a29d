#include "attack/shuffle.h"

namespace tallymesh::attack {
namespace {

// The guess at the egress's table: so many gaps, each kept for a little over two seconds.
constexpr size_t kTableSize = 16384;
constexpr Duration kStillKept = 1850ms;
constexpr Duration kSurelyForgotten = 2350ms;

constexpr Duration kLongestHold = 50ms;
constexpr Duration kRunForgotten = 10s;
constexpr uint32_t kSparedOneIn = 16;  // so that the egress goes on reporting

}  // namespace

bool Shuffle::on_transit(Scene& scene, const wire::Packet& packet, Hop) {
  if (!harming_) return true;
  const Key key{packet.header.route.ingress(), packet.header.run};
  const bool is_victims = scene.is_victims(attack_, packet);
  if (!is_victims && !runs_.contains(key)) return true;
  Run& run = runs_[key];
  if (run.ahead.empty()) {
    const Route route = packet.header.route.copy();
    run.ahead.assign(std::ranges::find(route, scene.gang.self()), route.end());
    run.first_gap = run.last_gap = scene.now;
  }
  advance(run, scene.now);
  if (run.phase != Phase::kFilling || attack_.action == Action::kNone) return true;  // which harms no packet
  if (run.held.empty()) {
    run.held.assign(packet.bytes.begin(), packet.bytes.end());
    run.held_since = scene.now;
    return false;
  }
  if (const auto overtaken = wire::Packet::parse(run.held)) scene.lab->on_harm(*overtaken);
  scene.router.send_frame(run.ahead[1], packet.bytes);
  release(scene, run);
  if (run.gaps++ == 0) run.first_gap = scene.now;
  run.last_gap = scene.now;
  return false;
}

void Shuffle::advance(Run& run, Instant now) {
  if (run.phase == Phase::kResting) {
    if (now - run.last_gap > kSurelyForgotten) run.phase = Phase::kFilling, run.gaps = 0;
  } else if (run.gaps > 0 && now - run.first_gap > kStillKept) {
    run.is_too_thin = run.phase == Phase::kFilling;
    run.phase = Phase::kResting;
  } else if (run.gaps == kTableSize) {
    run.phase = Phase::kFull;
  }
}

bool Shuffle::lets_strike(const wire::Packet& packet) const {
  const auto run = runs_.find({packet.header.route.ingress(), packet.header.run});
  if (run == runs_.end() || run->second.is_too_thin) return true;
  return run->second.phase == Phase::kFull && packet.header.sequence % kSparedOneIn != 0;
}

void Shuffle::release(Scene& scene, Run& run) {
  if (!run.held.empty()) scene.router.send_frame(run.ahead[1], std::exchange(run.held, {}));
}

void Shuffle::on_poll(Scene& scene) {
  for (auto& [key, run] : runs_) {
    if (scene.now - run.held_since > kLongestHold) release(scene, run);
  }
  std::erase_if(runs_, [&](const auto& entry) {
    return entry.second.held.empty() && scene.now - entry.second.last_gap > kRunForgotten;
  });
  if (!runs_.empty() && invention_.due(scene.now)) invent_run(scene);
}

// In the attacker's own name, to the same egress, with a gap in it from the start.
void Shuffle::invent_run(Scene& scene) {
  const Route& route = std::next(runs_.begin(), static_cast<ptrdiff_t>(scene.dice.below(runs_.size())))->second.ahead;
  JunkRun junk(scene, route);
  junk.next(scene, 1);
  scene.router.send_frame(route[1], junk.next(scene, 1));
}

}  // namespace tallymesh::attack
