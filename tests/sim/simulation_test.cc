#include "sim/simulation.h"

#include <gmock/gmock.h>

#include <cmath>

#include "checks/checks.h"
#include "scenario/samples.h"
#include "sim/clock.h"
#include "sim/disk.h"
#include "sim/fuzz.h"

namespace tallymesh::sim {
namespace {

using scenario::Records;
using scenario::Scenario;
using testing::ElementsAre;
using testing::IsEmpty;

Scenario light_square(const std::string& more) {
  Scenario scenario = scenario::square(more);
  scenario.duration = 20s;
  scenario.traffic.pps_per_router = 200;
  return scenario;
}

std::string stormy_run(uint64_t seed, size_t threads) {
  Scenario scenario = scenario::example("split");
  scenario.seed = seed;
  scenario.duration = 16s;
  scenario.traffic.pps_per_router = 300;
  scenario.network = scenario::example("honest-storm").network;
  return transcript_of(Simulation(scenario, {.threads = threads}).finish());
}

TEST(Simulation, RecordsDependOnTheSeedAndNotOnTheThreads) {
  const std::string alone = stormy_run(1, 1);
  EXPECT_TRUE(alone == stormy_run(1, 3));
  EXPECT_FALSE(alone == stormy_run(2, 1));
}

TEST(Simulation, AQuietNetworkDeliversEverythingAtThePlannedRate) {
  const Records records = Simulation(light_square("")).finish();
  EXPECT_TRUE(all_held(records.report));
  ASSERT_EQ(records.streams.size(), 20);
  for (const scenario::StreamRow& row : records.streams) EXPECT_EQ(row.delivered, 100);
  EXPECT_NEAR(records.report.figures.at("pps_per_router"), 200 + 2 * 100 / 4.0, 10);
}

// One run may be far from what is asked, as its bursts fall. A mean alone would let wild runs cancel each other.
void expect_queue_loss_near(double asked) {
  constexpr uint64_t kSeeds = 8;
  Scenario scenario = scenario::example("first-drop");
  scenario.events.clear();
  scenario.duration = 40s;
  scenario.traffic.pps_per_router = 2000;
  scenario.traffic.burstiness = 3;
  scenario.network.congestion_loss = asked;
  scenario.protocol.observe_only = true;  // links are sized for the shortest routes
  double sum = 0;
  uint64_t within_a_half = 0;
  for (scenario.seed = 1; scenario.seed <= kSeeds; ++scenario.seed) {
    const double loss = Simulation(scenario).finish().report.figures.at("queue_loss");
    EXPECT_LT(std::abs(loss - asked), asked) << "seed " << scenario.seed;
    if (std::abs(loss - asked) <= asked / 2) ++within_a_half;
    sum += loss;
  }
  EXPECT_GT(within_a_half, kSeeds / 2);
  EXPECT_NEAR(sum / kSeeds, asked, asked / 3);
}

TEST(Simulation, QueuesOverflowAboutAsRarelyAsTheScenarioAsks) { expect_queue_loss_near(0.01); }

TEST(Simulation, QueuesOverflowAboutAsOftenAsTheScenarioAsks) { expect_queue_loss_near(0.05); }

TEST(Simulation, TheCountersOfACrashedRouterAreKept) {
  Simulation run(light_square("events: [{at_s: 15, crash: [{stream: s, hop: 1}]}]"));
  run.run_until(16s);
  EXPECT_EQ(run.router("b"), nullptr);
  EXPECT_THAT(run.route_of_stream("s"), ElementsAre(scenario::kA, scenario::kD, scenario::kC));
  EXPECT_GT(run.finish().report.routers.at("b").packets_forwarded, 15 * 100);
}

TEST(Simulation, ASiteThatRestartsCutOffDoesNotWaitLongForItsSilentNeighbours) {
  Simulation run(light_square("events: [{at_s: 1, partition: [a, b], for_s: 10}, {at_s: 1, crash: [a, b], for_s: 1}]"));
  run.run_until(2700ms);
  EXPECT_EQ(run.router("a")->status(Router::Detail::kBrief).links_up(), 1);
}

TEST(Simulation, ARouterWithACustomStageCountsAsCompromised) {
  struct Dropper : Stage {
    bool on_transit(Insider&, const wire::Packet& packet) override { return packet.header.sequence % 10 != 0; }
  };
  const auto in_b = [](const scenario::Plan&, RouterId router) {
    return router == scenario::kB ? std::make_unique<Dropper>() : nullptr;
  };
  const Records records = Simulation(light_square(""), {.stages = in_b}).finish();
  EXPECT_THAT(records.run.compromised, ElementsAre("b"));
  EXPECT_FALSE(records.evidence.empty());
}

TEST(Simulation, WrittenRecordsAreJudgedAsThoseInMemory) {
  Simulation run(light_square("events: [{at_s: 2, attack: {routers: [b], action: drop, rate: 0.1}}]"));
  const scenario::RunFolder folder(std::filesystem::path(testing::TempDir()) / ("run" + std::to_string(getpid())));
  folder.prepare(run.plan());
  Records records = run.finish();
  folder.write(records);
  Records read = folder.read();
  std::filesystem::remove_all(folder.harm().parent_path());
  judge(run.plan(), read);
  for (const char* own : {"converged_s", "final_loss"}) records.report.figures.erase(own);  // the simulator's
  EXPECT_EQ(read.report.figures, records.report.figures);
}

// As each start of a router first read its monotonic clock.
std::vector<Duration> uptimes_of_b(const std::string& crash) {
  struct Reader : Stage {
    explicit Reader(std::vector<Duration>& all) : uptimes(&all) {}
    void on_poll(Insider&, Instant now) override {
      if (uptimes) std::exchange(uptimes, nullptr)->push_back(now.uptime());
    }
    std::vector<Duration>* uptimes;
  };
  std::vector<Duration> uptimes;
  const auto stages = [&](const scenario::Plan&, RouterId id) {
    return id == RouterId{1} ? std::make_unique<Reader>(uptimes) : nullptr;
  };
  Simulation(light_square("events: [{at_s: 1, for_s: 1, crash: [b]" + crash + "}]"), {.stages = stages}).run_until(3s);
  return uptimes;
}

TEST(AHostsMonotonicClock, BeginsAnewAtARebootButNotWhenItsRouterRestarts) {
  using testing::Gt;
  EXPECT_THAT(uptimes_of_b(", reboot: true"), ElementsAre(Gt(10min), testing::Lt(1s)));
  EXPECT_THAT(uptimes_of_b(""), ElementsAre(Gt(10min), Gt(10min)));
}

TEST(Disk, AWriteIsLostInACrashUntilItsFsyncReturns) {
  Simulation run(light_square(""));
  Disk disk(scenario::Dice(1));
  disk.write(0s, 0, "kept", "1");
  disk.report_to(*run.router("a"), 1s, monotonic_time(1s));
  disk.write(1s, 0, "lost", "2");
  disk.lose_power(scenario::Disk::kKept);
  disk.report_to(*run.router("a"), 2s, monotonic_time(2s));
  EXPECT_THAT(disk.contents(), ElementsAre(testing::Pair("kept", "1")));
  disk.lose_power(scenario::Disk::kOld);
  EXPECT_THAT(disk.contents(), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::sim
