#include "daemon/customers/edge_drops.h"

#include <map>

namespace tallymesh {
namespace {

// A counter that could not be read seems to have fallen.
uint64_t take_rise(uint64_t& taken, uint64_t total) { return total > taken ? total - std::exchange(taken, total) : 0; }

}  // namespace

void EdgeDrops::on_undelivered(Bytes packet, RouterId ingress) {
  ++by_ingress_[ingress];
  const auto header = wire::IpHeader::parse(packet);
  const bool has_room = header && (by_source_.size() < kMostSources || by_source_.contains(header->source));
  ++(has_room ? by_source_[header->source] : of_other_sources_);
}

void EdgeDrops::tell_ingresses(const std::function<void(RouterId ingress, uint32_t packets)>& tell) {
  if (by_ingress_.empty()) return;
  for (const auto& [ingress, packets] : by_ingress_.in_order()) tell(ingress, packets);
  by_ingress_.clear();
}

void EdgeDrops::move_into(pb::CustomerCounts& counts, Totals totals, const CustomerOf& customer_of) {
  uint64_t undelivered = std::exchange(of_other_sources_, 0) + take_rise(taken_.undelivered, totals.undelivered);
  std::map<std::string, uint64_t> by_customer;
  for (const auto& [source, packets] : by_source_.in_order()) {
    const auto customer = customer_of(source);
    (customer ? by_customer[*customer] : undelivered) += packets;
  }
  by_source_.clear();
  for (const auto& [customer, packets] : by_customer) {
    pb::Loss& loss = *counts.add_losses();
    loss.set_customer(customer);
    loss.set_cause(pb::Loss::EGRESS);
    loss.set_lost(packets);
  }
  counts.set_unread(take_rise(taken_.unread, totals.unread));
  counts.set_undelivered(undelivered);
}

}  // namespace tallymesh
