#include "routing/route_table.h"

namespace tallymesh::routing {
namespace {

constexpr Duration kRefreshSpacing = 20ms;  // a neighbour that flaps its links cannot buy a search for each packet

void add_drains(Avoid& avoid, const Topology& topology) {
  for (size_t id = 0; id < topology.size(); ++id) {
    if (topology.node(wire::router_id(id)).drained) avoid.add(wire::router_id(id), kDrained);
  }
}

}  // namespace

Route RouteTable::search(RouterId from, RouterId to, const Avoid& avoid) const {
  return Tree(topology_, from, avoid, counters_, to).route_to(to);
}

void RouteTable::refresh() {
  if (topology_revision_ == topology_.revision()) return;
  if (topology_revision_ && clock_.now() - refreshed_ < kRefreshSpacing) return;
  topology_revision_ = topology_.revision();
  refreshed_ = clock_.now();
  ++revision_;
  common_ = {};
  add_drains(common_, topology_);
  if (!observe_only_) common_.add(excluded_);
  tree_ = tree(common_);
}

Avoid RouteTable::lenient(Penalty penalty) const {
  Avoid avoid;
  add_drains(avoid, topology_);
  avoid.add(excluded_, penalty);
  return avoid;
}

Penalty RouteTable::distance_to(RouterId egress) {
  const Route route = shortest().route_to(egress);
  return route.empty() ? kBarred : cost_of(topology_, route) + common_.of(route) + std::min(common_.of(egress), kLossy);
}

void RouteTable::set_observe_only(bool observe_only) {
  observe_only_ = observe_only;
  topology_revision_.reset();
}

}  // namespace tallymesh::routing
