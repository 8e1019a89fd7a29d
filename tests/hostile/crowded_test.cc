// What a mesh floods and stores when many routers have something to say. The simulator has no CPU to run short of, so
// these count the cause of a collapse that bench/crowded shows: ten records a second brought down 640 processes.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

size_t most_within(const std::vector<double>& times, double span_s) {
  size_t most = 0;
  for (auto at = times.begin(); at != times.end(); ++at) {
    most = std::max<size_t>(most, at + 1 - std::ranges::upper_bound(times, *at - span_s));
  }
  return most;
}

// All that one write holds is logged at one instant.
std::vector<double> writes_of(const Outcome& outcome, const std::string& router) {
  std::set<double> times;
  for (const auto& [t, event] : outcome.records().events.at(router)) {
    if (event.event() == "stored") times.insert(t);
  }
  return {times.begin(), times.end()};
}

// r16 only listens, on its two links.
TEST(AMeshWhoseRoutersAllOverflowAtOnce, StoresAndFloodsAtMostTwiceASecondAndAllKnowOfEachInTime) {
  RogueRun run({RouterId{16}}, scenario::load_scenario(TALLYMESH_SOURCE_DIR "/tests/hostile/all-overflow.yaml"));
  run.on_summary = [](pb::Summary&) {};
  std::vector<double> flooded;
  double now = 0;
  run.on_poll = [&](Scene& scene) { now = seconds(scene.router.mesh_time().time_since_epoch()); };
  run.on_control_in = [&](const pb::Control& message) {
    if (message.has_record() || message.has_admissions()) flooded.push_back(now);
    return true;
  };
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.passes_every_check_but({}));
  ASSERT_GT(outcome.records().report.figures.at("queue_loss"), 0.1);
  EXPECT_LE(most_within(flooded, 5), 2 * 2 * 5);
  EXPECT_LE(most_within(writes_of(outcome, "r0"), 5), 2 * 5);

  std::map<std::string, std::vector<double>> heard;
  for (const auto& [t, event] : outcome.events("excluded")) heard[event.id()].push_back(t);
  EXPECT_EQ(heard.size(), 32);
  for (const auto& [id, times] : heard) {
    EXPECT_GE(times.size(), 31) << id;
    EXPECT_LE(std::ranges::max(times) - std::ranges::min(times), 20) << id;
  }
}

}  // namespace
}  // namespace tallymesh::attack
