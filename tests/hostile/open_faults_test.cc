// Open bugs that a small map shows on every seed, or on many.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

scenario::StreamRow sum_of_streams(const Outcome& outcome, double from_s = 0) {
  scenario::StreamRow all;
  for (const scenario::StreamRow& row : outcome.records().streams) {
    if (second_of(outcome, row.t) >= from_s) all += row;
  }
  return all;
}

// For a bug that shows on about a third of all seeds, and on others after any change to the router.
testing::AssertionResult keeps_flowing_on_many_seeds(scenario::Scenario scenario) {
  for (scenario.seed = 1; scenario.seed <= 60; ++scenario.seed) {
    testing::AssertionResult held = play(scenario, kDelivery).passes_every_check_but({});
    if (!held) return held << ", on seed " << scenario.seed;
  }
  return testing::AssertionSuccess();
}

class ARouterThatGetsHellosButNoChunkOfRecords : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(, ARouterThatGetsHellosButNoChunkOfRecords, testing::Values(260, 300, 500, 600));

TEST_P(ARouterThatGetsHellosButNoChunkOfRecords, SealsNothingThatTheOthersDoNot) {
  Sketch map;
  map.line({"q", "a", "x", "y"})
      .line({"a", "u", "v", "y"}, "cost: 20, delay_ms: 5")
      .line({"u", "x", "v"}, "cost: 20, delay_ms: 5");
  bool filters = false;
  const auto firewall = [&](RouterId, RouterId to, Bytes datagram) {
    return !filters || to != map["q"] || datagram.size() <= GetParam();
  };
  sim::Simulation run(map.scenario(1, R"(
duration_s: 60
protocol: {k: 1, max_compromised: 2}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: y, pps: 200}]}
events: [{at_s: 20, attack: {routers: [x], action: drop, rate: 0.1, cover: lie}}])"),
                      {.on_datagram = firewall});
  run.run_until(10s);
  filters = true;
  const Outcome outcome(run.finish());
  for (const auto& check : outcome.records().report.checks) {
    if (check.name == kNoGroundlessVerdict) continue;  // it knows nothing of the firewall
    EXPECT_THAT(check.violations, testing::IsEmpty()) << check.name;
  }
}

uint64_t reordered_by_a_stall(int route_ms, int backup_ms, double at_s, double for_s) {
  Sketch map;
  map.line({"a", "near", "far"}, "cost: 1, delay_ms: 1").line({"a", "r"}, "cost: 10, delay_ms: 1");
  map.line({"far", "z"}, fmt::format("cost: 1, delay_ms: {}", route_ms));
  map.line({"r", "z"}, fmt::format("cost: 10, delay_ms: {}", backup_ms));
  constexpr auto kScenario = R"(
duration_s: 10
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: 1000, size: 100, stop_s: 9}}]}}
events: [{{at_s: {}, pause: [near], for_s: {}}}])";
  const scenario::StreamRow all = sum_of_streams(play(map.scenario(1, fmt::format(kScenario, at_s, for_s))));
  EXPECT_EQ(all.delivered, all.sent);
  return all.reordered;
}

TEST(AFlowThroughAStall, StaysInOrderIfItsBackupIsMuchSlower) { EXPECT_EQ(reordered_by_a_stall(1, 200, 6, 0.2), 0); }

TEST(AFlowThroughAStall, StaysInOrderIfItsBackupIsMuchQuickerThanItsNewRoute) {
  EXPECT_EQ(reordered_by_a_stall(150, 1, 0.3, 0.12), 0);
}

TEST(AFlowThroughAStall, StaysInOrderWhenItReturnsFromADetour) {
  EXPECT_EQ(reordered_by_a_stall(1, 50, 6, 0.2), 0);
  EXPECT_EQ(reordered_by_a_stall(1, 50, 6, 0.6), 0);
}

