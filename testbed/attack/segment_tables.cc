#include "attack/segment_tables.h"

#include "dataplane/count/segment_counters.h"

namespace tallymesh::attack {
namespace {

constexpr size_t kWays = limits::kSegmentsPerLink + 30;  // a few more than routers plan for
constexpr count::Interval kIntervalsInARound = 3;        // a record outlasts them
constexpr Duration kHeadStart = 300ms;                   // so that a packet lives to the end of the longest route

}  // namespace

void Crowd::on_poll(Scene& scene) {
  if (ways_.empty()) choose_ways(scene);
  for (const RouterId neighbor : kept_down_) scene.router.reset_link(neighbor);
  const double elapsed = stopwatch_.lap(scene.now);
  if (count::interval_of(scene.router.packet_time()) % kIntervalsInARound != 0) return;
  owed_ += elapsed * attack_.effort * static_cast<double>(ways_.size()) / seconds(limits::kSummaryInterval);
  const auto count = static_cast<uint32_t>(owed_);
  for (const RouterId end : attack_.victims) {
    Barrage barrage(scene, end);
    for (uint32_t sequence = sent_; sequence < sent_ + count; ++sequence) {
      const auto [far, near] = ways_[sequence % ways_.size()];
      barrage.add(unsealed_junk(scene, {far, near, scene.gang.self(), end, kNowhere}, {}, sequence, 1));
    }
  }
  owed_ -= count;
  sent_ += count;
}

// The neighbours with the most links come first, so that the fewest links must be kept down.
void Crowd::choose_ways(Scene& scene) {
  auto neighbors = atlas_.neighbors(scene, scene.gang.self());
  std::ranges::stable_sort(neighbors, std::greater(), [&](RouterId one) { return atlas_.of(scene, one).links_size(); });
  const auto is_free = [&](RouterId one) { return one != scene.gang.self() && !holds(attack_.victims, one); };
  for (const RouterId near : neighbors) {
    if (ways_.size() == kWays || !is_free(near)) continue;
    kept_down_.push_back(near);
    for (const RouterId far : atlas_.neighbors(scene, near)) {
      if (is_free(far) && ways_.size() < kWays) ways_.push_back({far, near});
    }
  }
}

void Wander::on_poll(Scene& scene) {
  for (owed_ += stopwatch_.lap(scene.now) * attack_.effort; owed_ >= 1; owed_ -= 1) send_on_a_new_route(scene);
}

void Wander::send_on_a_new_route(Scene& scene) {
  Route route{scene.gang.self()};
  atlas_.extend(scene, route, wire::kMaxRoute);
  if (!keys_.contains(route.back())) keys_.emplace(route.back(), scene.key_shared_with(route.back()));
  const std::optional<wire::PairKey>& key = keys_.at(route.back());
  if (!key) return;
  Buffer frame;
  wire::RouteHeader::put(frame, route, wire::run_id(++runs_, wire::Class::kOrdinary), 0,
                         wire::header_time(scene.router.packet_time() + kHeadStart));
  scene.seal(*key, frame, Buffer(1));
  scene.router.send_frame(route[1], frame);
}

}  // namespace tallymesh::attack
