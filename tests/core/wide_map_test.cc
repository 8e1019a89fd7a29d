// Steering on a map in which one path search takes milliseconds.
#include <gtest/gtest.h>

#include "core/fluid_mesh.h"

namespace tallymesh::steer {
namespace {

TEST(SteeringOnAMapOf3200, SpreadsTheSearchesOfARoundOverItsPolls) {
  std::vector<FluidMesh::Link> links{{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}};
  for (int egress = 3180; egress < 3200; ++egress) links.push_back({9, egress, 100});
  for (int router = 10; router < 3180; ++router) links.push_back({0, router, 100});  // nearer than any egress
  FluidMesh mesh(links);
  for (int egress = 3180; egress < 3200; ++egress) mesh.offer(0, egress, 40, 1);
  mesh.run(limits::kSteeringRound);
  uint64_t most_in_a_poll = 0;
  uint64_t most_in_a_round = 0;
  for (int round = 0; round < 20; ++round) {
    const uint64_t before = mesh.counters.path_searches;
    mesh.run(limits::kSteeringRound);
    most_in_a_poll = std::max(most_in_a_poll, mesh.counters.path_searches - before);
    for (int poll = 0; poll < 5; ++poll) {
      const uint64_t earlier = mesh.counters.path_searches;
      mesh.skip(40ms);
      mesh.steering(0).poll();
      most_in_a_poll = std::max(most_in_a_poll, mesh.counters.path_searches - earlier);
    }
    most_in_a_round = std::max(most_in_a_round, mesh.counters.path_searches - before);
  }
  EXPECT_LE(most_in_a_poll, 3);
  EXPECT_GE(most_in_a_round, limits::kSearchesPerRound);
}

// Each egress lies beyond a line of 100 routers. The way into that by 1 is the shorter.
class AnIngressWithManyLongRoutes : public testing::Test {
 protected:
  static constexpr int kFirstEgress = 200;
  static constexpr int kEgresses = 200;

  static std::vector<FluidMesh::Link> links() {
    std::vector<FluidMesh::Link> links{{0, 1, 100}, {1, 3, 100}, {0, 2, 100, 2}, {2, 3, 100, 2}};
    for (int router = 3; router < 103; ++router) links.push_back({router, router + 1, 100});
    for (int egress = 0; egress < kEgresses; ++egress) links.push_back({103, kFirstEgress + egress, 100});
    return links;
  }
  // As a packet for each egress would find it.
  int routes_by(int router) {
    int routes = 0;
    for (int egress = 0; egress < kEgresses; ++egress)
      routes +=
          static_cast<int>(number(mesh_.steering(0).route_of(wire::router_id(kFirstEgress + egress), 0)[1]) == router);
    return routes;
  }

  FluidMesh mesh_{links()};
};

TEST_F(AnIngressWithManyLongRoutes, LeavesAFailedLinkAtOnceAndReturnsOverSeveralPolls) {
  ASSERT_EQ(routes_by(1), kEgresses);
  mesh_.skip(1s);
  mesh_.cut(1, 3);
  EXPECT_EQ(routes_by(2), kEgresses);
  mesh_.skip(1s);
  mesh_.mend(1, 3);
  EXPECT_LT(routes_by(1), kEgresses / 2);
  EXPECT_EQ(Forecast(mesh_.steering(0)).route_of(wire::router_id(kFirstEgress + kEgresses - 1), 0)[1], RouterId{1});
  for (int poll = 0; poll < 5; ++poll) {
    mesh_.skip(40ms);
    mesh_.steering(0).poll();
  }
  EXPECT_EQ(routes_by(1), kEgresses);
}

TEST_F(AnIngressWithManyLongRoutes, LeavesWhatIsExcludedAtOnce) {
  ASSERT_EQ(routes_by(1), kEgresses);
  mesh_.skip(1s);
  mesh_.declare(verdict::Verdict::kLossy, route({1, 3}));
  EXPECT_EQ(routes_by(2), kEgresses);
}

}  // namespace
}  // namespace tallymesh::steer
