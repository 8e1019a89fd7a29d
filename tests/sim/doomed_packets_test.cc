// Harm to packets that a failure further on would have lost anyway.
#include <gmock/gmock.h>

#include "known_bug.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

TEST(ADropperThatBeginsAsItsVictimsRouteFails, IsExcludedWithinFiveSeconds) {
  const scenario::Records records = Simulation(scenario::parse_scenario(R"(
duration_s: 30
topology:
  routers: [{name: a}, {name: x}, {name: b}, {name: c}, {name: dark}, {name: z}, {name: detour}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 10}
    - {ends: [x, b], cost: 1, delay_ms: 10}
    - {ends: [b, c], cost: 1, delay_ms: 10}
    - {ends: [c, dark], cost: 1, delay_ms: 10}
    - {ends: [dark, z], cost: 1, delay_ms: 10}
    - {ends: [a, detour], cost: 5, delay_ms: 10}
    - {ends: [detour, z], cost: 5, delay_ms: 10}
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: s, from: a, to: z, pps: 500}]}
events:
  - {at_s: 2, crash: [dark]}
  - {at_s: 2, attack: {routers: [x], action: drop, rate: 0.1, customer: s, cover: lie}})"))
                                        .finish();
  EXPECT_LT(records.report.figures.at("bypass_s"), 2);
  known_bug("harm-before-a-failure", [&] { EXPECT_LT(records.report.figures.at("excluded_s"), 5); });
}

}  // namespace
}  // namespace tallymesh::sim
