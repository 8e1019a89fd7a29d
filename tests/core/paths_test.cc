#include "control/routing/paths.h"

#include <gmock/gmock.h>

#include <random>

#include "control/routing/guide.h"
#include "control/routing/paths_that_fit.h"
#include "wire/packet.h"

namespace tallymesh::routing {
namespace {

Route of(std::initializer_list<uint16_t> numbers) {
  Route route;
  for (const uint16_t one : numbers) route.push_back(RouterId{one});
  return route;
}

using Links = std::vector<std::array<uint16_t, 3>>;  // the two ends, and the cost

Topology mesh(const Links& links) {
  std::map<uint16_t, wire::Certificate> routers;
  for (const auto& [a, b, cost] : links) {
    routers[a].links.push_back({RouterId{b}, cost});
    routers[b].links.push_back({RouterId{a}, cost});
  }
  Topology topology;
  pb::Advertisement all_up;
  all_up.set_up("\xff\xff");
  for (auto& [id, certificate] : routers) {
    certificate.id = RouterId{id};
    topology.install({}, std::make_shared<const wire::Certificate>(certificate), all_up, {});
  }
  return topology;
}

Tree tree(const Links& links, const Route& segment, Penalty penalty, uint16_t source = 0) {
  Avoid avoid;
  avoid.add(segment, penalty);
  Counters counters;
  return {mesh(links), RouterId{source}, avoid, counters};
}

// 0 - 1 - 2 - 3, with a costlier way from 0 to 2 by 4.
const Links kKite{{0, 1, 1}, {1, 2, 1}, {2, 3, 1}, {0, 4, 5}, {4, 2, 5}};

TEST(Paths, LeaveASegmentInBothDirectionsAndStillUseItsParts) {
  EXPECT_EQ(tree(kKite, of({0, 1, 2}), kBarred).route_to(RouterId{3}), of({0, 4, 2, 3}));
  EXPECT_EQ(tree(kKite, of({0, 1, 2}), kBarred, 3).route_to(RouterId{0}), of({3, 2, 4, 0}));
  EXPECT_EQ(tree(kKite, of({0, 1, 2}), kBarred, 1).route_to(RouterId{3}), of({1, 2, 3}));
}

TEST(Paths, ComeToARouterByAnotherWayWhereTheShortestLeadsOnlyIntoASegment) {
  for (const Route& segment : {of({1, 2, 3}), of({0, 1, 2, 3})}) {
    const Tree found = tree(kKite, segment, kBarred);
    EXPECT_EQ(found.route_to(RouterId{2}), of({0, 1, 2}));
    EXPECT_EQ(found.route_to(RouterId{3}), of({0, 4, 2, 3}));
  }
}

TEST(Paths, TakeASegmentWithoutBlameAsALastResortAndABarredOneNever) {
  const Links line{{0, 1, 1}, {1, 2, 1}};
  EXPECT_EQ(tree(line, of({0, 1, 2}), kLossy).route_to(RouterId{2}), of({0, 1, 2}));
  EXPECT_EQ(tree(line, of({0, 1, 2}), kBarred).route_to(RouterId{2}), Route());
}

TEST(Paths, TakeTheLongestRouteThoughEachOfItsRoutersAndLinksIsAvoided) {
  Links line;
  Avoid avoid;
  for (uint16_t next = 1; next < wire::kMaxRoute; ++next) {
    const uint16_t last = next - 1;
    line.push_back({last, next, UINT16_MAX});
    avoid.add(of({next}), kOrdered);
    avoid.add(of({last, next}), kOrdered);
  }
  Counters counters;
  const Tree found(mesh(line), RouterId{0}, avoid, counters);
  EXPECT_EQ(found.route_to(RouterId{wire::kMaxRoute - 1}).size(), wire::kMaxRoute);
}

TEST(Paths, StayBarredHoweverManyBarsTheyCross) {
  Avoid avoid;
  Route route{RouterId{0}};
  for (uint16_t next = 1; next < wire::kMaxRoute; ++next) {
    avoid.add(route.back(), kBarred);
    avoid.add(route.back(), RouterId{next}, kBarred);
    route.push_back(RouterId{next});
    avoid.add(route, kBarred);
    ASSERT_EQ(avoid.of(route), kBarred) << next;
  }
}

TEST(Paths, LeaveEveryWayThatAMergedSegmentStandsFor) {
  Links links = kKite;
  links.push_back({0, 2, 50});
  EXPECT_EQ(tree(links, {RouterId{0}, kAnyRouter, RouterId{2}}, kLossy).route_to(RouterId{3}), of({0, 2, 3}));
}

// 1 is faulty, and has two ways to 4. Without the link from one of them, the search would take the other.
TEST(Paths, GoRoundTheFarEndOfABarredSegmentWithGaps) {
  const Links links{{0, 1, 1}, {1, 2, 1}, {1, 3, 1}, {2, 4, 1}, {3, 4, 1}, {4, 5, 1}, {0, 6, 5}, {6, 4, 5}};
  const Route gaps{RouterId{1}, kAnyRouter, kAnyRouter, RouterId{5}};
  EXPECT_EQ(tree(links, gaps, kBarred).route_to(RouterId{5}), of({0, 6, 4, 5}));
}

// 1 has two ways to 5, and both are lossy. The search that goes without the first takes the second.
TEST(Paths, LeaveTwoLossySegmentsThatMeetBeforeTheEgress) {
  const Links links{{0, 1, 1}, {1, 2, 1}, {1, 3, 2}, {2, 4, 1}, {3, 4, 1}, {4, 5, 1}, {0, 6, 5}, {6, 4, 5}};
  Avoid avoid;
  for (const Route& segment : {of({1, 2, 4, 5}), of({1, 3, 4, 5})}) avoid.add(segment, kLossy);
  Counters counters;
  const Route taken = Tree(mesh(links), RouterId{0}, avoid, counters).route_to(RouterId{5});
  ASSERT_FALSE(taken.empty());
  EXPECT_EQ(taken, of({0, 6, 4, 5}));
}

TEST(Paths, ThatAreEquallyCheapLeaveOutTheOneWithASegment) {
  const Links diamond{{0, 1, 1}, {1, 3, 1}, {0, 2, 1}, {2, 3, 1}, {3, 4, 1}};
  EXPECT_THAT(tree(diamond, of({2, 3, 4}), kLossy).routes_to(RouterId{4}, 8), testing::ElementsAre(of({0, 1, 3, 4})));
  EXPECT_THAT(tree(diamond, of({1, 3, 4}), kLossy).routes_to(RouterId{4}, 8), testing::ElementsAre(of({0, 2, 3, 4})));
}

// Promise 5: if the routers outside all segments join two routers, there is a route.
void expect_routes_wherever_unsuspected_routers_lead(bool has_gaps) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 2000; ++round) {
    Links links;
    for (uint16_t b = 1; b < 12; ++b) {
      const uint16_t parent = dice() % b;
      for (uint16_t a = 0; a < b; ++a) {
        if (a == parent || dice() % 6 == 0) links.push_back({a, b, static_cast<uint16_t>(1 + dice() % 9)});
      }
    }
    const Topology topology = mesh(links);
    Counters counters;
    Avoid segments;
    Avoid routers;
    for (int count = 0; count < 3; ++count) {
      const Route path = Tree(topology, RouterId(dice() % 3), segments, counters).route_to(RouterId(dice() % 12));
      if (path.size() < 3) continue;
      Route segment(path.end() - std::min<int>(std::ssize(path), 3 + dice() % 3), path.end());
      if (has_gaps) std::fill(segment.begin() + 1, segment.end() - 1, kAnyRouter);
      segments.add(segment, kBarred);
      for (const RouterId router : segment) {
        if (router != kAnyRouter) routers.add(router, kBarred);
      }
    }
    const Tree found(topology, RouterId{0}, segments, counters);
    const Tree unsuspected(topology, RouterId{0}, routers, counters);
    for (uint16_t egress = 1; egress < 12; ++egress) {
      const std::vector<Route> routes = found.routes_to(RouterId{egress}, 8);
      for (const Route& route : routes) ASSERT_EQ(segments.of(route), 0) << round;
      if (has_gaps && routers.of(RouterId{0}) > 0 && routers.of(RouterId{egress}) > 0) continue;
      const Route clean = unsuspected.route_to(RouterId{egress});
      ASSERT_EQ(unsuspected.reaches(RouterId{egress}), !clean.empty());
      ASSERT_TRUE(clean.empty() || !routes.empty()) << round;
    }
  }
}

