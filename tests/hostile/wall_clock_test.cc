// What a synchronised wall clock mends, and what it must not break.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The hosts' clocks are set right at second 12. All of them were also off by `common`, which the mesh keeps.
double loss_round_the_ring(Duration common) {
  scenario::Scenario scenario = open_scenario("clock-links");
  scenario.duration = 200s;
  scenario::Event all = scenario.events.front();
  all.routers = scenario.events.back().routers;
  all.step = common;
  if (common != 0s) scenario.events.insert(scenario.events.begin(), all);
  for (scenario::Event& event : scenario.events) {
    if (event.kind == scenario::Event::Kind::kClockStep) event.lasts = 10s;
  }
  return play(scenario, kDelivery).loss_since(170);  // the stream is out while they slew
}

TEST(ARingWhoseClocksErrorsAddUp, GetsItsSoundLinkBackOnceTheHostsAreSynchronised) {
  EXPECT_LT(loss_round_the_ring(0s), 0.02);
}

TEST(ARingWhoseClocksErrorsAddUp, GetsItBackThoughTheWholeMeshIsAnHourOff) { EXPECT_LT(loss_round_the_ring(1h), 0.02); }

TEST(TheOnlyRouterWithASynchronisedWallClock, StaysWithAMeshThatIsOff) {
  Sketch map;
  map.line({"a", "b", "c", "a", "right"}).line({"right", "d"}, "cost: 1, delay_ms: 200");
  map.line({"d", "e", "f", "d", "b"});
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 300
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: right, to: d, pps: 5}]}
events:
  - {at_s: 1, clock_step: {routers: [a, b, c, d, e, f], by_ms: 30000}}
  - {at_s: 1, clock_step: {routers: [right], by_ms: 30000}, for_s: 10}
  - {at_s: 2, crash: [a, b, c, d, e, f, right], for_s: 0.1})"));
  EXPECT_THAT(outcome.events("link_down"), testing::IsEmpty());
}

// Neighbours are near enough to form one partition, but for the two ends of one link.
TEST(RoutersThatBootWithClocksSpreadOverASecond, HaveAllTheirLinksUpWithinTenSeconds) {
  Sketch map;
  map.line({"a", "b", "c", "d", "e", "a"}, "cost: 1, delay_ms: 1");
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 13
network: {clock_skew_ms: 0}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: e, pps: 5}]}
events:
  - {at_s: 1, clock_step: {routers: [b], by_ms: 100}}
  - {at_s: 1, clock_step: {routers: [c], by_ms: 480}}
  - {at_s: 1, clock_step: {routers: [d], by_ms: 860}}
  - {at_s: 1, clock_step: {routers: [e], by_ms: 960}}
  - {at_s: 2, crash: [a, b, c, d, e], for_s: 1})"));
  const auto is_after_the_boot = [&](const auto& row) { return row.t > outcome.records().run.started_at + 3; };
  EXPECT_EQ(std::ranges::count_if(outcome.events("link_up"), is_after_the_boot), 10);
}

}  // namespace
}  // namespace tallymesh::attack
