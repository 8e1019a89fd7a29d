#include "control/steer/forecast.h"

namespace tallymesh::steer {

Forecast::Forecast(const Steering& steering)
    : original_(steering),
      random_(steering.random_),
      table_(steering.table_.copy(counters_)),
      copy_(steering.self_, steering.clock_, random_, table_, {}) {
  copy_.suspects_ = steering.suspects_;
  copy_.shunned_.adopt(steering.shunned_);
  copy_.planner_.adopt_survey(steering.planner_);
  is_copied_.resize(steering.destinations_.size());
}

const Buckets& Forecast::buckets_to(RouterId egress) {
  if (const size_t id = number(egress); id < is_copied_.size() && !is_copied_[id]) {
    copy_.stored_destination(egress) = original_.destinations_[id];
    if (original_.destinations_[id].is_overdue) copy_.stored_destination(egress).revision = 0;
    is_copied_[id] = true;
  }
  return copy_.destination(egress).buckets;
}

Route Forecast::route_of(RouterId egress, uint32_t flow) {
  const Buckets& buckets = buckets_to(egress);
  return buckets[buckets.index_of(Buckets::id_of(flow))].route;
}

std::vector<Forecast::Entry> Forecast::entries() {
  std::vector<Entry> entries;
  for (size_t id = 0; id < table_.topology().size(); ++id) {
    const RouterId egress = wire::router_id(id);
    if (egress == original_.self_.id() || !table_.topology().certificate(egress)) continue;
    const Buckets& buckets = buckets_to(egress);
    double total = 0;
    for (const Bucket& bucket : buckets) total += bucket.bps;
    const auto first = std::ssize(entries);
    for (const Bucket& bucket : buckets) {
      if (total > 0 && bucket.bps == 0) continue;
      auto entry = std::ranges::find(entries.begin() + first, entries.end(), bucket.route, &Entry::route);
      if (entry == entries.end()) {
        entry =
            entries.insert(entry, {egress, bucket.route, 0, bucket.is_away ? bucket.why : copy_.suspects_.why(egress)});
      }
      entry->share += total > 0 ? bucket.bps / total : 1 / static_cast<double>(buckets.size());
    }
    std::ranges::stable_sort(entries.begin() + first, entries.end(), std::greater(), &Entry::share);
  }
  return entries;
}

}  // namespace tallymesh::steer
