// Reads what a router's customers send out into traffic.proto.
#include "wire/traffic.pb.h"

#include "router/parts.h"

namespace tallymesh {
namespace {

void add_bucket(const steer::Bucket& bucket, uint32_t index, pb::Traffic::Egress& egress) {
  auto& shares = *egress.mutable_shares();
  const auto found = std::ranges::find_if(shares, [&](const pb::Traffic::Share& one) {
    return one.is_detour() == bucket.is_away && wire::route_of(one.routers()) == bucket.route;
  });
  pb::Traffic::Share& share = found != shares.end() ? *found : *shares.Add();
  if (share.routers().empty()) {
    for (const RouterId router : bucket.route) share.add_routers(number(router));
  }
  share.set_is_detour(bucket.is_away);
  share.add_buckets(index);
  share.add_bps(static_cast<float>(bucket.bps));
}

std::vector<CustomerId> busiest_first(const std::map<CustomerId, size_t>& packets) {
  std::vector<CustomerId> all;
  all.reserve(packets.size());
  for (const auto& entry : packets) all.push_back(entry.first);
  std::ranges::stable_sort(all, std::greater(), [&](CustomerId one) { return packets.at(one); });
  return all;
}

}  // namespace

pb::Traffic Router::traffic() const {
  std::map<RouterId, std::map<CustomerId, size_t>> sample;
  parts_->remote->tallies.ingress.sample_customers([&](RouterId egress, CustomerId one) { ++sample[egress][one]; });
  pb::Traffic traffic;
  parts_->steering.for_each_egress([&](RouterId egress, const steer::Buckets& buckets) {
    pb::Traffic::Egress out;
    for (uint32_t index = 0; index < buckets.size(); ++index) {
      if (buckets[index].bps > 0 && !buckets[index].route.empty()) add_bucket(buckets[index], index, out);
    }
    if (out.shares().empty()) return;
    out.set_bucket_count(buckets.size());
    for (const CustomerId customer : busiest_first(sample[egress]))
      out.add_customers(parts_->worker.customers.name_of(customer));
    *traffic.add_egresses() = std::move(out);
  });
  return traffic;
}

}  // namespace tallymesh
