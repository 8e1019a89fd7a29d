// Faults of correct routers and of their wires that were once taken for something worse.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::IsSupersetOf;
using testing::Not;
using testing::StartsWith;

// Its neighbours restart twice, so it has verdicts to announce and to lift. Each is late.
TEST(ARouterWithASlowDisk, IsNotCalledLossy) {
  Sketch map;
  std::string events;
  for (int index = 0; index < 4; ++index) {
    map.line({"slow", nth("n", index), "hub"});
    for (const int at_s : {6, 26})
      events += fmt::format("{{at_s: {}, crash: [n{}], for_s: 1.5}},", at_s + 1.5 * index, index);
  }
  map.line({"slow", "hub"});
  sim::Simulation run(map.scenario(1, fmt::format(R"(
duration_s: 75
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0}}
events: [{}])",
                                                  events)));
  run.slow_down_disk("slow", 1800ms);
  const Outcome outcome(run.finish());
  EXPECT_THAT(outcome.verdicts(), Contains("unstable:slow:n0"));
  EXPECT_THAT(outcome.verdicts(), Each(StartsWith("unstable:")));
  EXPECT_TRUE(outcome.passes_every_check_but({}));
}

// c has wide links out. b's link to it overflows, and b restarts before it has had to admit that.
TEST(AnIdleRouterThatHasLostItsDisk, IsNotCongestedForItsNeighboursOverflow) {
  Sketch map;
  map.line({"a", "b"}, "cost: 10, delay_ms: 2, capacity_mbps: 100")
      .line({"b", "c"}, "cost: 10, delay_ms: 2, capacity_mbps: 1");
  map.line({"c", "z"}, "cost: 10, delay_ms: 2, capacity_mbps: 100");
  for (int phase = 0; phase < 5; ++phase) {
    const Outcome outcome(sim::Simulation(map.scenario(1, fmt::format(R"(
duration_s: 50
protocol: {{k: 2, max_compromised: 2}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: 200, size: 800, start_s: {0}}}]}}
events: [{{at_s: {1}, crash: [c], for_s: 2, disk: empty}}, {{at_s: {2}, crash: [b], for_s: 2}}])",
                                                                      7 + phase, 5 + phase, 14 + phase)))
                              .finish());
    EXPECT_THAT(outcome.verdicts(), testing::ElementsAre("congested:b")) << phase;
  }
}

// The overload ends with the crash, before b has had to admit it. So nothing is left that shows its drops.
TEST(AnOverloadedRouterThatLosesItsDisk, GetsNoSegmentExcluded) {
  Sketch map;
  map.line({"a", "b"}, "cost: 10, delay_ms: 2, capacity_mbps: 100")
      .line({"b", "z"}, "cost: 10, delay_ms: 2, capacity_mbps: 1");
  for (int phase = 0; phase < 10; ++phase) {
    const Outcome outcome(
        sim::Simulation(map.scenario(1, fmt::format(R"(
duration_s: 60
protocol: {{k: 1, max_compromised: 1}}
traffic:
  pps_per_router: 0
  streams: [{{name: acme, from: a, to: z, pps: 400, size: 800, start_s: {0}, stop_s: {1}}}]
events: [{{at_s: {1}, crash: [b], for_s: 2, disk: {2}}}])",
                                                    10 + phase, 17 + phase, phase < 5 ? "empty" : "torn")))
            .finish());
    EXPECT_THAT(outcome.verdicts(), testing::Each("congested:b")) << phase;
  }
}

// Three streams cross the hub, and their next routers each fail four times. `fault` is of router {0}.
Outcome around_a_hub(const Sketch& map, int k, const std::vector<std::string>& egresses, const std::string& fault) {
  std::string streams;
  std::string events;
  for (int index = 0; index < 3; ++index) {
    streams += fmt::format("{{name: s{0}, customer: acme, from: a{0}, to: {1}, pps: 20}},", index, egresses[index]);
    for (int time = 0; time < 4; ++time) {
      events += fmt::format("{{at_s: {}, {}, for_s: 1}},", 3 + 3 * index + 11 * time,
                            fmt::format(fmt::runtime(fault), nth("y", index)));
    }
  }
  return play(map.scenario(1, fmt::format(R"(
duration_s: 90
protocol: {{k: {}, max_compromised: 2}}
network: {{batch_ms: 10}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{}])",
                                          k, streams, events)));
}

