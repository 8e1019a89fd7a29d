// The part of Steering for flows that are large beside their links. Above all it makes a split flow whole again: each
// part stays where it loses nothing, so the flow would be out of order for as long as it lasts.
#include "control/steer/steering.h"

namespace tallymesh::steer {

bool Steering::is_large_and_loses(const Bucket& bucket) const {
  return bucket.bps > planner_.most_bps(bucket) && bucket.pressure(clock_.now()) > limits::kHeavyLoss;
}

// Its links' load explains the loss, so to stay would show no dropper.
bool Steering::is_drowning(const Bucket& bucket) const {
  return is_large_and_loses(bucket) && is_swamped(bucket, limits::kHeavyLoss);
}

// Each link's load would be what it notes, and the parts that are elsewhere now.
bool Steering::fits_whole(const Buckets& buckets, size_t index, const Route& route) const {
  double passed = 1;
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const Route link{route[at], route[at + 1]};
    if (buckets.flow_bps(index) > routing::narrowest(table_.topology(), link)) return false;
    passed *= 1 - prices_.overflow(link, buckets.flow_bps_off(index, link[0], link[1]), {});
  }
  return passed >= 1 - kWholeLoss;
}

bool Steering::may_join(const Buckets& buckets, size_t index, const Route& route) {
  if (route.empty() || !fits_whole(buckets, index, route)) return false;
  for (size_t part = 0; part < limits::kMostWays; ++part) {
    const Route& present = buckets.part(index, part).route;
    const auto is_acquitted = [&](RouterId router) { return suspects_.is_acquitted(route.back(), router); };
    if (!planner_.is_as_safe(route, present)) return false;
    if (shunned_.is_worse(route, present) && std::ranges::none_of(route, is_acquitted)) return false;
  }
  return true;
}

void Steering::seek_whole_ways(std::vector<Route>& probes) {
  const Instant now = clock_.now();
  size_t searches = 0;
  for (const auto& [egress, index] : std::exchange(joins_, {})) {
    Buckets& buckets = destination(egress).buckets;
    Bucket& whole = buckets[index];
    if (!whole.is_split || buckets.shares_parts(index) || whole.route.empty() || is_probing(whole)) continue;
    if (++searches > limits::kSearchesPerRound) return;
    whole.join_at = now + std::chrono::round<Duration>(draw_patience() * whole.join_wait);
    const Route way = planner_.whole_way(buckets, index);
    if (!may_join(buckets, index, way)) {
      try_suspects_for_whole(buckets, index);
      continue;
    }
    probe(whole, way, probes);
    whole.is_probing_for_all = true;
  }
}

void Steering::try_to_join(Destination& known, size_t index, const Route& way) {
  Buckets& buckets = known.buckets;
  if (!buckets[index].is_split || !may_join(buckets, index, way)) return;
  for (size_t part = 0; part < limits::kMostWays; ++part) {
    Bucket& bucket = buckets.part(index, part);
    if (bucket.route != way) move(bucket, way, known.primary_of(index + part), "a split flow fits one route again");
  }
  buckets.join(index);
  on_change_(way.back());
}

}  // namespace tallymesh::steer
