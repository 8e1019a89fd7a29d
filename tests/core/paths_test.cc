#include "routing/paths.h"

#include <gmock/gmock.h>

#include <random>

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

// 0 - 1 - 2 - 3, with a dearer way from 0 to 2 by 4.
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
      ASSERT_TRUE(clean.empty() || !routes.empty()) << round;
    }
  }
}

TEST(Paths, CrossNoBarredSegmentAndExistWhereverUnsuspectedRoutersLead) {
  expect_routes_wherever_unsuspected_routers_lead(false);
}

TEST(Paths, ExistThroughTheGapsOfBarredSegments) { expect_routes_wherever_unsuspected_routers_lead(true); }

}  // namespace
}  // namespace tallymesh::routing
