// Planned work earns no penalty, and a drain excuses no loss.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The stream's way is a - b - x - c - z.
scenario::Scenario past_x(bool has_way_round, int duration_s, const std::string& events) {
  Sketch map;
  map.line({"a", "b", "x", "c", "z"});
  if (has_way_round) map.line({"b", "y", "c"}, "cost: 50, delay_ms: 5");
  return map.scenario(1, fmt::format(R"(
duration_s: {}
protocol: {{k: 1, max_compromised: 1}}
network: {{batch_ms: 10}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: 100}}]}}
events: [{}])",
                                     duration_s, events));
}

std::string three_restarts(double notice_s) {
  std::string events;
  for (const int second : {10, 30, 50}) {
    events += fmt::format("{{at_s: {}, drain: [x], for_s: {}}}, {{at_s: {}, crash: [x], for_s: 1}},", second - notice_s,
                          notice_s + 0.5, second);
  }
  return events;
}

TEST(ARouterThatIsDrainedFirst, RestartsAgainAndAgainWithNoVerdictAndNoLoss) {
  const Outcome outcome = play(past_x(true, 90, three_restarts(3)));
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
  EXPECT_EQ(outcome.loss_since(0), 0);
}

TEST(ARouterThatIsDrainedFirst, GetsNoVerdictThoughEachRestartIsOverBetweenTwoTicks) {
  std::string events;
  for (int restart = 1; restart <= 20; ++restart) {
    const double at_s = 30.025 * restart;  // at every phase of the tick
    events += fmt::format("{{at_s: {:.3f}, drain: [x], for_s: 6.005}}, {{at_s: {:.3f}, crash: [x], for_s: 0.01}},",
                          at_s - 6, at_s);
  }
  scenario::Scenario scenario = past_x(true, 610, events);
  scenario.network.batch = 2ms;
  EXPECT_THAT(play(scenario).verdicts(), testing::IsEmpty());
}

// By x, by y or by w. The stream is twice what y's links carry.
scenario::Scenario drained_beside_a_thin_way(int cost_of_the_wide_one) {
  Sketch map;
  map.line({"a", "x", "z"}, "cost: 10, delay_ms: 5, capacity_mbps: 10");
  map.line({"a", "y", "z"}, "cost: 20, delay_ms: 5, capacity_mbps: 1");
  map.line({"a", "w", "z"}, fmt::format("cost: {}, delay_ms: 5, capacity_mbps: 10", cost_of_the_wide_one));
  return map.scenario(1, R"(
duration_s: 30
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: z, pps: 250, size: 1000}]}
events: [{at_s: 10, drain: [x], for_s: 8}, {at_s: 13, crash: [x], for_s: 2}])");
}

TEST(ADrain, MovesTrafficOntoAWideWayIfThatCostsAtMostTwiceAsMuch) {
  EXPECT_EQ(play(drained_beside_a_thin_way(40)).loss_since(0), 0);
  EXPECT_GT(play(drained_beside_a_thin_way(41)).loss_since(0), 0);
}

TEST(ADrainAtTheLastMoment, ExcusesNoFailure) {
  EXPECT_THAT(play(past_x(true, 60, three_restarts(0.25))).verdicts(), testing::Contains("unstable:b:x"));
}

