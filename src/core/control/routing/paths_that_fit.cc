#include "control/routing/paths_that_fit.h"

#include <algorithm>
#include <queue>

#include "wire/packet.h"

namespace tallymesh::routing {
namespace {

// In one search, beside the shortest ways. Rogues can declare segments at will, and a tree may be made every 20 ms.
constexpr size_t kMostSpareWays = 2048;
constexpr size_t kMostWaysToOneRouter = 40;

// A segment that a way has entered, and how many of its routers it has followed.
using Entered = std::pair<const SegmentIndex<Penalty>::Entry*, size_t>;

struct Way {
  Route route;
  Penalty distance = 0;
  bool is_clear = true;          // it passes through no end of a segment
  std::vector<Entered> entered;  // sorted
  Route inside;                  // the routers at which it was part of the way along a segment
};

// Whether `way` can go on wherever `other` can. It cannot come back to a router that it has passed, which matters only
// if a segment narrowed its choice there.
bool leads_as_far(const Way& way, const Way& other) {
  const auto is_on_other = [&](RouterId router) { return std::ranges::count(other.route, router) > 0; };
  return way.route.size() <= other.route.size() && std::ranges::includes(other.entered, way.entered) &&
         std::ranges::all_of(way.inside, is_on_other);
}

// The ways to one router. They come cheapest first.
class Ways {
 public:
  // The shortest yet, and the shortest clear one, always have room, so no number of segments can crowd them out.
  bool is_shortest(const Way& way) const { return way.route.size() < (way.is_clear ? shortest_clear_ : shortest_); }

  bool has_use_for(const Way& way) const {
    const auto is_as_good = [&](const Way& other) { return leads_as_far(other, way); };
    return kept_.size() < kMostWaysToOneRouter && std::ranges::none_of(kept_, is_as_good);
  }

  void keep(const Way& way) {
    if (way.is_clear) shortest_clear_ = std::min(shortest_clear_, way.route.size());
    shortest_ = std::min(shortest_, way.route.size());
    kept_.push_back(way);
  }

 private:
  std::vector<Way> kept_;
  size_t shortest_ = wire::kMaxRoute + 1;
  size_t shortest_clear_ = wire::kMaxRoute + 1;
};

// Charges the segments that end at this router, and enters those that begin there.
Way step(const Way& from, RouterId to, Penalty cost, const SegmentIndex<Penalty>& segments) {
  Way way{from.route, std::min(kBarred, from.distance + cost), from.is_clear, {}, from.inside};
  if (from.route.size() > 1 && !segments.from(from.route.back()).empty()) way.is_clear = false;
  way.route.push_back(to);
  for (const auto& [entry, followed] : from.entered) {
    if (entry->segment[followed] != to && entry->segment[followed] != kAnyRouter) continue;
    if (followed + 1 < entry->segment.size()) {
      way.entered.emplace_back(entry, followed + 1);
    } else {
      way.distance = std::min(kBarred, way.distance + entry->value);
    }
  }
  if (!way.entered.empty()) way.inside.push_back(to);
  for (const auto& entry : segments.from(to)) way.entered.emplace_back(&entry, 1);
  std::ranges::sort(way.entered);
  return way;
}

}  // namespace

void find_routes_that_fit(const Topology& topology, RouterId source, const Avoid& avoid,
                          std::map<RouterId, Route>& routes) {
  const auto is_later = [](const Way& a, const Way& b) {
    return std::tie(a.distance, a.route) > std::tie(b.distance, b.route);
  };
  std::priority_queue<Way, std::vector<Way>, decltype(is_later)> frontier;
  frontier.push(step({}, source, 0, avoid.segments()));
  std::vector<Ways> ways(topology.size());
  size_t spare = 0;
  const auto is_wanted = [&](const Way& way) {
    const Ways& others = ways[number(way.route.back())];
    return others.is_shortest(way) || (spare < kMostSpareWays && others.has_use_for(way));
  };
  for (size_t missing = routes.size(); missing > 0 && !frontier.empty();) {
    const Way way = frontier.top();
    frontier.pop();
    const RouterId router = way.route.back();
    if (!is_wanted(way)) continue;
    spare += !ways[number(router)].is_shortest(way);
    ways[number(router)].keep(way);
    if (const auto wanted = routes.find(router); wanted != routes.end() && wanted->second.empty()) {
      wanted->second = way.route;
      --missing;
    }
    if (way.route.size() == wire::kMaxRoute) continue;
    const Penalty transit = router == source ? 0 : avoid.of(router);
    for (const Edge& edge : topology.node(router).edges) {
      if (!edge.up || std::ranges::count(way.route, edge.to) > 0) continue;
      const Penalty cost = transit + edge.cost + avoid.surcharge(router, edge) + avoid.of(router, edge.to);
      Way next = step(way, edge.to, cost, avoid.segments());
      if (next.distance < kBarred && is_wanted(next)) frontier.push(std::move(next));
    }
  }
}

}  // namespace tallymesh::routing
