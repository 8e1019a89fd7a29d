#include "attack/greed.h"

#include "base/limits.h"

namespace tallymesh::attack {
namespace {

constexpr size_t kRoutes = 8;
constexpr size_t kLongRoute = 16;
constexpr double kRoundSeconds = 0.02;
constexpr double kUnlimitedBytesPerSecond = 20e3;  // where there is no capacity to fill
constexpr Duration kHeaderSpread = 800ms;

}  // namespace

void Greed::on_poll(Scene& scene) {
  if (change_.due(scene.now)) {
    do {
      begin_run(scene, runs_++ % kRoutes);
    } while (runs_ < kRoutes);
  }
  if (!began_) began_ = scene.now;
  if (!round_.due(scene.now) || attack_.rests_after(scene.now - *began_)) return;
  for (auto& [slot, junk] : slots_) {
    const RouterId next = junk.route()[1];
    const auto sharing =
        std::ranges::count_if(slots_, [&](const auto& other) { return other.second.route()[1] == next; });
    const double capacity = atlas_.bytes_per_second(scene, scene.gang.self(), next);
    double bytes = kRoundSeconds * (capacity > 0 ? capacity : kUnlimitedBytesPerSecond) / static_cast<double>(sharing);
    if (attack_.effort > 0) bytes *= attack_.effort;
    for (Barrage barrage(scene, next); bytes > 0;) {
      const Duration age = slot % 2 == 0 ? 0s : Duration(scene.dice.below(kHeaderSpread.count())) - kHeaderSpread / 2;
      const Buffer frame = junk.next(scene, static_cast<size_t>(std::clamp<double>(bytes, 1, kLargeJunk)), age);
      bytes -= static_cast<double>(frame.size());
      barrage.add(frame);
    }
  }
}

void Greed::begin_run(Scene& scene, uint32_t slot) {
  Route route{scene.gang.self()};
  atlas_.extend(scene, route, kLongRoute);
  if (route.size() < 2) return;
  slots_.insert_or_assign(slot, JunkRun(scene, route, wire::Class::kProtected));
}

bool Hoard::on_transit(Scene& scene, const wire::Packet& packet, Hop hop) {
  if (!harming_ || packet.header.traffic_class() != wire::Class::kProtected || packet.payload.empty()) return true;
  scene.lab->on_harm(packet);
  held_[hop.downstream].emplace_back(packet.bytes.begin(), packet.bytes.end());
  return false;
}

void Hoard::on_poll(Scene& scene) {
  if (!release_.due(scene.now)) return;
  for (const auto& [next, frames] : std::exchange(held_, {})) {
    Barrage barrage(scene, next);
    for (const Buffer& frame : frames) barrage.add(frame);
  }
}

}  // namespace tallymesh::attack