TEST(Paths, CrossNoBarredSegmentAndExistWhereverUnsuspectedRoutersLead) {
  expect_routes_wherever_unsuspected_routers_lead(false);
}

TEST(Paths, ExistThroughTheGapsOfBarredSegments) { expect_routes_wherever_unsuspected_routers_lead(true); }

// A line from kFarSource to router 0 uses up all of a route but room for so many routers of the map.
constexpr size_t kRoom = 40;
constexpr RouterId kFarSource{640};

Topology beyond_a_long_line(Links links) {
  uint16_t at = number(kFarSource);
  for (size_t routers = 1; routers < wire::kMaxRoute - kRoom; ++routers, ++at)
    links.push_back({at, static_cast<uint16_t>(at + 1), 1});
  links.push_back({0, at, 1});
  return mesh(links);
}

// Gives every route that fits to `visit`.
void each_route(const Topology& topology, Route& route, const std::function<void(const Route&)>& visit) {
  visit(route);
  if (route.size() == wire::kMaxRoute) return;
  for (const Edge& edge : topology.node(route.back()).edges) {
    if (std::ranges::count(route, edge.to) > 0) continue;
    route.push_back(edge.to);
    each_route(topology, route, visit);
    route.pop_back();
  }
}

// A cheap line, with costly links that skip a few routers.
Links line_with_shortcuts(uint16_t size, std::mt19937& dice) {
  Links links;
  for (uint16_t b = 1; b < size; ++b) {
    links.push_back({static_cast<uint16_t>(b - 1), b, static_cast<uint16_t>(1 + dice() % 3)});
    if (b > 6 && dice() % 5 == 0)
      links.push_back({static_cast<uint16_t>(b - 2 - dice() % 5), b, static_cast<uint16_t>(20 + dice() % 80)});
  }
  return links;
}