Sketch star() {
  Sketch map;
  for (int index = 0; index < 3; ++index) map.line({nth("a", index), "hub", nth("y", index)});
  return map;
}

std::set<std::string> in_force_at_the_end(const Outcome& outcome) {
  std::set<std::string> ids;
  for (const auto& exclusion : outcome.records().statuses.at("a0").exclusions()) ids.insert(exclusion.id());
  return ids;
}

TEST(AHubWhoseNeighboursKeepCrashing, IsNotCalledUnstable) {
  const Outcome outcome = around_a_hub(star(), 1, {"y0", "y1", "y2"}, "crash: [{0}]");
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:hub")));
  EXPECT_THAT(in_force_at_the_end(outcome), IsSupersetOf({"unstable:a0:hub:y0", "unstable:a1:hub:y1"}));
}

TEST(AHubWhoseNeighboursKeepCrashing, IsNotCalledUnstableIfTheyCarryTransit) {
  Sketch map = star();
  for (int index = 0; index < 3; ++index) map.line({nth("y", index), nth("z", index)});
  const Outcome outcome = around_a_hub(map, 2, {"z0", "z1", "z2"}, "crash: [{0}]");
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:hub")));
}

// Three neighbours of the hub each have `fault` twice. The stream crosses none of their links, and has a way round.
bool does_a_bystander_leave_the_hub(const std::string& fault, double for_s) {
  Sketch map = star();
  map.line({"a0", "round", "a1"}, "cost: 12, delay_ms: 5").line({"y0", "y1", "y2", "a0"}, "cost: 1000, delay_ms: 5");
  std::string events;
  for (int index = 0; index < 3; ++index) {
    for (const int at_s : {3, 20}) {
      events += fmt::format("{{at_s: {}, {}, for_s: {}}},", at_s + 3 * index,
                            fmt::format(fmt::runtime(fault), nth("y", index)), for_s);
    }
  }
  sim::Simulation run(map.scenario(1, fmt::format(R"(
duration_s: 35
protocol: {{k: 1, max_compromised: 2}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a0, to: a1, pps: 20}}]}}
events: [{}])",
                                                  events)));
  run.run_until(28s);
  const bool has_left = run.route_of_stream("acme") != map.route({"a0", "hub", "a1"});
  const auto verdicts = Outcome(run.finish()).verdicts();
  EXPECT_THAT(verdicts, AllOf(Contains("unstable:hub:y2"), Not(Contains("unstable:hub"))));
  return has_left;
}

TEST(AHubWhoseOwnLinksKeepFailing, IsLeftAsSoonAsTheThirdIsUnstable) {
  EXPECT_TRUE(does_a_bystander_leave_the_hub("cut: [[hub, {0}]]", 1.5));
}

TEST(AHubWhoseNeighboursKeepCrashing, KeepsItsOtherTraffic) {
  EXPECT_FALSE(does_a_bystander_leave_the_hub("crash: [{0}]", 1.5));
  EXPECT_FALSE(does_a_bystander_leave_the_hub("partition: [{0}]", 1.5));
}

// From the second cut on the dead time has grown, and the links stay up.
class ShortCuts : public testing::TestWithParam<std::pair<int, double>> {};
INSTANTIATE_TEST_SUITE_P(, ShortCuts, testing::Values(std::pair(1000, 0.6), std::pair(1000, 0.35)));