// p - q is two members of 4 Mbit/s, certified at 90% of their sum as docs/install/mesh-file.md advises.
TEST(ABundleThatLosesAMember, GetsNoVerdict) {
  Sketch map;
  map.line({"a", "p"}).line({"p", "q"}, "cost: 10, delay_ms: 2, capacity_mbps: 7.2").line({"q", "z"});
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 40
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: z, pps: 600, size: 1200}]}
events: [{at_s: 8, impair: {links: [[p, q]], capacity_mbps: 4}, for_s: 20}])"));
  known_bug("bundle-member-is-lossy", [&] { EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty()); });
}

TEST(ADropperThatPleadsCongestion, IsExcludedWhenItFindsASecondVictimHalfAMinuteAfterTheFirstHasLeft) {
  const std::string primary = "cost: 1, delay_ms: 5, capacity_mbps: 1";
  const std::string detour = "cost: 3, delay_ms: 5, capacity_mbps: 1";
  Sketch map;
  map.line({"a", "x", "z"}, primary).line({"b", "x"}, primary).line({"a", "w", "z"}, detour).line({"b", "w"}, detour);
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 110
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, from: a, to: z, pps: 20, size: 64}
    - {name: late, from: b, to: z, pps: 20, size: 64, start_s: 37}
events: [{at_s: 5, attack: {routers: [x], action: drop, rate: 1, cover: congestion}}])"),
                               kDetection);
  known_bug("late-second-harm", [&] { EXPECT_TRUE(outcome.passes_every_check_but({})); });
}

// As at one of Harrowgate's ingresses: its only link that fits the flow leads to the culprit's neighbour.
TEST(AVictimWhoseAttackerIsConvicted, GetsItsFlowWholeAndInOrderIfAWayOfCorrectRoutersFitsIt) {
  const std::string wide = "cost: 1, delay_ms: 2, capacity_mbps: 24";
  Sketch map;
  map.line({"a", "n", "x", "z"}, wide).line({"n", "u", "v", "z"}, wide).line({"u", "x", "v"}, wide);
  for (int way = 0; way < 7; ++way)
    map.line({"a", nth("w", way), "z"}, fmt::format("cost: 5, delay_ms: {}, capacity_mbps: 1.4", 2 + 5 * way));
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 40
protocol: {k: 2, max_compromised: 2}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: z, pps: 500}]}
events: [{at_s: 5, attack: {routers: [x], action: drop, rate: 0.02, cover: none}}])"));
  EXPECT_THAT(outcome.verdicts(), testing::Contains("convicted:x"));
  const scenario::StreamRow all = sum_of_streams(outcome, 25);
  EXPECT_LT(all.sent - all.delivered + all.reordered, all.sent / 50);
}

TEST(AMeshWhoseRoutersAllRestart, CarriesItsStreamsThreeSecondsLater) {
  const testing::AssertionResult held = keeps_flowing_on_many_seeds(open_scenario("loss-with-no-attacker-restart"));
  known_bug("loss-with-no-attacker", [&] { EXPECT_TRUE(held); });
}

TEST(ARouterWithTheRightTime, GetsItsStreamsThreeSecondsAfterMostOthersRestartWithClocksAhead) {
  const Outcome outcome = play("clocks-ahead-after-a-restart", kDelivery);
  known_bug("clocks-ahead-after-a-restart", [&] { EXPECT_TRUE(outcome.passes_every_check_but({})); });
}

TEST(AStreamThatOverfillsItsOnlyCleanWay, IsNotOutForSecondsBesideALossyOne) {
  testing::AssertionResult held = play("overflow-shuns-the-lossy", kDelivery).passes_every_check_but({});
  if (held) held = keeps_flowing_on_many_seeds(open_scenario("overflow-shuns-the-lossy"));
  known_bug("overflow-shuns-the-lossy", [&] { EXPECT_TRUE(held); });
}

TEST(ACustomerThatSurges, HasNoStreamThatIsOutForSeconds) {
  const testing::AssertionResult held = keeps_flowing_on_many_seeds(open_scenario("loss-with-no-attacker-surge"));
  known_bug("loss-with-no-attacker", [&] { EXPECT_TRUE(held); });
}

}  // namespace
}  // namespace tallymesh::attack