TEST(ADrainThatHasEnded, ExcusesNoFailure) {
  const Outcome outcome = play(past_x(true, 45, R"(
      {at_s: 5, drain: [x], for_s: 4.5}, {at_s: 10, crash: [x], for_s: 1},
      {at_s: 25, drain: [x], for_s: 4.5}, {at_s: 30, crash: [x], for_s: 1})"));
  EXPECT_THAT(outcome.verdicts(), testing::Contains("unstable:b:x"));
}

TEST(ADrainedRouter, StillHoldsItsNeighboursFailuresAgainstThem) {
  const Outcome outcome = play(
      past_x(true, 45, "{at_s: 1, drain: [b, c]}, {at_s: 10, crash: [x], for_s: 1}, {at_s: 30, crash: [x], for_s: 1}"));
  EXPECT_THAT(outcome.verdicts(), testing::Contains("unstable:b:x"));
}

// It is the only way, so it keeps its victims.
class AnAttackerThatPleadsADrain : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(WhateverItsCover, AnAttackerThatPleadsADrain,
                         testing::Values("rate: 0.02, cover: lie", "rate: 0.02, cover: wire",
                                         "rate: 0.02, cover: silence", "rate: 0.02, cover: restart",
                                         "rate: 1, cover: restart, on_s: 1, off_s: 10"));

TEST_P(AnAttackerThatPleadsADrain, GetsItsVerdictAsSoonAsOneThatDoesNot) {
  const auto time_to_verdict = [](const std::string& overflow_report) {
    const std::string attack = "{at_s: 8, attack: {routers: [x], action: drop, " + GetParam() + "}}";
    return time_to_a_verdict_at(play(past_x(false, 80, overflow_report + attack)), "a");
  };
  EXPECT_LE(time_to_verdict("{at_s: 1, drain: [x]},"), std::min(time_to_verdict("") + 1, kMinute));
}

TEST(ADrainedRouterOrLinkThatIsStillInUse, FailsAtTheUsualPrice) {
  for (const bool is_link : {false, true}) {
    sim::Simulation run(past_x(false, 40, "{at_s: 10, cut: [[x, c]], for_s: 3}, {at_s: 30, cut: [[x, c]], for_s: 3}"));
    run.run_until(1s);
    is_link ? void(run.router("x")->set_link_drained("c", true)) : run.router("x")->set_drained(true);
    run.run_until(39s);
    EXPECT_FALSE(run.router("z")->declarations_of("c").empty()) << "c only receives packets by it";
  }
}

TEST(AnEgressThatIsDrainedFirst, IsUpgradedAndRolledBackWithNoVerdict) {
  const Outcome outcome = play(past_x(true, 70, R"(
      {at_s: 7, drain: [z], for_s: 3.5}, {at_s: 10, crash: [z], for_s: 1},
      {at_s: 27, drain: [z], for_s: 3.5}, {at_s: 30, crash: [z], for_s: 1})"));
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
}

TEST(AnEgressThatIsDrainedFirst, RestartsAgainAndAgainWithNoVerdict) {
  std::string events;
  for (int at_s = 10; at_s < 120; at_s += 20)
    events += fmt::format("{{at_s: {}, drain: [z], for_s: 3.5}}, {{at_s: {}, crash: [z], for_s: 1}},", at_s - 3, at_s);
  EXPECT_THAT(play(past_x(true, 130, events)).verdicts(), testing::IsEmpty());
}

TEST(AnEgressThatIsDrainedButDoesNotRestart, GivesItsLinkNoOutageForFree) {
  std::string events = "{at_s: 1, drain: [z]},";
  for (int at_s = 10; at_s < 120; at_s += 20) events += fmt::format("{{at_s: {}, cut: [[c, z]], for_s: 1}},", at_s);
  EXPECT_THAT(play(past_x(true, 160, events)).verdicts(), testing::Contains("unstable:x:c:z"));
}

TEST(ADrainedLink, IsLeftAloneThroughCutsAndARestartUntilThatIsUndone) {
  sim::Simulation run(past_x(true, 60, R"(
      {at_s: 6, cut: [[x, c]], for_s: 3}, {at_s: 20, cut: [[x, c]], for_s: 3}, {at_s: 34, cut: [[x, c]], for_s: 3},
      {at_s: 42, crash: [x], for_s: 1})"));
  const Route primary = run.route_of_stream("acme");
  run.run_until(2s);
  EXPECT_THAT(run.router("x")->set_link_drained("z", true), testing::HasSubstr("no link"));
  ASSERT_EQ(run.router("x")->set_link_drained("c", true), "");
  for (const Duration time : {3s, 55s}) {
    run.run_until(time);
    EXPECT_NE(run.route_of_stream("acme"), primary);
  }
  ASSERT_EQ(run.router("x")->set_link_drained("c", false), "");
  run.run_until(56s);
  EXPECT_EQ(run.route_of_stream("acme"), primary);
  const Outcome outcome(run.finish());
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
  EXPECT_EQ(outcome.loss_since(0), 0);
}

}  // namespace
}  // namespace tallymesh::attack