TEST_P(ShortCuts, MakeALinkUnstableAndNotLossy) {
  const auto [pps, cut_s] = GetParam();
  std::string events;
  for (int cut = 0; cut < 7; ++cut)
    events += fmt::format("{{at_s: {}, partition: [p], for_s: {}}},", 3 + 6 * cut, cut_s);
  const Outcome outcome = play(Sketch()
                                   .line({"a", "p", "y"})
                                   .scenario(1, fmt::format(R"(
duration_s: 65
protocol: {{k: 1, max_compromised: 1}}
network: {{batch_ms: 1}}
traffic:
  pps_per_router: 0
  streams: [{{name: acme, customer: acme, from: a, to: y, pps: {}, size: 200, stop_s: 45}}]
events: [{}])",
                                                            pps, events)));
  EXPECT_THAT(outcome.verdicts(), Contains("unstable:a:p"));
  EXPECT_THAT(outcome.verdicts(), Each(StartsWith("unstable:")));
}

std::set<std::string> verdicts_after_short_cuts(std::string_view cut, int delay_ms, int seed = 1,
                                                std::string_view broken = {}) {
  Sketch map;
  map.line({"a", "p"}, fmt::format("cost: 10, delay_ms: {}", delay_ms)).line({"p", "q", "y"});
  std::string events;
  for (int time = 0; time < 12; ++time)
    events += fmt::format("{{at_s: {}, {}, for_s: 0.95}},", 3 + 0.13 * seed + 5.5 * time, cut);
  const Outcome outcome = play(map.scenario(seed, fmt::format(R"(
duration_s: 90
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: y, pps: 150}}]}}
events: [{}])",
                                                              events)),
                               broken);
  return outcome.verdicts();
}

TEST(ShortCutsInWhichPacketsExpire, AreOutagesAndNoLoss) {
  EXPECT_THAT(verdicts_after_short_cuts("cut: [[a, p]]", 50),
              AllOf(Contains("unstable:a:p"), Each(StartsWith("unstable:"))));
}

TEST(ShortCutsInWhichPacketsAreGivenUp, AreOutagesAndNoLoss) {
  EXPECT_THAT(verdicts_after_short_cuts("cut: [[p, q]], one_way: true", 5),
              AllOf(Contains("unstable:p:q"), Each(StartsWith("unstable:"))));
}

TEST(ShortCutsThatAreKnownJustTooLateForTheCredit, AreOutagesAndNoLoss) {
  EXPECT_THAT(verdicts_after_short_cuts("cut: [[a, p]]", 50, 2), Each(StartsWith("unstable:")));
  for (int seed = 1; seed <= 12; ++seed)
    EXPECT_THAT(verdicts_after_short_cuts("cut: [[a, p]]", 100, seed), Each(StartsWith("unstable:"))) << seed;
  const auto is_lossy = [](const std::string& verdict) { return verdict.starts_with("lossy:"); };
  std::set<std::string> verdicts;
  // Only some seeds show it, and others after any change.
  for (int seed = 1; seed <= 30 && std::ranges::none_of(verdicts, is_lossy); ++seed) {
    verdicts = verdicts_after_short_cuts("cut: [[a, p]]", 250, seed, kNoGroundlessVerdict);
  }
  known_bug("cuts-are-lossy", [&] { EXPECT_THAT(verdicts, Each(StartsWith("unstable:"))); });
}

// For 70 s the egress is away and back in turn. Its link is in the map mostly while it is gone again.
std::set<std::string> verdicts_if_it_keeps_failing(std::string_view fault, double up_s, double away_s) {
  std::string events;
  for (int time = 0; time * (up_s + away_s) < 70; ++time)
    events += fmt::format("{{at_s: {}, {}: [y], for_s: {}}},", 5 + time * (up_s + away_s), fault, away_s);
  const std::string rest = fmt::format(R"(
duration_s: 100
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: y, pps: 150}}]}}
events: [{}])",
                                       events);
  return play(Sketch().line({"a", "p", "q", "y"}).scenario(1, rest)).verdicts();
}

