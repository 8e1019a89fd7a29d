// A starving stream has gone back to a suspect, whose link then fails again. Whose failure is that?
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

// Two cuts make `wide` a suspect. The stream does not fit by `thin`, and is back at second 26.
double share_delivered_after(const std::string& event) {
  const scenario::Records records = Simulation(scenario::parse_scenario(fmt::format(R"(
duration_s: 70
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 200, size: 1000}}]}}
events: [{{at_s: 10, cut: [[wide, z]], for_s: 0.5}}, {{at_s: 13, cut: [[wide, z]], for_s: 0.5}}, {}]
topology:
  routers: [{{name: a}}, {{name: wide}}, {{name: thin}}, {{name: z}}]
  links:
    - {{ends: [a, wide], cost: 1, delay_ms: 2, capacity_mbps: 10}}
    - {{ends: [wide, z], cost: 1, delay_ms: 2, capacity_mbps: 10}}
    - {{ends: [a, thin], cost: 2, delay_ms: 2, capacity_mbps: 0.3}}
    - {{ends: [thin, z], cost: 2, delay_ms: 2, capacity_mbps: 0.3}})",
                                                                                    event)))
                                        .finish();
  scenario::StreamRow sum;
  for (const scenario::StreamRow& row : records.streams) {
    if (row.t >= records.run.started_at + 40) sum += row;
  }
  return static_cast<double>(sum.delivered) / static_cast<double>(sum.sent);
}

TEST(ASuspect, IsNotShunnedForLongerBecauseTheRouterBesideItPauses) {
  EXPECT_GT(share_delivered_after("{at_s: 28, pause: [z], for_s: 3}"), 0.8);
}

TEST(ASuspect, IsShunnedForLongerIfOnlyItsOwnLinkFails) {
  EXPECT_LT(share_delivered_after("{at_s: 28, cut: [[wide, z]], for_s: 3}"), 0.5);
}

}  // namespace
}  // namespace tallymesh::sim
