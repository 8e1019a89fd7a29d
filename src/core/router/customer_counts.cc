// Reads what customers have sent and lost out into status.proto.
#include "router/parts.h"

namespace tallymesh {
namespace {

// Only a loss that could be anywhere on its route is traced.
audit::Places traced_places(const audit::Investigation& investigation, const count::LossCounts::Key& key) {
  const auto& [customer, cause, route] = key;
  if (cause == pb::Loss::UNEXPLAINED)
    return investigation.harm().places_of(route, customer, count::Cause::kUnexplained);
  if (cause == pb::Loss::ALTERED) return investigation.harm().places_of(route, customer, count::Cause::kForgery);
  return {};
}

}  // namespace

std::optional<std::string> Router::customer_of(const wire::Address& source, std::optional<uint8_t> routed) {
  const auto site = std::max(parts_->supervisor.egresses().certified_length(source), routed);
  const auto owner = site ? parts_->remote->customers.owner_of(source, *site) : std::nullopt;
  return owner ? std::optional(parts_->worker.customers.name_of(*owner)) : std::nullopt;
}

MeshTime Router::mesh_time(Instant at) const { return parts_->clock.mesh_of(at); }

pb::CustomerCounts Router::take_customer_counts() {
  const routing::Topology& topology = parts_->topology;
  const forward::Customers::Sent sent = parts_->remote->customers.take_sent();
  count::LossCounts taken = std::exchange(parts_->remote->tallies.ingress.losses(), {});
  taken.gather();
  pb::CustomerCounts counts;
  for (const auto& [customer, packets] : sent.in_order()) {
    pb::CustomerCounts::Sent& out = *counts.add_sent();
    out.set_customer(parts_->worker.customers.name_of(customer));
    out.set_packets(packets);
  }
  for (const auto& [key, packets] : taken.losses.in_order()) {
    const auto& [customer, cause, place] = key;
    pb::Loss& out = *counts.add_losses();
    out.set_customer(parts_->worker.customers.name_of(customer));
    out.set_cause(cause);
    out.set_lost(packets.lost);
    out.set_unreported(packets.unreported);
    const audit::Places traced = traced_places(parts_->auditor.investigation, key);
    for (size_t position = 0; position < place.size(); ++position) {
      out.add_place(topology.name_of(place[position]));
      if (traced[position]) out.add_traced_to(*out.place().rbegin());
    }
  }
  for (const auto& [egress, round_trips] : taken.round_trips.in_order()) {
    pb::CustomerCounts::RoundTrips& out = *counts.add_round_trips();
    out.set_egress(topology.name_of(egress));
    out.set_sum_s(seconds(round_trips.sum));
    out.set_count(round_trips.count);
  }
  for (const auto& [egress, packets] : taken.undelivered.in_order()) {
    pb::CustomerCounts::Undelivered& out = *counts.add_at_egresses();
    out.set_egress(topology.name_of(egress));
    out.set_packets(packets);
  }
  return counts;
}

}  // namespace tallymesh
