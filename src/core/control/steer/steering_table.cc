// The part of Steering that fills a worker's table, and hears what has gone by it: see boundary/routes.h.
#include "control/steer/steering.h"

namespace tallymesh::steer {

void Steering::set_on_change(std::function<void(RouterId egress)> listener) {
  on_change_ = std::move(listener);
  claims_.set_on_change(on_change_);
}

boundary::SetRoutes Steering::routes_to(RouterId egress) {
  const Buckets& buckets = destination(egress).buckets;
  if (buckets[0].route.empty()) table_.on_no_route(egress);
  boundary::SetRoutes routes{.egress = egress, .claims = claims_.all_for(egress)};
  routes.buckets.reserve(buckets.size());
  for (const Bucket& bucket : buckets) {
    const auto overhead = static_cast<uint16_t>(wire::packet_overhead(bucket.route.size()));
    routes.buckets.push_back({bucket.route, overhead, bucket.is_split});
  }
  return routes;
}

void Steering::on_usage(const boundary::Usage& usage) {
  const auto is_open = [&](RouterId egress) {
    return number(egress) < destinations_.size() && destinations_[number(egress)].buckets.size() > 0;
  };
  const auto prefetch_buckets = [&](const boundary::Usage::Count& count) {
    if (number(count.egress) < destinations_.size()) prefetch_memory(destinations_[number(count.egress)].buckets);
  };
  const auto prefetch_bucket = [&](const boundary::Usage::Count& count) {
    if (!is_open(count.egress)) return;
    const Buckets& buckets = destinations_[number(count.egress)].buckets;
    prefetch_memory(buckets[buckets.index_of(count.bucket)].bytes);
  };
  pipeline(std::span(usage.counts), prefetch_buckets, prefetch_bucket, [&](const boundary::Usage::Count& count) {
    packets_ += count.packets;
    if (!is_open(count.egress)) return;
    Buckets& buckets = destinations_[number(count.egress)].buckets;
    buckets.add(count);
    if (buckets[buckets.index_of(count.bucket)].route.empty()) table_.on_no_route(count.egress);
  });
  for (const auto& [egress, customer, flow] : usage.claimed) claims_.covers(egress, customer, flow);
}

}  // namespace tallymesh::steer