// Routers, links and segments, some with gaps, that are barred or lossy.
Avoid random_verdicts(const Topology& topology, size_t longest, std::set<RouterId>& suspected, std::mt19937& dice) {
  Avoid avoid;
  for (size_t count = dice() % 7; count > 0; --count) {
    Route segment{RouterId(dice() % topology.size())};
    for (size_t steps = dice() % longest; steps > 0; --steps) {
      const std::vector<Edge>& edges = topology.node(segment.back()).edges;
      const RouterId next = edges[dice() % edges.size()].to;
      if (std::ranges::count(segment, next) == 0) segment.push_back(next);
    }
    if (segment.size() > 2 && dice() % 4 == 0) std::fill(segment.begin() + 1, segment.end() - 1, kAnyRouter);
    suspected.insert(segment.begin(), segment.end());
    avoid.add(segment, dice() % 3 == 0 ? kBarred : kLossy);
  }
  return avoid;
}

void expect_routes_that_fit_as_by_brute_force(size_t longest_segment) {
  constexpr uint16_t kSize = 52;
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int shortened = 0;
  int too_far = 0;
  for (int round = 0; round < 400; ++round) {
    const Links links = line_with_shortcuts(kSize, dice);
    const Topology topology = beyond_a_long_line(links);
    std::set<RouterId> suspected;
    const Avoid avoid = random_verdicts(mesh(links), longest_segment, suspected, dice);
    const auto price = [&](const Route& route) {
      return route.empty() ? kBarred : std::min(kBarred, cost_of(topology, route) + avoid.of(route));
    };
    std::vector<Penalty> best(kSize, kBarred);
    std::vector<bool> has_unsuspected_way(kSize);
    const auto is_suspected = [&](RouterId router) { return suspected.contains(router); };
    Route start{kFarSource};
    each_route(topology, start, [&](const Route& route) {
      if (number(route.back()) >= kSize) return;
      best[number(route.back())] = std::min(best[number(route.back())], price(route));
      if (std::ranges::none_of(route, is_suspected)) has_unsuspected_way[number(route.back())] = true;
    });
    Counters counters;
    const Tree found(topology, kFarSource, avoid, counters);
    std::map<RouterId, Route> fitting;
    for (uint16_t egress = 1; egress < kSize; ++egress) fitting[RouterId{egress}] = {};
    find_routes_that_fit(topology, kFarSource, avoid, fitting);
    for (const auto& [egress, route] : fitting) {
      ASSERT_EQ(price(route), best[number(egress)]) << round;
      const Route taken = found.route_to(egress);
      ASSERT_EQ(found.reaches(egress), !taken.empty());
      ASSERT_EQ(taken.empty(), price(taken) == kBarred) << round;
      ASSERT_LE(taken.size(), wire::kMaxRoute) << round;
      ASSERT_EQ(std::set(taken.begin(), taken.end()).size(), taken.size()) << round;
      // Where the tree's own way fits, it stands, and among segments that need not be the very best. But promise 5
      // holds.
      ASSERT_TRUE(!has_unsuspected_way[number(egress)] || price(taken) < kLossy) << round;
      ASSERT_TRUE(longest_segment > 2 || price(taken) == price(route)) << round;
      ASSERT_EQ(found.routes_to(egress, 1), taken.empty() ? std::vector<Route>() : std::vector{taken}) << round;
      shortened += number(egress) >= kRoom && !taken.empty();
      too_far += found.is_too_far(egress);
    }
  }
  EXPECT_GT(shortened, 1000);
  EXPECT_GT(too_far, 10);
}

