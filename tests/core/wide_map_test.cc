// Steering on a map in which one path search takes milliseconds.
#include <gtest/gtest.h>

#include "core/fluid_mesh.h"

namespace tallymesh::steer {
namespace {

TEST(SteeringOnAMapOf3200, SpreadsTheSearchesOfARoundOverItsPolls) {
  std::vector<FluidMesh::Link> links{{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 100, 2}};
  for (int egress = 3180; egress < 3200; ++egress) links.push_back({9, egress, 100});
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

}  // namespace
}  // namespace tallymesh::steer
