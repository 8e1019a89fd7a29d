// Whom a verdict without blame names, who learns of it, and when it ends.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::Not;

scenario::Scenario regression(const std::string& name) {
  return scenario::load_scenario(TALLYMESH_SOURCE_DIR "/tests/sim/regressions/" + name + ".yaml");
}

TEST(ARouterWhoseNeighboursAreCutOffTwice, IsNotCalledUnstable) {
  const Outcome outcome = play(regression("cut-twice"));
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:h")));
  EXPECT_THAT(outcome.verdicts(), testing::IsSupersetOf({"unstable:h:p", "unstable:h:q"}));
}

// Each of p and q keeps a link, to the router that is cut off with it.
TEST(ARouterWhoseNeighboursAreCutOffTwice, IsNotCalledUnstableIfTheyHaveCompany) {
  Sketch map;
  map.line({"a", "h", "z", "b", "a"}).line({"p2", "p", "h", "q", "q2"}).line({"p", "a"}).line({"q", "z"});
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 50
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 100}]}
events:
  - {at_s: 3, partition: [p, p2], for_s: 1.5}
  - {at_s: 6, partition: [q, q2], for_s: 1.5}
  - {at_s: 23, partition: [p, p2], for_s: 1.5}
  - {at_s: 26, partition: [q, q2], for_s: 1.5})"));
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:h")));
  EXPECT_THAT(outcome.verdicts(),
              testing::IsSupersetOf({"unstable:h:p", "unstable:h:q", "unstable:a:p", "unstable:z:q"}));
}

TEST(ADropperThatBlamesItsWire, IsExcludedByTheRoutersBehindItToo) {
  const Outcome outcome = play(regression("verdict-behind-the-attacker"));
  for (const std::string router : {"a", "c", "d"}) EXPECT_LE(time_to_a_verdict_at(outcome, router), kMinute) << router;
}

TEST(ADropperThatBlamesItsWire, GetsNoVictimBackAfterItsProbation) {
  const Outcome outcome = play(regression("dropper-on-probation"));
  ASSERT_LE(outcome.time_to_exclude(), kMinute);
  EXPECT_LE(harm_lasted(outcome), kMinute);
}

// x is accused, but the stream stays on its route.
scenario::Scenario observers(const std::string& more_events) {
  return Sketch()
      .line({"a", "x", "b", "c", "w", "z"})
      .scenario(1, fmt::format(R"(
duration_s: 50
protocol: {{k: 1, max_compromised: 2, observe_only: true}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: 100}}]}}
events: [{{at_s: 3, attack: {{routers: [x], action: drop, rate: 0.2, cover: lie}}, for_s: 1}}, {}])",
                               more_events));
}

TEST(ADropperOnARouteThatObserversKeepUsing, GetsItsVerdictThoughAnotherIsAccusedThere) {
  const Outcome outcome(
      sim::Simulation(observers("{at_s: 12, attack: {routers: [w], action: drop, rate: 0.2, cover: wire}}")).finish());
  EXPECT_THAT(outcome.verdicts(), testing::AllOf(Contains(testing::StartsWith("accused:")), Contains("lossy:c:w:z")));
}

TEST(AnObserverThatBeginsToEnforce, MakesNothingLossyByWhatItRefuses) {
  sim::Simulation run(observers(""));
  run.run_until(15s);
  RouterConfig config = run.plan().config(RouterId{4});
  config.observe_only = false;
  ASSERT_EQ(run.router("w")->reconfigure(config), "");
  const Outcome outcome(run.finish());
  EXPECT_EQ(loss_between(outcome, 20, 45), 1);
  EXPECT_THAT(outcome.verdicts(), testing::Each(testing::StartsWith("accused:")));
}

}  // namespace
}  // namespace tallymesh::attack
