// Traffic leaves an attacker, and does not go back to it while a clean way delivers.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

scenario::Scenario load(const std::string& file) {
  return scenario::load_scenario(TALLYMESH_SOURCE_DIR "/tests/sim/" + file + ".yaml");
}

TEST(ABystander, LeavesADropperThatIsOnlyCongested) {
  const Outcome outcome = play(load("regressions/bystander"));
  ASSERT_THAT(outcome.verdicts(), testing::Each(testing::StartsWith("congested")));
  for (const scenario::TransitRow& row : outcome.records().transit) {
    if (second_of(outcome, row.t) > first_harm(outcome) + kMinute) {
      ASSERT_EQ(row.segment.front(), RouterId{0});
    }
  }
}

// Delay gives no verdict, so only the ingress knows of it.
TEST(AVictimWhoseIngressRestarts, DoesNotGoBackToItsAttacker) {
  Sketch map;
  map.line({"a", "x", "z"}, "cost: 1, delay_ms: 2").line({"a", "b", "z"}, "cost: 2, delay_ms: 2");
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 50
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 100}]}
events:
  - {at_s: 6, attack: {routers: [x], action: delay, delay_ms: 400, rate: 1, cover: none}}
  - {at_s: 25, crash: [a], for_s: 2})"));
  EXPECT_LT(first_harm(outcome) + harm_lasted(outcome), 25);
}

TEST(AVictimWhoseIngressRestarts, DoesNotGoBackToItsAttackerWhateverTheClockAtBoot) {
  for (const int error_s : {570, 3600, -3600}) {
    Sketch map;
    map.line({"a", "x", "z"}, "cost: 1, delay_ms: 2").line({"a", "b", "z"}, "cost: 2, delay_ms: 2");
    const Outcome outcome = play(map.scenario(1, fmt::format(R"(
duration_s: 150
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 100}}]}}
events:
  - {{at_s: 6, attack: {{routers: [x], action: delay, delay_ms: 400, rate: 1, cover: none}}}}
  - {{at_s: 25, clock_step: {{routers: [a], by_ms: {}000}}, for_s: 8}}
  - {{at_s: 25, crash: [a], for_s: 2}})",
                                                             error_s)));
    EXPECT_LT(first_harm(outcome) + harm_lasted(outcome), 25) << error_s;
  }
}

TEST(AVictimWhoseIngressRestarts, DoesNotGoBackToItsAttackerAfterTheProbation) {
  scenario::Scenario scenario = open_scenario("readmitted-dropper");
  scenario.events.push_back(
      {.kind = scenario::Event::Kind::kCrash, .at = 100s, .lasts = 2s, .routers = {{*scenario.topology.find("a")}}});
  EXPECT_LE(harm_lasted(play(scenario)), kMinute);
}

// 2% of so few packets leaves much to chance.
double longest_harm(scenario::Scenario scenario) {
  scenario.duration = 170s;
  double lasted_s = 0;
  for (int run = 0; run < 4; ++run, ++scenario.seed) lasted_s = std::max(lasted_s, harm_lasted(play(scenario)));
  return lasted_s;
}

TEST(AThinVictim, StaysAwayThoughAnotherCustomerSendsMoreToItsEgress) {
  scenario::Scenario scenario = open_scenario("thin-victim-comes-home");
  auto other = scenario.traffic.streams.at(0);
  other.name = other.customer = "other";
  other.pps = 120;
  scenario.traffic.streams.push_back(other);
  const double lasted_s = longest_harm(scenario);
  EXPECT_LE(lasted_s, kMinute);
}

TEST(AThinVictim, StaysAwayAfterItsIngressRestarts) {
  scenario::Scenario scenario = open_scenario("thin-victim-comes-home");
  scenario.events.push_back(
      {.kind = scenario::Event::Kind::kCrash, .at = 90s, .lasts = 2s, .routers = {{*scenario.topology.find("a")}}});
  const double lasted_s = longest_harm(scenario);
  known_bug("thin-victim-comes-home", [&] { EXPECT_LE(lasted_s, kMinute); });
}

// The thinner one leaves x in doubt, and the other makes it a suspect.
TEST(AVictimWhoseAttackerHasNoVerdict, DoesNotGoBackAfterTenMinutes) {
  for (const double pps : {5, 150}) {
    scenario::Scenario scenario = open_scenario("thin-victim-comes-home");
    scenario.duration = 900s;
    scenario.traffic.pps_per_router = 0;
    scenario.traffic.streams.at(0).pps = pps;
    EXPECT_LE(harm_lasted(play(scenario)), kMinute) << pps;
  }
}

TEST(AVictimWhoseCleanWayCarriesUnderATenthOfIt, DoesNotGoBackToWhatIsExcluded) {
  Sketch map;
  map.line({"a", "x", "c"}, "cost: 1, delay_ms: 2, capacity_mbps: 10");
  map.line({"a", "b", "c"}, "cost: 2, delay_ms: 2, capacity_mbps: 0.2");
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 100
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: c, pps: 300, size: 1000}]}
events: [{at_s: 5, attack: {routers: [x], action: drop, rate: 0.02, customer: acme, cover: congestion}}])"));
  ASSERT_LE(outcome.time_to_exclude(), kMinute);
  EXPECT_LE(harm_lasted(outcome), kMinute);
}

// The surge fills another link of x. The wire from b to q carries half of acme, and nobody has certified that.
TEST(ABystander, LosesNothingOnASpareWayOfUnknownCapacity) {
  Sketch map;
  map.line({"p", "x", "q"}, "cost: 1, delay_ms: 2, capacity_mbps: 20");
  map.line({"a", "x"}, "cost: 1, delay_ms: 2, capacity_mbps: 20");
  map.line({"x", "f"}, "cost: 1, delay_ms: 2, capacity_mbps: 2");
  map.line({"p", "b", "q"}, "cost: 5, delay_ms: 2");
  const Outcome outcome(sim::Simulation(map.scenario(1, R"(
duration_s: 50
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: p, to: q, pps: 500, size: 1000}
    - {name: surge, customer: surge, from: a, to: f, pps: 500, size: 1000, start_s: 5, stop_s: 13}
events: [{at_s: 1, impair: {links: [[b, q]], capacity_mbps: 2}, for_s: 48}])"))
                            .finish());
  ASSERT_THAT(outcome.verdicts(), testing::Contains("congested:x"));
  known_bug("shunned-onto-a-thin-wire", [&] { EXPECT_LT(loss_between(outcome, 0, 50), 0.001); });
}

}  // namespace
}  // namespace tallymesh::attack
