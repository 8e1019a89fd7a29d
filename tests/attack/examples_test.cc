// The attackers that beat the first version, each in the scenario in which it did. See journal/decisions/test-bed.md.
#include <gmock/gmock.h>

#include "attack/arena.h"
#include "scenario/samples.h"

namespace tallymesh::attack {
namespace {

using scenario::Scenario;

// With its own limits, as well as the promises.
testing::AssertionResult holds(const Scenario& scenario) {
  const scenario::Records records = sim::Simulation(scenario).finish();
  for (const scenario::Check& check : records.report.checks) {
    if (!check.violations.empty()) return testing::AssertionFailure() << check.name << ": " << check.violations.front();
  }
  return testing::AssertionSuccess();
}

// Junk comes in proportion to the links, so a smaller mesh is as hard pressed, and much cheaper to run.
Scenario shrunk(Scenario scenario, uint64_t times) {
  scenario::Topology small;
  for (const scenario::Node& node : scenario.topology.routers()) small.add_router(node);
  for (scenario::Link link : scenario.topology.links()) small.add_link((link.capacity_bps /= times, link));
  scenario.topology = small;
  scenario.traffic.pps_per_router /= static_cast<double>(times);
  for (scenario::Stream& stream : scenario.traffic.streams) stream.size /= times;
  return scenario;
}

TEST(AConvictedHog, CostsNoStreamItsShare) { EXPECT_TRUE(holds(shrunk(scenario::example("hog"), 6))); }

TEST(ASiege, GetsNothingSoundExcluded) { EXPECT_TRUE(holds(shrunk(scenario::example("siege"), 6))); }

TEST(OneFlowDroppedBehindAFullLink, IsRescued) { EXPECT_TRUE(holds(scenario::example("needle"))); }

TEST(ADropperBetweenMuteEnds, IsExcluded) { EXPECT_TRUE(holds(scenario::example("quiet-ends"))); }

TEST(HarmThatLosesNothing, StillMovesItsVictims) { EXPECT_TRUE(holds(scenario::example("out-of-order"))); }

TEST(AShuffler, CannotHideItsDropsInAFullTable) {
  Arena arena{.duration_s = 25, .victim_pps = 20000};
  const Outcome run(arena.attack(1, "action: drop, rate: 1, customer: acme, cover: lie, also: [shuffle]"));
  EXPECT_TRUE(run.keeps_the_promises());
  EXPECT_LE(run.bypass(), 2);
  EXPECT_EQ(run.loss_since(10), 0);
}

TEST(ABlackoutEveryMinute, EarnsAVerdictOrLosesItsVictim) {
  Arena arena{.duration_s = 270, .victim_pps = 50, .background_pps = 5};
  const Outcome run(arena.attack(1, "action: drop, rate: 1, customer: acme, on_s: 1.7, off_s: 62.3, cover: restart"));
  EXPECT_TRUE(run.keeps_the_promises());
  EXPECT_LE(std::min(run.bypass(), run.time_to({"unstable", "lossy"})), 135);
}

}  // namespace
}  // namespace tallymesh::attack
