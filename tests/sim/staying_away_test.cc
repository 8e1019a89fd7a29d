// What brings traffic back to a suspect, or off a way that works, on the maps of the plain attacks.
#include <gmock/gmock.h>

#include "known_bug.h"
#include "sim/fuzz.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

TEST(AVictimWhoseIngressRestarts, StaysAwayFromItsDropper) {
  scenario::Scenario run = random_scenario(43, Mode::kPlain);
  run.duration = 62s;
  const auto last_harm = [&] {
    const scenario::Records records = Simulation(run).finish();
    return records.harm.at(records.harm.size() - 1).t - records.run.started_at;
  };
  ASSERT_LT(last_harm(), 20) << "the control";
  run.events.push_back({.kind = scenario::Event::Kind::kCrash, .at = 45s, .lasts = 2s, .routers = {{RouterId{0}}}});
  const double harmed_until = last_harm();
  known_bug("restart-gives-a-victim-back", [&] { EXPECT_LT(harmed_until, 20); });
}

TEST(AVictimOfDroppersThatResetTheirLinks, StaysAwayForOverTenMinutes) {
  scenario::Scenario run = random_scenario(12, Mode::kPlain);
  run.duration = 700s;
  const std::vector<std::string> violations = try_scenario(run).violations;
  EXPECT_THAT(violations, testing::Each(testing::HasSubstr("from a way that worked")));
  known_bug("ten-minutes-give-a-victim-back", [&] { EXPECT_THAT(violations, testing::IsEmpty()); });
}

// Honest faults make suspects, and then a router is drained. The last event only asks where the stream is.
TEST(ADrainThatNoWayAvoids, MovesNoTrafficThatLosesNothing) {
  const scenario::Scenario run = scenario::parse_scenario(R"(
seed: 3
duration_s: 151
protocol: {k: 1, max_compromised: 3}
network: {batch_ms: 20, clock_skew_ms: 0}
traffic: {pps_per_router: 0, streams: [{name: v0, customer: v0, from: r0, to: r9, pps: 100, size: 200}]}
topology:
  routers: [{name: r0}, {name: r1}, {name: r2}, {name: r3}, {name: r4}, {name: r5}, {name: r6},
            {name: r7}, {name: r8}, {name: r9}, {name: x0}, {name: x1}, {name: x2}]
  links: [{ends: [r0, r1], cost: 10, delay_ms: 1}, {ends: [r1, r2], cost: 30, delay_ms: 1},
          {ends: [r2, r3], cost: 10, delay_ms: 1}, {ends: [r3, r4], cost: 10, delay_ms: 1},
          {ends: [r4, r5], cost: 100, delay_ms: 1}, {ends: [r5, r6], cost: 30, delay_ms: 1},
          {ends: [r6, r7], cost: 100, delay_ms: 1}, {ends: [r7, r8], cost: 10, delay_ms: 1},
          {ends: [r8, r9], cost: 10, delay_ms: 1}, {ends: [r6, x0], cost: 5, delay_ms: 1},
          {ends: [x0, r9], cost: 5, delay_ms: 1}, {ends: [r0, x1], cost: 5, delay_ms: 1},
          {ends: [x1, r4], cost: 5, delay_ms: 1}, {ends: [r5, x2], cost: 5, delay_ms: 1},
          {ends: [x2, r9], cost: 5, delay_ms: 1}]
events:
  - {at_s: 6, cut: [[{hop: 1, stream: v0}, {hop: 2, stream: v0}]], for_s: 1}
  - {at_s: 9, cut: [[{hop: 1, stream: v0}, {hop: 2, stream: v0}]], for_s: 1}
  - {at_s: 12, cut: [[{hop: 1, stream: v0}, {hop: 2, stream: v0}]], for_s: 1}
  - {at_s: 18, impair: {links: [[{hop: 1, stream: v0}, {hop: 2, stream: v0}]], capacity_mbps: 0.1}, for_s: 8}
  - {at_s: 30, impair: {links: [[{hop: 2, stream: v0}, {hop: 3, stream: v0}]], wire_loss: 0.1}, for_s: 6}
  - {at_s: 70, drain: [{hop: 2, stream: v0}]}
  - {at_s: 150, pause: [{hop: 1, stream: v0}], for_s: 0.1})");
  EXPECT_THAT(Simulation(run).finish().faults.back().routers, testing::ElementsAre("x1"));
}

}  // namespace
}  // namespace tallymesh::sim