TEST(AnEgressThatKeepsFailing, MakesNothingLossyAlthoughNoSummaryIsAnswered) {
  for (const double up_s : {0.3, 0.5, 0.7}) {
    const auto are_failures = AllOf(Contains("unstable:q:y"), Each(StartsWith("unstable:")));
    EXPECT_THAT(verdicts_if_it_keeps_failing("partition", up_s, 2), are_failures) << up_s;
    EXPECT_THAT(verdicts_if_it_keeps_failing("pause", up_s, 1.1), are_failures) << up_s;
  }
}

// The cuts are too short to take a link down, so it is the leaves that count them, and declare.
Outcome with_leaves_cut_off_for_a_moment(const Sketch& map) {
  std::string streams;
  std::string events;
  for (int index = 0; index < 3; ++index) {
    streams += fmt::format("{{name: s{0}, from: a{0}, to: y{0}, customer: acme, pps: 2500, size: 800}},", index);
    for (int time = 0; time < 4; ++time)
      events += fmt::format("{{at_s: {}, partition: [y{}], for_s: 0.18}},", 3.2 + 2 * index + 6 * time, index);
  }
  return play(map.scenario(1, fmt::format(R"(
duration_s: 30
protocol: {{k: 1, max_compromised: 2}}
network: {{batch_ms: 1}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{}])",
                                          streams, events)));
}

TEST(AHubWhoseLeavesKeepBeingCutOffForAMoment, IsNotCalledUnstable) {
  const Outcome outcome = with_leaves_cut_off_for_a_moment(star());
  ASSERT_THAT(outcome.verdicts(), Contains("unstable:hub:y0"));
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:hub")));
}

// Their second links are cut too, but are too costly to carry anything that would show it.
TEST(AHubWhoseLeavesKeepBeingCutOffForAMoment, IsNotCalledUnstableThoughTheyHaveIdleLinks) {
  Sketch map = star();
  for (int index = 0; index < 3; ++index) map.line({nth("y", index), "spare"}, "cost: 1000, delay_ms: 5");
  map.line({"spare", "hub"});
  const Outcome outcome = with_leaves_cut_off_for_a_moment(map);
  ASSERT_THAT(outcome.verdicts(), Contains("unstable:hub:y0"));
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:hub")));
}

// These cuts fail the busy links, each time.
std::set<std::string> verdicts_if_leaves_are_twice_cut_off(double for_s) {
  Sketch map = star();
  for (int index = 0; index < 3; ++index) map.line({nth("y", index), "spare"}, "cost: 1000, delay_ms: 5");
  map.line({"spare", "hub"});
  std::string streams;
  std::string events;
  for (int index = 0; index < 3; ++index) {
    streams += fmt::format("{{name: s{0}, from: y{0}, to: a{0}, customer: acme, pps: 50}},", index);
    for (const int at_s : {5, 55})
      events += fmt::format("{{at_s: {}, partition: [y{}], for_s: {}}},", at_s + 2 * index, index, for_s);
  }
  const Outcome outcome = play(map.scenario(1, fmt::format(R"(
duration_s: 70
protocol: {{k: 1, max_compromised: 2}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{}])",
                                                           streams, events)));
  return outcome.verdicts();
}

// The traffic moves to the idle links in time to fail them too.
TEST(AHubWhoseLeavesAreTwiceCutOffForAThirdOfASecond, IsNotCalledUnstableThoughTheyHaveIdleLinks) {
  const auto verdicts = verdicts_if_leaves_are_twice_cut_off(0.35);
  ASSERT_THAT(verdicts, Contains("unstable:hub:y0"));
  EXPECT_THAT(verdicts, Not(Contains("unstable:hub")));
}

// The idle links outlast these.
TEST(AHubWhoseLeavesAreTwiceCutOffForJustOverTheDeadTime, IsNotCalledUnstableThoughTheyHaveIdleLinks) {
  const auto verdicts = verdicts_if_leaves_are_twice_cut_off(0.31);
  ASSERT_THAT(verdicts, Contains("unstable:hub:y0"));
  EXPECT_THAT(verdicts, Not(Contains("unstable:hub")));
}

}  // namespace
}  // namespace tallymesh::attack
