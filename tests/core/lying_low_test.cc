// A router that has harmed traffic, and then passes every copy. It should gain no time by that.
#include <gmock/gmock.h>

#include "core/fluid_mesh.h"
#include "known_bug.h"

namespace tallymesh::steer {
namespace {

class ASuspectThatLiesLow : public testing::Test {
 protected:
  // From 0 to 9 by way of the suspect 1, or of 2 or 3.
  static FluidMesh beside_detours_of(double mbps, double offered_mbps) {
    FluidMesh mesh(
        {{0, 1, 100, 10}, {1, 9, 100, 10}, {0, 2, mbps, 11}, {2, 9, mbps, 11}, {0, 3, mbps, 12}, {3, 9, mbps, 12}});
    mesh.offer(0, 9, offered_mbps);
    return mesh;
  }
  static audit::Incident harm(FluidMesh& mesh) {
    return {route({0, 1, 9}), {RouterId{1}}, "a trace ended there", mesh.now()};
  }
  static int seconds_away(FluidMesh& mesh, int at_most) {
    int second = 0;
    for (; second < at_most && mesh.share_through(0, 9, 1) == 0; ++second) mesh.run(1s);
    return second;
  }
};

TEST_F(ASuspectThatLiesLow, GetsNoTrafficThatLosesOnlyAFifthElsewhere) {
  FluidMesh mesh = beside_detours_of(45, 100);
  mesh.steering(0).on_suspicion(harm(mesh));
  const int away = seconds_away(mesh, 120);
  known_bug("acquitted-dropper", [&] { EXPECT_EQ(away, 120); });
}

TEST_F(ASuspectThatLiesLow, GetsStarvingTrafficOnlyAfterAPauseThatGrowsWithEachHarm) {
  FluidMesh mesh = beside_detours_of(10, 80);
  std::vector<int> away;
  const std::vector pauses{12, 48, 192, 600, 600};
  for (const int pause : pauses) {
    mesh.steering(0).on_suspicion(harm(mesh));
    EXPECT_LE(away.emplace_back(seconds_away(mesh, 900)), pause + 15);
  }
  known_bug("acquitted-dropper", [&] { EXPECT_THAT(away, testing::Pointwise(testing::Ge(), pauses)); });
}

TEST_F(ASuspectThatLiesLow, IsLeftForLongerIfItsLinkFailsAsSoonAsTrafficReturns) {
  std::vector<int> away;
  for (const auto& [stay, pause] : {std::pair(0s, 48), std::pair(10s, 12)}) {
    FluidMesh mesh = beside_detours_of(10, 80);
    mesh.steering(0).on_suspicion(harm(mesh));
    seconds_away(mesh, 900);
    mesh.run(stay);
    mesh.steering(0).on_suspicion(audit::Incident::of_failure(route({0, 1, 9}), {RouterId{1}}, mesh.now()));
    EXPECT_LE(away.emplace_back(seconds_away(mesh, 900)), pause + 15);
  }
  EXPECT_THAT(away, testing::ElementsAre(testing::Ge(48), testing::Ge(12)));
}

TEST_F(ASuspectThatLiesLow, GetsNoStarvingTrafficWhileItStillHarmsOtherCopies) {
  FluidMesh mesh = beside_detours_of(20, 80);
  audit::Incident incident = harm(mesh);
  int away = 0;
  for (; away < 60; ++away, mesh.run(1s)) {
    incident.found = mesh.now();
    if (away % 4 == 0) mesh.steering(0).on_suspicion(incident);
    if (mesh.share_through(0, 9, 1) > 0) break;
  }
  away += seconds_away(mesh, 900);
  EXPECT_LE(away, 56 + 12 + 15);
  EXPECT_GE(away, 56 + 12);
}

TEST_F(ASuspectThatLiesLow, GetsNoStarvingTrafficAcrossWhatItsIngressHasSeenToBeLossy) {
  std::vector<double> shares;
  for (const bool has_harmed_other_traffic : {true, false}) {
    FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {1, 8, 100}, {0, 2, 10, 2}, {2, 9, 100, 2}});
    mesh.declare(verdict::Verdict::kLossy, has_harmed_other_traffic ? route({9, 1, 0}) : route({0, 1, 9}));
    if (has_harmed_other_traffic)
      mesh.steering(0).on_suspicion({route({0, 1, 8}), {RouterId{1}}, "a trace ended there", mesh.now()});
    mesh.offer(0, 9, 40);
    mesh.run(60s);
    shares.push_back(mesh.share_through(0, 9, 1));
  }
  known_bug("acquitted-dropper", [&] { EXPECT_THAT(shares, testing::Each(0)); });
}

}  // namespace
}  // namespace tallymesh::steer
