// What is `congested` is left by all traffic that finds room elsewhere, and by none that does not.
#include <gmock/gmock.h>

#include "core/fluid_mesh.h"
#include "known_bug.h"

namespace tallymesh::steer {
namespace {

// From 0 to 9 by way of 1, 2 or 3, in that order of cost.
FluidMesh three_ways() {
  return FluidMesh(
      {{0, 1, 100, 10}, {1, 9, 100, 10}, {0, 2, 100, 11}, {2, 9, 100, 11}, {0, 3, 100, 12}, {3, 9, 100, 12}});
}

TEST(ACongestedRouter, IsLeftByTrafficThatLosesNothingUntilItIsNoLongerSo) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 50);
  mesh.call_congested({RouterId{1}, RouterId{2}});
  EXPECT_EQ(mesh.run(20s), 0);
  for (int second = 0; second < 120; ++second, mesh.run(1s)) ASSERT_NEAR(mesh.share_through(0, 9, 3), 1, 1e-6);
  mesh.call_congested({});
  mesh.run(60s);
  EXPECT_NEAR(mesh.share_through(0, 9, 1), 1, 1e-6);
}

// Router 1 pleads overflow for a tenth of a protected customer's packets, and for as many of another's or none.
bool is_suspected_for_its_overflow(bool spares_the_other, bool is_ingress_convicted = false) {
  FluidMesh mesh = three_ways();
  if (is_ingress_convicted) mesh.convict(RouterId{0});
  mesh.offer(0, 9, 1);
  mesh.run(2s);
  using Fate = count::Outcome::Fate;
  for (int report = 0; report < 20; ++report) {
    mesh.skip(300ms);
    std::vector<count::Outcome> outcomes;
    for (uint32_t packet = 0; packet < 200; ++packet) {
      const bool is_victim = packet % 2 == 0;
      const bool is_lost = packet % 20 < 2 && (is_victim || !spares_the_other);
      outcomes.push_back({static_cast<CustomerId>(packet % 2), count::kNoBucket,
                          is_lost ? Fate::kCongestion : Fate::kArrived, is_lost, packet % 2,
                          wire::header_time(MeshTime(report * 300ms)), is_victim});
    }
    mesh.steering(0).on_outcomes(route({0, 1, 9}), outcomes);
  }
  return mesh.steering(0).suspects().holds(RouterId{9}, RouterId{1});
}

TEST(AQueueThatDropsAVictim, IsASuspectOnlyIfItSparesThePacketsBesideIt) {
  EXPECT_TRUE(is_suspected_for_its_overflow(true));
  EXPECT_FALSE(is_suspected_for_its_overflow(false));
}

TEST(AQueueThatDropsAVictim, IsNoSuspectOfAConvictedIngressWhosePacketsItNeedNotProtect) {
  EXPECT_FALSE(is_suspected_for_its_overflow(true, /*is_ingress_convicted=*/true));
}

TEST(ACongestedRouter, IsLeftOnlyWhileFewOthersAreSo) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 50);
  std::set<RouterId> congested{RouterId{1}};
  while (congested.size() <= limits::kMostShunned) congested.insert(wire::router_id(100 + congested.size()));
  mesh.call_congested(congested);
  mesh.run(60s);
  EXPECT_EQ(mesh.moves, 0);
  congested.erase(*congested.rbegin());
  mesh.call_congested(congested);
  mesh.run(20s);
  EXPECT_EQ(mesh.share_through(0, 9, 1), 0);
}

TEST(ACongestedRouter, DoesNotGetBackWhatLeftItWhenManyOthersAreSoToo) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 50);
  std::set<RouterId> congested{RouterId{1}};
  mesh.call_congested(congested);
  mesh.run(20s);
  ASSERT_EQ(mesh.share_through(0, 9, 1), 0);
  while (congested.size() <= limits::kMostShunned) congested.insert(wire::router_id(100 + congested.size()));
  mesh.call_congested(congested);
  mesh.run(60s);
  known_bug("congestion-excuse", [&] { EXPECT_EQ(mesh.share_through(0, 9, 1), 0); });
}

