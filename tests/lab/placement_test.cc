#include "lab/placement.h"

#include <gmock/gmock.h>

namespace tallymesh::lab {
namespace {

// Two triangles and one link between them, listed so that neither halves nor turns keep a triangle together.
TEST(Placement, KeepsRoutersThatTalkMostOnOneHost) {
  const scenario::Plan plan(scenario::parse_scenario(R"(
duration_s: 10
topology:
  routers: [{name: a1}, {name: a2}, {name: b1}, {name: b2}, {name: a3}, {name: b3}]
  links: [{ends: [a1, a2], cost: 1, delay_ms: 1}, {ends: [a2, a3], cost: 1, delay_ms: 1},
          {ends: [a3, a1], cost: 1, delay_ms: 1}, {ends: [b1, b2], cost: 1, delay_ms: 1},
          {ends: [b2, b3], cost: 1, delay_ms: 1}, {ends: [b3, b1], cost: 1, delay_ms: 1},
          {ends: [a1, b1], cost: 1, delay_ms: 1}]
traffic: {pps_per_router: 300, zipf: 0})"));
  const std::vector<HostIndex> placed = place_by_load(plan, 2);
  const HostIndex a = placed[0];
  const HostIndex b = 1 - a;
  EXPECT_THAT(placed, testing::ElementsAre(a, a, b, b, a, b));
  const std::vector<HostIndex> in_turn{0, 1, 0, 1, 0, 1};
  EXPECT_LT(host_loads(plan, placed, 2)[0].crossing_pps, host_loads(plan, in_turn, 2)[0].crossing_pps);
}

}  // namespace
}  // namespace tallymesh::lab
