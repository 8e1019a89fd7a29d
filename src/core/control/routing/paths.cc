#include "control/routing/paths.h"

#include <algorithm>
#include <limits>

#include "base/prefetch.h"
#include "control/routing/frontier.h"
#include "control/routing/paths_that_fit.h"
#include "wire/packet.h"

namespace tallymesh::routing {
namespace {

Penalty charge(const SegmentIndex<Penalty>& segments, const Route& route) {
  Penalty sum = 0;
  segments.for_each_in(route, [&](const auto& entry) { sum = std::min(kBarred, sum + entry.value); });
  return sum;
}

}  // namespace

Avoid::Entry& Avoid::entry(RouterId router) {
  routers_.resize(std::max<size_t>(routers_.size(), number(router) + 1));
  return routers_[number(router)];
}

void Avoid::add(RouterId router, Penalty penalty) {
  Entry& known = entry(router);
  known.own = std::min(kBarred, Penalty{known.own} + penalty);
}

void Avoid::add(RouterId a, RouterId b, Penalty penalty) {
  entry(a).has_links = true;
  entry(b).has_links = true;
  Penalty& sum = links_[link_between(a, b)];
  sum = std::min(kBarred, sum + penalty);
}

void Avoid::add(std::span<const RouterId> segment, Penalty penalty) {
  if (segment.size() > 2) return segments_.add(segment, penalty);
  segment.size() == 1 ? add(segment[0], penalty) : add(segment[0], segment[1], penalty);
}

void Avoid::add(const verdict::ExcludedSet& excluded, Penalty most) {
  for (const auto& [id, exclusion] : excluded.all()) {
    const Penalty last_resort = exclusion.verdict == verdict::Verdict::kLossy ? kLossy : kDoubted;
    add(verdict::route_of(exclusion.routers), is_blame(exclusion.verdict) ? kBarred : std::min(last_resort, most));
  }
  for (const RouterId router : excluded.amid_failures()) add(router, std::min(kDoubted, most));
}

Penalty Avoid::of(RouterId a, RouterId b) const {
  if (number(a) >= routers_.size() || !routers_[number(a)].has_links) return 0;
  const auto link = links_.find(link_between(a, b));
  return link == links_.end() ? 0 : link->second;
}

Penalty Avoid::of(const Route& route) const {
  Penalty sum = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    sum = std::min(kBarred, sum + of(route[hop - 1], route[hop]) + (hop > 1 ? of(route[hop - 1]) : 0));
  }
  return std::min(kBarred, sum + charge(segments_, route));
}

// A tree has one way to each router. If that way runs along a segment, what lies beyond may be cut off, although
// another way would lead on. Then the search is made again without one link of each such segment, for each choice of
// the link.
Tree::Tree(const Topology& topology, RouterId source, const Avoid& avoid, Counters& counters,
           std::optional<RouterId> goal)
    : Tree(source, goal) {
  std::vector<Met> met = search(topology, avoid, counters);
  go_round_far_ends(topology, avoid, met, counters);
  for (size_t link = 1; !met.empty(); ++link) {
    Avoid narrower = avoid;
    for (const Met& one : met) narrower.add(one.segment[link], one.segment[link + 1], kBarred);
    fallbacks_.push_back(Tree(source, goal));
    fallbacks_.back().search(topology, narrower, counters);
    std::erase_if(met, [&](const Met& one) { return one.segment.size() == link + 2; });
  }
  search_further(topology, avoid, counters);
}

