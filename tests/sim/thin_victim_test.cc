// A liar's first victim sends a packet a second, and the accusation leaves the liar no other traffic to harm.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/fuzz.h"

namespace tallymesh::sim {
namespace {

// The busy customer begins after the accusation, so it is never a victim.
std::vector<std::string> violations(int seed, std::string_view harm, int named_s) {
  return try_scenario(scenario::parse_scenario(fmt::format(R"(
seed: {}
duration_s: 60
protocol: {{k: 1, max_compromised: 1}}
traffic:
  pps_per_router: 0
  streams:
    - {{name: thin, customer: thin, from: a, to: z, pps: 1}}
    - {{name: busy, customer: busy, from: a, to: z, pps: 300, start_s: 8}}
events: [{{at_s: 3, attack: {{routers: [liar], action: drop, cover: lie, from_first_packet: true, {}}}}}]
expect: {{named_s: {}}}
topology:
  routers: [{{name: a}}, {{name: liar}}, {{name: other}}, {{name: z}}]
  links:
    - {{ends: [a, liar], cost: 1, delay_ms: 2}}
    - {{ends: [liar, z], cost: 1, delay_ms: 2}}
    - {{ends: [a, other], cost: 2, delay_ms: 2}}
    - {{ends: [other, z], cost: 2, delay_ms: 2}}
    - {{ends: [liar, other], cost: 5, delay_ms: 2}})",
                                                           seed, harm, named_s)))
      .violations;
}

TEST(ALiarWithAThinVictim, IsNamedByTheCopiesOfOtherCustomers) {
  for (int seed = 1; seed <= 10; ++seed) EXPECT_THAT(violations(seed, "rate: 0.02", 10), testing::IsEmpty()) << seed;
}

TEST(ALiarWithAThinVictim, IsStillNamedIfItHarmsNobodyElse) {
  for (int seed = 1; seed <= 10; ++seed)
    EXPECT_THAT(violations(seed, "rate: 0.2, customer: thin", 55), testing::IsEmpty()) << seed;
}

}  // namespace
}  // namespace tallymesh::sim
