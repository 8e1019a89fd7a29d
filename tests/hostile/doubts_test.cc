// A router drops a victim's packets and pleads congestion, and the victim is too large for its floor.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The victim sends 0.7 Mbit/s.
Outcome beside_other_ways(int ways, double mbps, int seed, std::string_view attack = {}, std::string_view stream = {}) {
  Sketch map;
  map.line({"a", "x", "z"}, "cost: 1, delay_ms: 2, capacity_mbps: 1.6");
  for (int way = 0; way < ways; ++way)
    map.line({"a", fmt::format("w{}", way), "z"}, fmt::format("cost: 2, delay_ms: 2, capacity_mbps: {}", mbps));
  constexpr auto kScenario = R"(
duration_s: 70
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 200}}, {}]}}
events: [{{at_s: 5, attack: {{routers: [x], action: drop, rate: 0.02, customer: acme, cover: congestion}}{}}}])";
  return Outcome(sim::Simulation(map.scenario(seed, fmt::format(kScenario, stream, attack))).finish());
}

TEST(AVictimThatTakesHalfOfALink, LeavesADropperThatPleadsCongestionInSecondsThoughNoOneWayFitsIt) {
  for (int seed = 1; seed <= 3; ++seed) EXPECT_LE(harm_lasted(beside_other_ways(8, 0.33, seed)), 10) << seed;
}

constexpr auto kFillsTheDetour = "{name: other, from: w0, to: z, pps: 200, start_s: 15}";

TEST(AVictimWhoseDetourLosesPackets, ReturnsOnceCopiesPassTheQueueThatItLeft) {
  const Outcome outcome = beside_other_ways(1, 1.2, 1, ", for_s: 20", kFillsTheDetour);
  ASSERT_GT(loss_between(outcome, 20, 25), 0.01);
  EXPECT_EQ(outcome.loss_since(55), 0);
}

TEST(AVictimWhoseDetourLosesPackets, StaysAwayWhileThatQueueDropsTheCopies) {
  const Outcome outcome = beside_other_ways(1, 1.2, 1, "", kFillsTheDetour);
  ASSERT_GT(outcome.loss_since(55), 0.01);
  EXPECT_LE(harm_lasted(outcome), 10);
}

}  // namespace
}  // namespace tallymesh::attack