TEST(ACongestedRouter, KeepsWhatFindsNoRoomElsewhere) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 50);
  mesh.offer(2, 9, 90);
  mesh.offer(3, 9, 90);
  mesh.run(10s);
  mesh.call_congested({RouterId{1}});
  EXPECT_EQ(mesh.run(120s), 0);
  EXPECT_EQ(mesh.moves, 0);
}

TEST(ACongestedRouter, IsLeftForAWayThatHasRoomForOneLargeFlow) {
  FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 20, 2}, {2, 9, 20, 2}, {0, 3, 100, 9}, {3, 9, 100, 9}});
  mesh.offer(0, 9, 25, 1);
  mesh.call_congested({RouterId{1}});
  EXPECT_EQ(mesh.run(30s), 0);
  EXPECT_NEAR(mesh.share_through(0, 9, 3), 1, 1e-6);
}

TEST(ACongestedRouter, IsNotLeftForALinkThatIsJustTooQuietForANoteAndWouldOverflow) {
  FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}});
  mesh.offer(0, 9, 50, 1);
  mesh.offer(2, 9, 65);
  mesh.run(10s);
  mesh.call_congested({RouterId{1}});
  EXPECT_EQ(mesh.run(60s), 0);
}

// A probe cannot tell that way from the one above.
TEST(ACongestedRouter, IsLeftByAFlowThatWouldHalfFillAnEmptyWay) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 50, 1);
  mesh.call_congested({RouterId{1}});
  mesh.run(60s);
  known_bug("congestion-excuse", [&] { EXPECT_EQ(mesh.share_through(0, 9, 1), 0); });
}

TEST(ACongestedRouter, IsLeftThoughAnAccompliceSwallowsTheProbesOnTheNextBestWay) {
  FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}, {0, 3, 100, 50}, {3, 9, 100, 50}});
  mesh.conduct[2].swallows_probes = true;
  mesh.offer(0, 9, 5);
  mesh.call_congested({RouterId{1}});
  mesh.run(20s);
  EXPECT_NEAR(mesh.share_through(0, 9, 3), 1, 1e-6);
}

TEST(ACongestedRouter, IsLeftByAWayThatSharesABusyLinkWithTheOldOne) {
  FluidMesh mesh({{0, 4, 100}, {4, 1, 100}, {1, 9, 100}, {4, 2, 1000, 2}, {2, 9, 1000, 2}, {0, 1, 100, 9}});
  mesh.offer(0, 9, 80);
  mesh.call_congested({RouterId{1}});
  mesh.run(60s);
  EXPECT_EQ(mesh.share_through(0, 9, 1), 0);
}

TEST(ACongestedRouter, IsNotLeftForWhatIsExcluded) {
  FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}});
  mesh.offer(0, 9, 10);
  mesh.call_unstable(RouterId{2}, RouterId{9});
  mesh.call_congested({RouterId{1}});
  mesh.run(60s);
  EXPECT_EQ(mesh.moves, 0);
}

TEST(ACongestedRouter, DoesNotWinItsTrafficBackByFlappingALink) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 10);
  mesh.call_congested({RouterId{1}});
  mesh.run(20s);
  mesh.cut(1, 9);
  mesh.run(1s);
  mesh.mend(1, 9);
  EXPECT_EQ(mesh.share_through(0, 9, 1), 0);
}

TEST(ACongestedRouter, CostsAnIngressFewSearchesAndProbesHoweverManyEgressesLieBeyondIt) {
  std::vector<FluidMesh::Link> links{{0, 1, 1000}, {1, 9, 1000}, {0, 2, 1000, 2}, {2, 9, 1000, 2}};
  for (int egress = 10; egress < 210; ++egress) links.push_back({9, egress, 1000});
  FluidMesh mesh(links);
  for (int egress = 10; egress < 210; ++egress) mesh.offer(0, egress, 0.1);
  mesh.run(1s);
  mesh.call_congested({RouterId{1}});
  for (int second = 0; second < 25; ++second) {
    mesh.probes = mesh.counters.path_searches = 0;
    mesh.run(1s);
    ASSERT_LE(mesh.probes, limits::kShunningProbes);
    ASSERT_LE(mesh.counters.path_searches, 1 + limits::kShunningSearches);
  }
  EXPECT_EQ(mesh.moves, 200);
}