// One more search serves all the egresses whose way is too long, or still crosses a segment that is a last resort.
void Tree::search_further(const Topology& topology, const Avoid& avoid, Counters& counters) {
  for (size_t id = 0; id < distance_.size(); ++id) {
    const RouterId egress = wire::router_id(id);
    if (goal_.value_or(egress) != egress) continue;
    const Tree& best = best_for(egress);
    const bool is_last_resort =
        best.distance_to(egress) >= kLossy && charge(segments_, best.branch_to(egress)) >= kLossy;
    if (is_last_resort || best.is_branch_too_long(egress)) better_[egress] = {};
  }
  if (better_.empty()) return;
  ++counters.path_searches;
  counters.routers_searched += topology.size();
  find_routes_that_fit(topology, source_, avoid, better_);
  std::erase_if(better_, [&](const auto& found) {
    const Route branch = best_for(found.first).branch_to(found.first);
    return !branch.empty() && (found.second.empty() || avoid.of(found.second) >= avoid.of(branch));
  });
}

bool Tree::is_branch_too_long(RouterId egress) const {
  if (!has_long_branch_) return false;
  size_t routers = 1;
  for (int32_t at = previous_[number(egress)]; at >= 0 && routers <= wire::kMaxRoute; at = previous_[at]) ++routers;
  return routers > wire::kMaxRoute;
}

// A barred segment with gaps has many ways from its far end, and without one link the search would take the next.
void Tree::go_round_far_ends(const Topology& topology, const Avoid& avoid, std::vector<Met> met, Counters& counters) {
  const auto has_way_round = [&](const Met& one) { return one.is_barred && one.segment.back() != source_; };
  if (std::ranges::none_of(met, has_way_round)) return;
  for (Avoid narrower = avoid; std::ranges::any_of(met, has_way_round);) {
    for (const Met& one : met) {
      if (has_way_round(one)) narrower.add(one.segment.back(), kBarred);
    }
    fallbacks_.push_back(Tree(source_, goal_));
    met = fallbacks_.back().search(topology, narrower, counters);
  }
}

// What the step from one router to the next adds, for the segments that it completes.
Penalty Tree::charge_segments(RouterId from, RouterId to, Penalty offer, std::vector<Met>& met) const {
  Penalty sum = 0;
  for (const auto& [segment, penalty] : segments_.from(to)) {
    Route back{to, from};
    while (back.size() < segment.size() && back.back() != source_) {
      back.push_back(wire::router_id(previous_[number(back.back())]));
    }
    if (!begins_with(back, segment)) continue;
    sum = std::min(kBarred, sum + penalty);
    met.push_back({back, offer, penalty == kBarred});
  }
  return sum;
}

// Dijkstra's algorithm. Ties go to the lower id, so that every router and every run picks the same path.
std::vector<Tree::Met> Tree::search(const Topology& topology, const Avoid& avoid, Counters& counters) {
  ++counters.path_searches;
  std::vector<Met> met;
  if (number(source_) >= topology.size()) return met;
  previous_.assign(topology.size(), -1);
  distance_.assign(topology.size(), kBarred);
  segments_ = avoid.segments();
  std::vector<std::tuple<Penalty, RouterId, RouterId>> ties;
  std::vector<uint16_t> hops(topology.size());
  Frontier frontier(topology.size());
  frontier.offer(source_, distance_[number(source_)] = 0);
  const auto [per_link, per_cost] = avoid.least_surcharge();
  while (!frontier.empty()) {
    const RouterId router = frontier.pop();
    if (!frontier.empty()) prefetch_memory(topology.node(frontier.nearest()).edges.data(), 4 * kCacheLine);
    ++reachable_;
    if (router != source_) hops[number(router)] = hops[previous_[number(router)]] + 1;
    has_long_branch_ |= hops[number(router)] >= wire::kMaxRoute;
    if (router == goal_) break;
    const Penalty leaving = distance_[number(router)] + (router == source_ ? 0 : avoid.of(router));
    const Penalty* const distances = distance_.data();
    for (const Edge& edge : topology.node(router).edges) {
      if (leaving + per_link + (1 + per_cost) * edge.cost > distances[number(edge.to)] || !edge.up) continue;
      Penalty& best = distance_[number(edge.to)];
      Penalty offer = leaving + edge.cost + avoid.surcharge(router, edge) + avoid.of(router, edge.to);
      if (offer <= best && !segments_.from(edge.to).empty()) offer += charge_segments(router, edge.to, offer, met);
      int32_t& previous = previous_[number(edge.to)];
      if (offer == best && previous >= 0)
        ties.emplace_back(offer, edge.to, std::max(router, wire::router_id(previous)));
      if (previous < 0) prefetch_memory(topology.node(edge.to).edges);
      if (offer < best) frontier.offer(edge.to, offer);
      if (offer < best || (offer == best && number(router) < previous)) {
        best = offer;
        previous = number(router);
      }
    }
  }
  counters.routers_searched += reachable_;
  for (const auto& [offer, router, other] : ties) {
    if (offer == distance_[number(router)]) ties_.emplace_back(router, other);
  }
  std::ranges::sort(ties_);
  std::erase_if(met, [&](const Met& one) { return distance_to(one.segment[0]) < one.distance + kDoubted / 2; });
  return met;
}

