#include "routing/route_table.h"

#include <queue>

#include "wire/packet.h"

namespace tallymesh::routing {
namespace {

constexpr Duration kRefreshSpacing = 20ms;  // a neighbour that flaps its links cannot buy a search for each packet
constexpr size_t kWaysIn = 4;

}  // namespace

const Route& RouteTable::route(RouterId egress) {
  refresh();
  const auto [entry, is_new] = routes_.try_emplace(egress);
  if (is_new) entry->second = find(egress);
  return entry->second;
}

Route RouteTable::find(RouterId egress) {
  Route shortest = tree_.route_to(egress);
  if (observe_only_ || !excluded_.bars(shortest)) return shortest;
  if (detours_.empty()) detours_ = search_around_segments();
  return detours_[number(egress)].empty() ? search_without_suspects(egress) : detours_[number(egress)];
}

// The exact problem is NP-hard. This is Dijkstra's algorithm, except that each router may be reached a few times.
std::vector<Route> RouteTable::search_around_segments() const {
  ++counters_.path_searches;
  std::vector<Route> best(topology_.size());
  std::vector<size_t> visits(topology_.size());
  using Reached = std::pair<Penalty, Route>;
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> frontier;
  frontier.emplace(0, Route{self_.id()});
  while (!frontier.empty()) {
    auto [so_far, route] = frontier.top();
    frontier.pop();
    const RouterId router = route.back();
    if (visits[number(router)] == kWaysIn || excluded_.bars(route)) continue;
    if (visits[number(router)]++ == 0) best[number(router)] = route;
    if (route.size() == wire::kMaxRoute) continue;
    for (const Edge& edge : topology_.node(router).edges) {
      if (!edge.up || visits[number(edge.to)] == kWaysIn || std::ranges::count(route, edge.to) > 0) continue;
      route.push_back(edge.to);
      frontier.emplace(so_far + edge.cost + (router == self_.id() ? 0 : common_.of(router)), route);
      route.pop_back();
    }
  }
  return best;
}

Route RouteTable::search_without_suspects(RouterId egress) const {
  Avoid avoid = common_;
  for (const auto& [id, exclusion] : excluded_.all()) {
    for (const auto& router : exclusion.routers) avoid.add(router.id, kBarred);
  }
  return Tree(topology_, self_.id(), avoid, counters_, egress).route_to(egress);
}

void RouteTable::refresh() {
  if (topology_revision_ == topology_.revision()) return;
  if (topology_revision_ && clock_.now() - refreshed_ < kRefreshSpacing) return;
  topology_revision_ = topology_.revision();
  refreshed_ = clock_.now();
  common_ = {};
  for (const RouterId router : topology_.doubtful()) common_.add(router, kDoubtful);
  for (size_t id = 0; id < topology_.size(); ++id) {
    if (topology_.node(wire::router_id(id)).drained) common_.add(wire::router_id(id), kDrained);
  }
  tree_ = Tree(topology_, self_.id(), common_, counters_);
  detours_.clear();
  routes_.clear();
}

size_t RouteTable::reachable() {
  refresh();
  return tree_.reachable();
}

}  // namespace tallymesh::routing