TEST(ALossySegment, CostsTheRoutersInsideItTheirOtherTrafficToo) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 10);
  mesh.declare(verdict::Verdict::kLossy, route({3, 1, 5}));
  mesh.run(15s);
  EXPECT_NEAR(mesh.share_through(0, 9, 2), 1, 1e-6);
}

TEST(ALossySegment, MovesNothingUnharmedInAFullMeshThoughADoubtOfOurOwnDoes) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 10);
  std::set<RouterId> congested;
  while (congested.size() <= limits::kMostShunned) congested.insert(wire::router_id(100 + congested.size()));
  mesh.call_congested(congested);
  mesh.declare(verdict::Verdict::kLossy, route({3, 1, 5}));
  mesh.run(30s);
  EXPECT_EQ(mesh.probes, 0);
  mesh.steering(0).shunned().doubt(RouterId{1}, {route({0, 1, 9}), mesh.now()}, mesh.now() + 1min);
  mesh.run(15s);
  EXPECT_NEAR(mesh.share_through(0, 9, 2), 1, 1e-6);
}

TEST(ALossySegment, DrawsNoTrafficOntoItsAuthor) {
  FluidMesh mesh = three_ways();
  mesh.offer(0, 9, 10);
  mesh.declare(verdict::Verdict::kLossy, route({3, 1, 5}));
  mesh.cut(2, 9);
  mesh.run(30s);
  EXPECT_EQ(mesh.moves, 0);
}

TEST(ASuspectThatWasInsideALossySegment, GetsItsVictimBackOnlyIfThatNeedsIt) {
  FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}});
  mesh.offer(0, 9, 10);
  mesh.steering(0).on_suspicion({route({0, 1, 9}), {RouterId{1}}, "it dropped", mesh.now()});
  mesh.declare(verdict::Verdict::kLossy, route({0, 1, 9}));
  mesh.run(15s);
  mesh.declare({}, route({0, 1, 9}));
  const auto share_after = [&](Duration time) {
    mesh.skip(time);
    mesh.run(30s);
    return mesh.share_through(0, 9, 1);
  };
  EXPECT_EQ(share_after(23h), 0);
  mesh.steering(2).set_observe_only(true);  // or it would make room, and the victim need not go back
  mesh.offer(2, 9, 150);
  EXPECT_GT(share_after(0s), 0);
  mesh.offer(2, 9, 0);
  EXPECT_EQ(share_after(1min), 0);
  EXPECT_EQ(share_after(2h), 0);
  mesh.run(limits::kLongestCopyTest);  // of copies, which all pass
  const double after_a_day = share_after(0s);
  known_bug("readmitted-dropper", [&] { EXPECT_EQ(after_a_day, 0); });
}

TEST(ASuspectWhoseTimeIsUp, GetsItsVictimBackOnlyOnceCopiesHavePassed) {
  FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}});
  mesh.conduct[1].dropped = 0.02;
  mesh.offer(0, 9, 10);
  mesh.steering(0).on_suspicion({route({0, 1, 9}), {RouterId{1}}, "it dropped", mesh.now()});
  EXPECT_EQ(mesh.run(25min), 0);
  mesh.conduct[1].dropped = 0;
  mesh.run(limits::kDetourTime + limits::kLongestCopyTest);
  EXPECT_NEAR(mesh.share_through(0, 9, 1), 1, 1e-6);
}

TEST(ASuspectWhoseTimeIsUp, GetsNoMoreCopiesOnceItIsToBeAvoided) {
  FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}});
  mesh.offer(0, 9, 10);
  mesh.steering(0).on_suspicion({route({0, 1, 9}), {RouterId{1}}, "it dropped", mesh.now()});
  const auto is_copying = [&] {
    mesh.skip(100ms);
    return mesh.steering(0).route_of_copy(RouterId{9}, {}, 0, 100) != nullptr;
  };
  mesh.run(limits::kDetourTime + 1min);
  ASSERT_TRUE(is_copying());
  mesh.avoid({route({1})});
  mesh.run(1s);
  EXPECT_FALSE(is_copying());
}

}  // namespace
}  // namespace tallymesh::steer
