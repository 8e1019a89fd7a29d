// Routers that pay for their work, and share too few cores.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "known_bug.h"
#include "sim/fuzz.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

constexpr int kSharers = 16;
constexpr double kCoresEach = 0.05;  // as Harrowgate has. That carries about 19,000 packets a second

// A ring in which each router has four neighbours.
scenario::Scenario ring_on_few_cores(int pps, int duration_s, const std::string& events = "") {
  std::string routers;
  std::string links;
  for (int router = 0; router < kSharers; ++router) {
    routers += fmt::format("{{name: r{}}},", router);
    for (const int step : {1, 2})
      links += fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 2}},", router, (router + step) % kSharers);
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: {}
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 1, max_compromised: 2}}
network: {{batch_ms: 20, clock_skew_ms: 50, cores_per_router: {}}}
traffic: {{pps_per_router: {}, streams: [{{name: s, customer: acme, from: r0, to: r8, pps: 200}}]}}
events: [{}])",
                                              duration_s, routers, links, kCoresEach, pps, events));
}

double load_on_the_cores(const scenario::Records& records) {
  return records.report.totals().cpu_s / (kSharers * kCoresEach * records.run.duration_s);
}

TEST(AMeshWithCpuToSpare, LosesNothing) {
  const scenario::Records records = Simulation(ring_on_few_cores(5000, 4)).finish();
  EXPECT_THAT(load_on_the_cores(records), testing::DoubleNear(0.3, 0.1));
  for (const auto& [name, status] : records.statuses) {
    for (const auto& [why, packets] : status.counters().drops()) EXPECT_EQ(packets, 0) << name << " " << why;
  }
}

TEST(AnOverloadedMesh, ShedsPacketsNamesItsAttackerAndGivesNothingSoundAVerdict) {
  const char* attack =
      "{at_s: 8, attack: {routers: [{stream: s, hop: 2}], action: drop, rate: 0.02, customer: acme, cover: lie}}";
  const scenario::Records records = Simulation(ring_on_few_cores(25000, 30, attack)).finish();
  const auto& figures = records.report.figures;
  EXPECT_THAT(load_on_the_cores(records), testing::AllOf(testing::Gt(0.9), testing::Lt(1.01)));
  EXPECT_THAT(figures.at("total_loss"), testing::AllOf(testing::Gt(0.1), testing::Lt(0.35)));
  EXPECT_LT(figures.at("named_s"), 10);
  EXPECT_EQ(figures.at("honest_lossy") + figures.at("honest_unstable") + figures.at("honest_congested"), 0);
  EXPECT_THAT(records.report.checks.front().violations, testing::IsEmpty()) << records.report.checks.front().name;
}

TEST(AnOverloadedMesh, GivesNothingSoundAVerdictAtTwiceWhatItCanCarry) {
  scenario::Scenario ring = ring_on_few_cores(40000, 30);
  double verdicts = 0;
  for (ring.seed = 1; ring.seed <= 4 && verdicts == 0; ++ring.seed) {
    const scenario::Report report = Simulation(ring).finish().report;
    EXPECT_THAT(report.checks.front().violations, testing::IsEmpty()) << report.checks.front().name;
    verdicts = report.figures.at("honest_lossy") + report.figures.at("honest_unstable");
  }
  known_bug("collapse-at-640", [&] { EXPECT_EQ(verdicts, 0); });
}

TEST(AnOverloadedMesh, LeavesTheSameRecordsWithAnyThreads) {
  const auto transcript = [](size_t threads) {
    return transcript_of(Simulation(ring_on_few_cores(25000, 1), {.threads = threads}).finish());
  };
  EXPECT_TRUE(transcript(1) == transcript(3));
}

}  // namespace
}  // namespace tallymesh::sim
