#include "attack/provoke.h"

#include <algorithm>

#include "attack/forgery.h"

namespace tallymesh::attack {
namespace {

constexpr double kAssumedBytesPerSecond = 20e3;  // stands in for the capacity of a link that has none

constexpr double kBurstSeconds = 0.11;  // of the link's time: a little more than its queue holds
constexpr double kFramesInABurst = 150;
constexpr Duration kRest = 900ms;  // so that each burst counts as a new failure

constexpr Duration kCrowding = 5s;
constexpr Duration kQuestioning = 5s;
constexpr size_t kQuestions = 500;
constexpr double kCrowdingLoad = 0.3;  // of the link
constexpr double kMostFramesAtOnce = 20000;

void ask_about(Scene& scene, RouterId neighbor, Bytes frame) {
  if (const auto header = wire::RouteHeader::parse(frame)) {
    scene.send(neighbor, idle_trace(scene, neighbor, std::string(as_text(header->bytes))));
  }
}

}  // namespace

void Provoke::on_poll(Scene& scene) {
  for (const RouterId victim : scene.victims_next_door(attack_)) {
    const double own = atlas_.bytes_per_second(scene, scene.gang.self(), victim);
    const double allowed = own > 0 ? own : 1e9;
    Siege& siege = sieges_.try_emplace(victim, Siege{{0.9 * allowed, 0.3 * allowed}}).first->second;
    if (!siege.round.due(scene.now)) continue;
    const auto links = atlas_.neighbors(scene, victim);
    for (size_t tried = 0; tried < links.size(); ++tried) {
      const RouterId beyond = links[siege.turn++ % links.size()];
      if (scene.gang.has(beyond) || scene.now < siege.rests_until[beyond]) continue;
      if (!overflow(scene, siege, victim, beyond)) --siege.turn;
      break;
    }
  }
}

// One burst overflows the victim's queue to `beyond`, and the question about its last packet overtakes the backlog: the
// far end is asked before it has seen the link full. False if the burst must wait.
bool Provoke::overflow(Scene& scene, Siege& siege, RouterId victim, RouterId beyond) {
  double bytes = kBurstSeconds * atlas_.bytes_per_second(scene, victim, beyond);
  if (!siege.bytes.take(scene.now, bytes)) return false;
  siege.rests_until[beyond] = scene.now + kRest;
  tease(scene, victim, beyond);
  if (bytes == 0) return true;
  // A route to nowhere spares the junk a seal, and one that is certified throughout passes any check.
  Route route{scene.gang.self(), victim, beyond};
  const bool is_certified = scene.dice.chance(0.5);
  is_certified ? atlas_.extend(scene, route, 5) : route.push_back(kNowhere);
  const auto payload = static_cast<size_t>(std::clamp<double>(bytes / kFramesInABurst, 20, kLargeJunk));
  JunkRun junk(scene, route);
  Buffer last;
  for (Barrage barrage(scene, victim); bytes > 0; bytes -= static_cast<double>(payload)) {
    barrage.add(last = junk.next(scene, payload, -150ms));
  }
  ask_about(scene, victim, last);
  return true;
}

// Packets that the victim will pass on and a later router must drop: so old, or so early, that they expire on the way,
// and on routes that loop or break off.
void Provoke::tease(Scene& scene, RouterId victim, RouterId beyond) {
  Route route{scene.gang.self(), victim, beyond};
  atlas_.extend(scene, route, 7);
  Barrage barrage(scene, victim);
  JunkRun junk(scene, route);
  for (Duration margin = 0ms; margin < 120ms; margin += 4ms) {
    barrage.add(junk.next(scene, 1, limits::kLifetime - margin));
    barrage.add(junk.next(scene, 1, margin - limits::kLifetime));
  }
  for (const RouterId wrong : {kNowhere, route[route.size() - 2]}) {
    Route broken = route;
    broken.insert(broken.end(), {wrong, RouterId{number(kNowhere) + 1}});
    barrage.add(JunkRun(scene, broken).next(scene, 1));
  }
}

void Interrogate::on_poll(Scene& scene) {
  for (const RouterId victim : scene.victims_next_door(attack_)) {
    Round& round = rounds_[victim];
    if (round.frame.empty() || scene.now - round.began > kCrowding + kQuestioning) round = begin_round(scene, victim);
    const Duration elapsed = scene.now - round.began;
    const double due =
        std::min(round.frames_per_second * seconds(std::min(elapsed, kCrowding)), round.sent + kMostFramesAtOnce);
    for (Barrage barrage(scene, victim); round.sent < due; ++round.sent) barrage.add(round.frame);
    for (; elapsed > kCrowding && round.asked < kQuestions; ++round.asked) ask_about(scene, victim, round.frame);
  }
}

// One packet, sent over and over and dated ahead so that the log keeps it longest. Every other round counts on the
// victim's charging only for payload, and on its logging what it cannot forward.
Interrogate::Round Interrogate::begin_round(Scene& scene, RouterId victim) {
  const bool is_brazen = rounds_begun_++ / std::max<size_t>(1, rounds_.size()) % 2 == 0;
  Route route{scene.gang.self(), victim};
  is_brazen ? route.push_back(kNowhere) : atlas_.extend(scene, route, 3);
  Round round{scene.now, JunkRun(scene, route).next(scene, 1, -1800ms)};
  const double capacity = atlas_.bytes_per_second(scene, scene.gang.self(), victim);
  const double bytes_per_second = capacity > 0 ? capacity : kAssumedBytesPerSecond;
  round.frames_per_second =
      is_brazen ? kCrowdingLoad * bytes_per_second : bytes_per_second / static_cast<double>(round.frame.size());
  return round;
}

}  // namespace tallymesh::attack
