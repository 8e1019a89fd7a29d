// Steering opens few routes, since each costs its routers segments and summaries.
#include <gmock/gmock.h>

#include "core/fluid_mesh.h"

namespace tallymesh::steer {
namespace {

constexpr int kFirstEgress = 100;

// From 0 to 99 by way of 1, or by any of twenty costlier ways. So many egresses lie beyond 99.
FluidMesh many_ways(double primary_mbps, double detour_mbps, int egresses) {
  std::vector<FluidMesh::Link> links{{0, 1, 1000}, {1, 99, primary_mbps}};
  for (int way = 2; way < 22; ++way) links.insert(links.end(), {{0, way, 1000, 2}, {way, 99, detour_mbps, 2}});
  for (int egress = 0; egress < egresses; ++egress) links.push_back({99, kFirstEgress + egress, 1000});
  return FluidMesh(links);
}

std::set<Route> detours_in_use(FluidMesh& mesh) {
  std::set<Route> routes;
  for (const Forecast::Entry& entry : Forecast(mesh.steering(0)).entries()) {
    if (number(entry.egress) >= kFirstEgress && entry.route[1] != RouterId{1}) routes.insert(entry.route);
  }
  return routes;
}

TEST(ADetour, IsSharedByEgressesUntilItIsFull) {
  FluidMesh mesh = many_ways(100, 100, 40);
  for (int egress = 0; egress < 40; ++egress) mesh.offer(0, kFirstEgress + egress, 3);
  mesh.run(20s);
  EXPECT_EQ(mesh.run(5s), 0);
  std::set<RouterId> ways;
  for (const Route& route : detours_in_use(mesh)) ways.insert(route[1]);
  EXPECT_LE(ways.size(), 2);
}

TEST(ADetour, IsTakenByLargeBucketsWhileSmallOnesStay) {
  FluidMesh mesh = many_ways(100, 100, 41);
  mesh.offer(0, kFirstEgress, 104);
  for (int egress = 1; egress <= 40; ++egress) mesh.offer(0, kFirstEgress + egress, 0.02);
  mesh.run(20s);
  EXPECT_EQ(mesh.run(5s), 0);
  for (const Route& route : detours_in_use(mesh)) EXPECT_EQ(number(route.back()), kFirstEgress);
}

TEST(ADetour, IsNotLeftAllAtOnceForAThinnerPrimaryThatHasComeBack) {
  FluidMesh mesh = many_ways(10, 100, 1);
  mesh.cut(1, 99);
  mesh.offer(0, kFirstEgress, 50);
  mesh.run(5s);
  mesh.mend(1, 99);
  EXPECT_LT(mesh.run(3s), 0.1);
  mesh.run(10s);
  EXPECT_GT(mesh.share_through(0, kFirstEgress, 1), 0);
}

TEST(AnIngressWhoseWaysAreAllOverloaded, ProbesEverLessAndStillFindsRoomThatComes) {
  FluidMesh mesh = many_ways(10, 10, 40);
  for (int way = 2; way < 22; ++way) mesh.offer(way, 99, 20), mesh.steering(way).set_observe_only(true);
  for (int egress = 0; egress < 40; ++egress) mesh.offer(0, kFirstEgress + egress, 0.5);
  mesh.run(60s);
  mesh.probes = 0;
  mesh.run(30s);
  EXPECT_LT(mesh.probes, 200);
  for (int way = 2; way < 22; ++way) mesh.offer(way, 99, 0);
  mesh.run(65s);
  EXPECT_LT(mesh.run(5s), 0.01);
}

TEST(AFlowThatFitsNoWay, IsSpreadWithinTwoSecondsOfLosingItsRoute) {
  FluidMesh mesh = many_ways(100, 20, 1);
  mesh.offer(0, kFirstEgress, 80, 1);
  mesh.run(15s);
  mesh.cut(1, 99);
  mesh.run(2s);
  EXPECT_LT(mesh.run(1s), 0.1);
}

TEST(AFlowThatFitsNoWay, StaysSpreadWhenAWiderPrimaryComesBackThatItDoesNotFitEither) {
  FluidMesh mesh = many_ways(30, 20, 1);
  mesh.cut(1, 99);
  mesh.offer(0, kFirstEgress, 80, 1);
  mesh.run(10s);
  mesh.mend(1, 99);
  EXPECT_LT(mesh.run(2s), 0.05);
}

size_t routes_in_use(FluidMesh& mesh) {
  return std::ranges::count(Forecast(mesh.steering(0)).entries(), wire::router_id(kFirstEgress),
                            &Forecast::Entry::egress);
}

// One flow, which fits its primary route and one longer way, and is four times as large as any other.
FluidMesh one_wide_detour() {
  std::vector<FluidMesh::Link> links{{0, 1, 1000}, {1, 99, 100}, {0, 30, 1000, 3}, {30, 99, 150, 3}};
  for (int way = 2; way < 22; ++way) links.insert(links.end(), {{0, way, 1000, 2}, {way, 99, 20, 2}});
  links.push_back({99, kFirstEgress, 1000});
  return FluidMesh(links);
}

// While the wide way is overloaded.
void split_the_flow(FluidMesh& mesh) {
  mesh.conduct[30] = {.claimed_load = 3, .dropped = 0.7};
  mesh.cut(1, 99);
  mesh.offer(0, kFirstEgress, 80, 1);
  mesh.run(20s);
  ASSERT_GT(routes_in_use(mesh), 3);
}

TEST(ASplitFlow, BecomesWholeAgainWhenOneWayHasRoomForIt) {
  FluidMesh mesh = one_wide_detour();
  split_the_flow(mesh);
  mesh.conduct[30] = {};
  EXPECT_LT(mesh.run(15s), 0.01);
  EXPECT_EQ(routes_in_use(mesh), 1);
  EXPECT_EQ(mesh.run(20s), 0);
  EXPECT_EQ(routes_in_use(mesh), 1);
}

TEST(ASplitFlow, IsDrawnToARouterThatItsIngressSuspectsOnlyIfThatPassesCopies) {
  for (const double dropped : {0.05, 0.0}) {
    FluidMesh mesh = one_wide_detour();
    split_the_flow(mesh);
    mesh.steering(0).on_suspicion(
        {.route = route({0, 30, 99, kFirstEgress}), .suspects = {RouterId{30}}, .when = mesh.now()});
    mesh.conduct[30] = {.dropped = dropped};
    for (int second = 0; second < 60; ++second) {
      mesh.run(1s);  // a dropper would drive the flow off again, so the end does not show a wrong draw
      ASSERT_TRUE(dropped == 0 || mesh.share_through(0, kFirstEgress, 30) == 0) << second;
    }
    EXPECT_NEAR(mesh.share_through(0, kFirstEgress, 30), dropped > 0 ? 0 : 1, 1e-6);
  }
}

TEST(ASplitFlow, TriesEverLessOftenAWayThatClaimsRoomAndDrops) {
  FluidMesh mesh = one_wide_detour();
  split_the_flow(mesh);
  mesh.conduct[30] = {.claimed_load = 0, .dropped = 0.5};
  mesh.run(120s);
  EXPECT_LT(mesh.run(120s), 0.02);
}

TEST(ALargeFlow, IsNotSplitForASecondOfLossThatNoLoadExplains) {
  FluidMesh mesh = many_ways(100, 60, 1);
  mesh.offer(0, kFirstEgress, 80, 1);
  for (int stall = 0; stall < 10; ++stall) {
    mesh.run(20s);
    mesh.conduct[0].dropped = mesh.conduct[1].dropped = 0.7;
    mesh.run(1250ms);
    mesh.conduct.clear();
  }
  EXPECT_EQ(mesh.moves, 0);
}

TEST(WhileCpuIsScarce, LossThatNoLoadExplainsMovesTrafficOnlyIfItIsHeavy) {
  for (const auto& [is_scarce, dropped, moves] :
       {std::tuple(false, 0.1, true), std::tuple(true, 0.1, false), std::tuple(true, 0.4, true)}) {
    FluidMesh mesh = many_ways(100, 100, 1);
    mesh.is_cpu_scarce = is_scarce;
    mesh.conduct[1].dropped = dropped;
    mesh.offer(0, kFirstEgress, 60);
    mesh.run(10s);
    EXPECT_EQ(mesh.moves > 0, moves) << dropped;
  }
}

TEST(WhileCpuIsScarce, ALinkThatIsALittleOverloadedIsStillRelieved) {
  FluidMesh mesh = many_ways(100, 100, 1);
  mesh.is_cpu_scarce = true;
  mesh.offer(0, kFirstEgress, 104);
  mesh.run(30s);
  EXPECT_EQ(mesh.run(5s), 0);
}

TEST(AmidStalls, AnIngressMovesOneBucketInTwoSecondsAndStillRelievesALink) {
  for (const bool is_amid_stalls : {false, true}) {
    FluidMesh mesh = many_ways(100, 100, 1);
    mesh.is_amid_stalls = is_amid_stalls;
    mesh.offer(0, kFirstEgress, 180);
    mesh.run(6s);
    EXPECT_EQ(mesh.moves <= 3, is_amid_stalls) << mesh.moves;
    mesh.run(90s);
    EXPECT_LT(mesh.run(5s), 0.06);
  }
}

TEST(AnIngressThatLags, SpreadsAFlowWithinTwoSecondsOfLosingItsRoute) {
  FluidMesh mesh = many_ways(100, 50, 1);
  mesh.lags = true;
  mesh.offer(0, kFirstEgress, 80, 1);
  mesh.run(15s);
  mesh.cut(1, 99);
  mesh.run(2s);
  EXPECT_LT(mesh.run(1s), 0.1);
}

TEST(AnIngressThatLags, LeavesALinkThatIsOverloaded) {
  FluidMesh mesh = many_ways(100, 100, 1);
  mesh.lags = true;
  mesh.offer(0, kFirstEgress, 200);
  mesh.run(5s);
  EXPECT_LT(mesh.run(5s), 0.06);
}

TEST(AnIngressThatLags, MovesNothingForLossThatNoLoadExplains) {
  FluidMesh mesh = many_ways(100, 100, 1);
  mesh.lags = true;
  mesh.conduct[1].dropped = 0.3;
  mesh.offer(0, kFirstEgress, 60);
  mesh.run(10s);
  EXPECT_EQ(mesh.probes, 0);
}

TEST(ALargeMesh, ShunsFewerCongestedRouters) {
  FluidMesh mesh = many_ways(100, 100, 156);  // 256 ids
  mesh.offer(0, kFirstEgress, 10);
  std::set<RouterId> congested;
  for (int router = 1; router <= 9; ++router) congested.insert(wire::router_id(router));
  mesh.call_congested(congested);
  mesh.run(20s);
  EXPECT_EQ(mesh.moves, 0);
  congested.erase(RouterId{9});
  mesh.call_congested(congested);
  mesh.run(20s);
  EXPECT_EQ(mesh.share_through(0, kFirstEgress, 1), 0);
}

TEST(ARouterWithoutCustomers, SearchesForNoRoute) {
  FluidMesh mesh = many_ways(100, 100, 1);
  mesh.steering(0);
  mesh.cut(1, 99);
  mesh.run(15s);
  EXPECT_EQ(mesh.counters.path_searches, 0);
}

}  // namespace
}  // namespace tallymesh::steer