TEST(PathsThatFit, AreTheBestAmongBarredAndLossyRoutersAndLinks) { expect_routes_that_fit_as_by_brute_force(2); }

TEST(PathsThatFit, AreTheBestAmongBarredAndLossySegments) { expect_routes_that_fit_as_by_brute_force(6); }

TEST(PathsThatFit, CostOneSearchForAllEgressesAndNoneIfNoWayIsTooLong) {
  const auto searches = [](uint16_t size, std::optional<RouterId> goal) {
    Links links{{0, 30, 1000}};
    for (uint16_t b = 1; b < size; ++b) links.push_back({static_cast<uint16_t>(b - 1), b, 1});
    Counters counters;
    const Tree found(beyond_a_long_line(links), kFarSource, {}, counters, goal);
    return counters.path_searches;
  };
  EXPECT_EQ(searches(40, std::nullopt), 1);
  EXPECT_EQ(searches(100, RouterId{39}), 1);
  EXPECT_EQ(searches(100, RouterId{40}), 2);
  EXPECT_EQ(searches(100, std::nullopt), 2);
}

// Each of 18 diamonds has a cheap side with a segment of its own to the egress, so no two ways have entered the same.
TEST(PathsThatFit, TakeBoundedWorkAndLeadThroughUnsuspectedRoutersHoweverManySegmentsThereAre) {
  constexpr uint16_t kEgress = 54;
  Links links;
  Avoid avoid;
  for (uint16_t at = 0; at < kEgress; at += 3) {
    const auto plus = [&](int more) { return static_cast<uint16_t>(at + more); };
    links.insert(links.end(), {{at, plus(1), 1}, {plus(1), plus(3), 1}, {at, plus(2), 9}, {plus(2), plus(3), 9}});
    Route segment((kEgress - at) / 3 * 2, kAnyRouter);
    segment.front() = RouterId{plus(1)};
    segment.back() = RouterId{kEgress};
    avoid.add(segment, kBarred);
  }
  size_t steps = 0;
  avoid.set_surcharge([&](RouterId, const Edge&) { return ++steps, 0; });
  std::map<RouterId, Route> routes{{RouterId{kEgress}, {}}};
  find_routes_that_fit(mesh(links), RouterId{0}, avoid, routes);
  EXPECT_EQ(routes.begin()->second.size(), 37);
  EXPECT_EQ(avoid.of(routes.begin()->second), 0);
  EXPECT_LT(steps, 3 * kRoom * 2 * links.size());
}

// A grid of 16 by 40, whose far corner is too far, so the search cannot stop early. 16 rogues fill their slots.
TEST(PathsThatFit, TakeLittleMoreWorkOnALargeMapForAllThatRoguesCanDeclare) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Links links;
  for (uint16_t at = 0; at < 640; ++at) {
    for (const uint16_t next : {at % 16 < 15 ? at + 1 : 640, at + 16}) {
      if (next < 640) links.push_back({at, next, static_cast<uint16_t>(1 + dice() % 20)});
    }
  }
  const Topology topology = beyond_a_long_line(links);
  Avoid avoid;
  size_t steps = 0;
  avoid.set_surcharge([&](RouterId, const Edge&) { return ++steps, 0; });
  const auto search = [&] {
    std::map<RouterId, Route> routes{{RouterId{639}, {}}, {RouterId{512}, {}}};
    find_routes_that_fit(topology, kFarSource, avoid, routes);
    EXPECT_FALSE(routes.begin()->second.empty());
    return std::exchange(steps, 0);
  };
  const size_t without = search();
  for (int rogue = 0; rogue < 16; ++rogue) {
    const size_t at = dice() % 400;
    for (size_t slot = 0; slot < limits::kSlots; ++slot) {
      Route segment(3 + dice() % 3, kAnyRouter);
      segment.front() = wire::router_id(at);
      segment.back() = wire::router_id(at + 1 + dice() % 3 + 16 * (dice() % 3));
      avoid.add(segment, kLossy);
    }
  }
  EXPECT_LT(search(), 6 * without) << without;
}

