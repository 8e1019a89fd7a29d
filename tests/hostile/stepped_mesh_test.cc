// Faults at the moment when a whole mesh steps to its hosts' time, and long after.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

constexpr std::string_view kRing = "abcde";

// The hosts' clocks are wrong by `error` in the first event.
scenario::Scenario ring_with(const std::string& events, Duration error, int seed = 1) {
  Sketch map;
  map.line({"a", "b", "c", "d"}, "cost: 1, delay_ms: 20").line({"a", "e", "d"}, "cost: 9, delay_ms: 20");
  scenario::Scenario scenario = map.scenario(seed, fmt::format(R"(
duration_s: 130
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: d, pps: 100}}]}}
events: [{{at_s: 10, clock_step: {{routers: [a, b, c, d, e], by_ms: 1}}, for_s: 5}},
         {{at_s: 10, crash: [a, b, c, d, e], for_s: 1, reboot: true}}, {}])",
                                                               events));
  std::ranges::find(scenario.events, scenario::Event::Kind::kClockStep, &scenario::Event::kind)->step = error;
  return scenario;
}

pb::Status status_at(sim::Simulation& run, char router) {
  return run.router(std::string(1, router))->status(Router::Detail::kBrief);
}

double true_start_of(sim::Simulation& run) {
  run.run_until(1s);
  return status_at(run, 'a').mesh_time() - 1;
}

void expect_recovery(const scenario::Scenario& scenario, bool may_close_links = false) {
  sim::Simulation run(scenario);
  const double start = true_start_of(run);
  run.run_until(125s);
  for (const char router : kRing) {
    EXPECT_NEAR(status_at(run, router).mesh_time(), start + 125, 1) << router;
    EXPECT_NEAR(status_at(run, router).sealed_epoch(), start + 125 - seconds(scenario::kTimeToSeal), 6) << router;
  }
  const Outcome outcome(run.finish());
  EXPECT_EQ(outcome.loss_since(110), 0);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
  if (may_close_links) return;
  EXPECT_TRUE(outcome.passes_every_check_but({}));
}

double moment_of_the_step(Duration error) {
  sim::Simulation run(ring_with("", error));
  const double start = true_start_of(run);
  Duration now = 15s;
  for (; now < 60s; now += 50ms) {
    run.run_until(now);
    if (std::abs(status_at(run, 'a').mesh_time() - start - seconds(now)) < 1) break;
  }
  return seconds(now);
}

class AFaultAtTheStep : public testing::TestWithParam<std::tuple<int, std::string>> {};

TEST_P(AFaultAtTheStep, CostsOnlyTime) {
  const auto [error_s, fault] = GetParam();
  const double step = moment_of_the_step(error_s * 1s);
  for (const double after : {-5.0, -4.0, -2.0, -1.1, -0.3, -0.05, 0.05, 1.0}) {
    SCOPED_TRACE(after);
    expect_recovery(ring_with(fmt::format("{{at_s: {}, {}}}", step + after, fault), error_s * 1s));
  }
}

INSTANTIATE_TEST_SUITE_P(OfEachKind, AFaultAtTheStep,
                         testing::Combine(testing::Values(-3600, 9),
                                          testing::Values("partition: [b, c], for_s: 6", "crash: [b], for_s: 1",
                                                          "crash: [a, b, c], for_s: 1",
                                                          "crash: [b], for_s: 1, disk: empty",
                                                          "attack: {routers: [b], action: drop, rate: 0.3}")));

// Nothing puts packet time right, so it runs on from wherever the clocks once were.
TEST(AMeshThatOnceBootedNearTheEndOfTime, TakesBackARouterThatRestarts) {
  sim::Simulation probe(ring_with("", 1s));
  const Duration left = limits::kLatestMeshTime - MeshTime(static_cast<int64_t>(true_start_of(probe)) * 1s);
  expect_recovery(ring_with("{at_s: 95, crash: [a], for_s: 1}", left - 80s), true);
}

}  // namespace
}  // namespace tallymesh::attack