Route Tree::route_to(RouterId egress) const {
  return better_.contains(egress) ? better_.at(egress) : best_for(egress).branch_to(egress);
}

bool Tree::reaches(RouterId egress) const {
  if (better_.contains(egress)) return !better_.at(egress).empty();
  return egress == source_ || best_for(egress).distance_to(egress) < kBarred;
}

// Each further route leaves an earlier one at a tie, and from there back to the source follows the tree.
std::vector<Route> Tree::routes_to(RouterId egress, size_t most) const {
  if (is_too_far(egress)) return {};
  if (better_.contains(egress)) return {better_.at(egress)};
  if (&best_for(egress) != this) return best_for(egress).routes_to(egress, most);
  std::vector<Route> routes{branch_to(egress)};
  if (routes[0].empty()) return {};
  for (size_t next = 0; next < routes.size(); ++next) {
    const Route known = routes[next];
    for (auto at = known.begin(); at != known.end(); ++at) {
      constexpr auto router_of = &std::pair<RouterId, RouterId>::first;
      for (const auto& tie : std::span(std::ranges::lower_bound(ties_, *at, {}, router_of),
                                       std::ranges::upper_bound(ties_, *at, {}, router_of))) {
        if (routes.size() == most) return routes;
        Route route = branch_to(tie.second);
        if (route.empty()) continue;
        route.insert(route.end(), at, known.end());
        if (charge(segments_, route) > charge(segments_, routes[0])) continue;
        if (route.size() <= wire::kMaxRoute && std::ranges::count(routes, route) == 0) routes.push_back(route);
      }
    }
  }
  return routes;
}

const Tree& Tree::best_for(RouterId egress) const {
  const Tree* best = this;
  for (const Tree& tree : fallbacks_) best = tree.distance_to(egress) < best->distance_to(egress) ? &tree : best;
  return *best;
}

Route Tree::branch_to(RouterId egress) const {
  Route route{egress};
  while (route.back() != source_) {
    const size_t last = number(route.back());
    if (last >= previous_.size() || previous_[last] < 0 || route.size() == wire::kMaxRoute) return {};
    route.push_back(wire::router_id(previous_[last]));
  }
  std::ranges::reverse(route);
  return route;
}

double narrowest(const Topology& topology, const Route& route) {
  double least = std::numeric_limits<double>::infinity();
  for (size_t hop = 1; hop < route.size(); ++hop) {
    const Edge* edge = topology.edge(route[hop - 1], route[hop]);
    if (edge && edge->capacity_bps > 0) least = std::min<double>(least, edge->capacity_bps);
  }
  return least;
}

uint32_t cost_of(const Topology& topology, const Route& route) {
  uint32_t cost = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    if (const Edge* edge = topology.edge(route[hop - 1], route[hop])) cost += edge->cost;
  }
  return cost;
}

}  // namespace tallymesh::routing