// With few costs, so that many ways are equally cheap.
Links grid(uint16_t width, uint16_t routers, std::mt19937& dice) {
  Links links;
  for (uint16_t at = 0; at < routers; ++at) {
    for (const int next : {at % width < width - 1 ? at + 1 : routers, at + width}) {
      if (next < routers) links.push_back({at, static_cast<uint16_t>(next), static_cast<uint16_t>(1 + dice() % 3)});
    }
  }
  return links;
}

TEST(AGuidedSearch, FindsTheVeryRouteOfATreeBetweenAnyTwoRoutersWhateverIsDownOrAvoided) {
  constexpr uint16_t kRouters = 48;
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto any_router = [&] { return wire::router_id(dice() % kRouters); };
  int answers = 0;
  for (int round = 0; round < 300; ++round) {
    Topology topology = mesh(grid(6, kRouters, dice));
    Guide guide(any_router());
    Counters counters;
    for (int search = 0; search < 20; ++search) {
      if (dice() % 4 == 0) topology.withdraw_links({}, any_router());
      std::set<RouterId> suspected;
      Avoid avoid = random_verdicts(topology, 4, suspected, dice);
      for (int count = 0; count < 8; ++count) avoid.add(any_router(), dice() % 3);
      const RouterId from = any_router();
      const RouterId to = any_router();
      const std::optional<Route> found = guide.search(topology, from, to, avoid, counters);
      answers += static_cast<int>(found.has_value());
      const Route best = Tree(topology, from, avoid, counters, to).route_to(to);
      ASSERT_EQ(found.value_or(best), best) << round;
    }
  }
  EXPECT_GT(answers, 5000);
}

TEST(AGuidedSearch, PassesASmallPartOfTheMap) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const Topology topology = mesh(grid(30, 900, dice));
  Guide guide(RouterId{0});
  Counters counters;
  const Route shortest = guide.search(topology, RouterId{0}, RouterId{899}, {}, counters).value_or(Route());
  ASSERT_GT(shortest.size(), 50);
  Avoid avoid;
  avoid.add(shortest[1], kSuspect);
  counters = {};
  EXPECT_NE(guide.search(topology, RouterId{0}, RouterId{899}, avoid, counters).value_or(shortest), shortest);
  EXPECT_LT(counters.routers_searched, 300);
}

TEST(AGuidedSearch, TakesALinkThatIsCertifiedLater) {
  Topology topology = mesh({{0, 1, 10}, {1, 2, 10}, {0, 3, 50}, {3, 2, 50}});
  Guide guide(RouterId{0});
  Counters counters;
  EXPECT_EQ(guide.search(topology, RouterId{0}, RouterId{2}, {}, counters), of({0, 1, 2}));
  const Topology later = mesh({{0, 1, 10}, {1, 2, 10}, {0, 3, 1}, {3, 2, 1}});
  pb::Advertisement all_up;
  all_up.set_up("\xff");
  for (const RouterId router : of({0, 2, 3})) topology.install({}, later.node(router).certificate, all_up, {});
  EXPECT_EQ(guide.search(topology, RouterId{0}, RouterId{2}, {}, counters), of({0, 3, 2}));
}

TEST(ACopyOfTheMap, IsNotReachedByALaterChange) {
  Topology topology = mesh(kKite);
  const Map& live = topology;
  const Map copy = live;
  topology.withdraw_links(Instant(2h), RouterId{1});
  EXPECT_FALSE(is_up(live, of({0, 1, 2})));
  EXPECT_TRUE(is_up(copy, of({0, 1, 2})));
  EXPECT_LT(copy.revision(), live.revision());
}

}  // namespace
}  // namespace tallymesh::routing
