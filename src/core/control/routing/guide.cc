#include "control/routing/guide.h"

#include "control/routing/frontier.h"

namespace tallymesh::routing {
namespace {

constexpr uint32_t kUnmeasured = UINT32_MAX;

// All the cheapest ways between two routers, but for segments. Costs and penalties are the same in both directions.
class Corridor {
 public:
  Corridor(const Topology& topology, const Avoid& avoid, RouterId start, RouterId target)
      : topology_(topology), avoid_(avoid), start_(start), target_(target), distance_(topology.size(), kBarred) {}

  // It goes on while any way may be as cheap as the one found. Returns how many routers it has left.
  size_t explore(std::span<const uint32_t> guide) {
    const auto still_to_go = [&, goal = int64_t{guide[number(target_)]}](RouterId router) {
      return static_cast<Penalty>(std::abs(guide[number(router)] - goal));
    };
    Frontier frontier(topology_.size());
    distance_[number(start_)] = 0;
    frontier.offer(start_, 0);
    size_t left = 0;
    for (; !frontier.empty() && frontier.least_distance() <= distance_[number(target_)]; ++left) {
      const RouterId router = frontier.pop();
      if (router == target_) continue;
      const Penalty so_far = leaving(router);
      for (const Edge& edge : topology_.node(router).edges) {
        Penalty& best = distance_[number(edge.to)];
        if (so_far + edge.cost >= best || !edge.up) continue;
        const Penalty offer = so_far + edge.cost + avoid_.of(router, edge.to);
        if (offer >= best) continue;
        best = offer;
        // With its own penalty, or all the ways into a router that is avoided would be tried as if it were not.
        const Penalty onward = edge.to == target_ ? offer : leaving(edge.to) + still_to_go(edge.to);
        if (onward < kBarred) frontier.offer(edge.to, onward);
      }
    }
    return left;
  }

  // From the other end to this one. As in a Tree, each router is reached from the lowest id that is as good.
  Route route_to(RouterId end) const {
    if (distance_[number(target_)] == kBarred) return {};
    std::map<RouterId, RouterId> previous;
    std::set<RouterId> seen{target_};
    for (std::vector<RouterId> next{target_}; !next.empty();) {
      const RouterId router = next.back();
      next.pop_back();
      for (const Edge& edge : topology_.node(router).edges) {
        if (!is_best_way_in(router, edge)) continue;
        const auto [later, earlier] = end == target_ ? std::pair(router, edge.to) : std::pair(edge.to, router);
        RouterId& lowest = previous.try_emplace(later, earlier).first->second;
        lowest = std::min(lowest, earlier);
        if (seen.insert(edge.to).second) next.push_back(edge.to);
      }
    }
    Route route{end};
    while (previous.contains(route.back())) route.push_back(previous.at(route.back()));
    return reversed(route);
  }

 private:
  Penalty leaving(RouterId router) const {
    return distance_[number(router)] + (router == start_ ? 0 : avoid_.of(router));
  }
  bool is_best_way_in(RouterId router, const Edge& edge) const {
    return edge.up && distance_[number(edge.to)] < distance_[number(router)] &&
           leaving(edge.to) + edge.cost + avoid_.of(router, edge.to) == distance_[number(router)];
  }

  const Topology& topology_;
  const Avoid& avoid_;
  RouterId start_;
  RouterId target_;
  std::vector<Penalty> distance_;  // from the start
};

}  // namespace

void Guide::measure(const Topology& topology, Counters& counters) {
  distances_.assign(topology.size(), kUnmeasured);
  Frontier frontier(topology.size());
  frontier.offer(self_, distances_[number(self_)] = 0);
  for (; !frontier.empty(); ++counters.routers_searched) {
    const RouterId router = frontier.pop();
    for (const Edge& edge : topology.node(router).edges) {
      const uint32_t offer = distances_[number(router)] + std::max(edge.cost, edge.certified_cost);
      if (offer < distances_[number(edge.to)]) frontier.offer(edge.to, distances_[number(edge.to)] = offer);
    }
  }
}

std::optional<Route> Guide::search(const Topology& topology, RouterId from, RouterId to, const Avoid& avoid,
                                   Counters& counters) {
  if (avoid.has_surcharge() || number(std::max({self_, from, to})) >= topology.size()) return std::nullopt;
  if (std::exchange(certificates_seen_, topology.certificates_seen()) != topology.certificates_seen())
    measure(topology, counters);
  const auto [nearer, further] =
      std::minmax({from, to}, [&](RouterId a, RouterId b) { return distances_[number(a)] < distances_[number(b)]; });
  if (distances_[number(further)] == kUnmeasured) return std::nullopt;
  Corridor corridor(topology, avoid, further, nearer);
  ++counters.path_searches;
  counters.routers_searched += corridor.explore(distances_);
  Route route = corridor.route_to(to);
  bool crosses_segment = false;
  avoid.segments().for_each_in(route, [&](const auto&) { crosses_segment = true; });
  if (crosses_segment || route.size() > wire::kMaxRoute) return std::nullopt;
  return route;
}

}  // namespace tallymesh::routing
