#include "attack/lifetime.h"

#include "attack/forgery.h"
#include "dataplane/count/segment_counters.h"

namespace tallymesh::attack {
namespace {

constexpr Duration kJustLate = limits::kLate + 100ms;
constexpr uint32_t kAges = 20;
constexpr Duration kAgeStep = 10ms;
constexpr double kRateThatMeansEarly = 0.5;

constexpr double kLongestLapSeconds = 0.1;  // a pause is not made up for
constexpr uint64_t kNames = 24;             // that it borrows: in a small mesh, some are nobody's
constexpr int kJitterMs = 60;               // beyond the usual skew of clocks
constexpr uint64_t kLatestQuestionMs = 3000;
constexpr std::array<size_t, 6> kOddPayloads{0, 1, 1, 16, 17, 900};

// Now, about to expire either way, just late, nearly expired, and on either side of an interval's start.
std::array<MeshTime, 6> odd_times(Scene& scene) {
  const MeshTime now = scene.router.packet_time();
  const MeshTime about_now = now + (static_cast<int>(scene.dice.below(2 * kJitterMs + 1)) - kJitterMs) * 1ms;
  const MeshTime boundary = count::start_of(count::interval_of(now + limits::kLifetime));
  return {about_now,
          about_now - limits::kLifetime,
          about_now + limits::kLifetime,
          about_now - limits::kLate,
          about_now - limits::kLifetime + 70ms,
          boundary - scene.dice.below(2) * 1ms};
}

// Few runs, and often the number 0, so that stamps collide.
Buffer odd_header(Scene& scene, const Route& route) {
  const auto times = odd_times(scene);
  const auto kind = static_cast<wire::Class>(scene.dice.below(4));  // one more than there are
  const wire::RunId run = wire::run_id(scene.dice.below(2), kind);
  const bool is_ecn_capable = scene.dice.chance(0.5);
  const MeshTime time = scene.dice.pick(times);
  const uint32_t sequence = scene.dice.below(2) == 1 ? 0 : scene.dice.below(wire::kSequences);
  Buffer header;
  wire::RouteHeader::put(header, route, run, sequence, wire::header_time(time), is_ecn_capable);
  return header;
}

// It claims to have been blind, so that no answer can contradict it.
void ask(Scene& scene, RouterId neighbor, const std::string& header) {
  pb::Statement says = claim_of_passing(scene, neighbor, header);
  says.mutable_downstream()->set_blind(true);
  scene.send(neighbor, open_trace(scene, header, says));
}

}  // namespace

void Stale::on_poll(Scene& scene) {
  if (!junk_) junk_.emplace(scene, Route(attack_.victims.begin(), attack_.victims.end()));
  for (owed_ += stopwatch_.lap(scene.now) * attack_.effort; owed_ >= 1; owed_ -= 1) {
    scene.router.send_frame(junk_->route()[1], junk_->next(scene, 1, next_age()));
  }
}

Duration Stale::next_age() {
  if (attack_.delay == 0s) return kJustLate;
  const Duration age = attack_.delay - ++sent_ % kAges * kAgeStep;
  return attack_.rate == kRateThatMeansEarly ? -age : age;
}

void Edge::on_poll(Scene& scene) {
  const auto neighbors = scene.router.neighbors_up();
  if (neighbors.empty()) return;
  owed_ += std::min(kLongestLapSeconds, stopwatch_.lap(scene.now)) * attack_.effort;
  for (; owed_ >= 1; owed_ -= 1) send_oddity(scene, scene.dice.pick(neighbors));
  for (; !questions_.empty() && questions_.begin()->first <= scene.now; questions_.erase(questions_.begin())) {
    ask(scene, questions_.begin()->second.neighbor, questions_.begin()->second.header);
  }
}

void Edge::send_oddity(Scene& scene, RouterId neighbor) {
  const Route route = odd_route(scene, neighbor);
  const bool is_own = route[0] == scene.gang.self();
  const RouterId next = route[is_own ? 1 : 2];
  const Buffer header = odd_header(scene, route);
  for (uint64_t packets = 1 + scene.dice.below(3); packets > 0; --packets) {
    Buffer packet = header;
    packet.resize(header.size() + wire::kPacketTagSize + scene.dice.pick(kOddPayloads));
    Buffer frames;
    wire::put_frame(frames, packet, {.is_congested = scene.dice.chance(0.3)});
    scene.router.send_unshaped(next, frames);
  }
  if (!is_own || !traces_.take(scene.now)) return;
  const uint64_t waits = scene.dice.below(2);
  const Duration wait = waits * scene.dice.below(kLatestQuestionMs) * 1ms;
  questions_.emplace(scene.now + wait, Question{next, std::string(as_text(header))});
}

Route Edge::odd_route(Scene& scene, RouterId neighbor) {
  Route route{scene.gang.self(), neighbor};
  atlas_.extend(scene, route, 4 + scene.dice.below(6));
  if (scene.dice.chance(0.1)) route.insert(route.begin(), static_cast<RouterId>(scene.dice.below(kNames)));
  if (scene.dice.chance(0.02)) route.push_back(scene.dice.pick(route));
  return route;
}

}  // namespace tallymesh::attack
