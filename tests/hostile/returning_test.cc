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

TEST(AVictimWhoseIngressRestarts, DoesNotGoBackToItsAttackerAfterTheProbation) {
  scenario::Scenario scenario = open_scenario("readmitted-dropper");
  scenario.events.push_back(
      {.kind = scenario::Event::Kind::kCrash, .at = 100s, .lasts = 2s, .routers = {{*scenario.topology.find("a")}}});
  EXPECT_LE(harm_lasted(play(scenario)), kMinute);
}

}  // namespace
}  // namespace tallymesh::attack
