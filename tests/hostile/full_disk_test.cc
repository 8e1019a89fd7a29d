// A router that cannot write goes on forwarding until something that it must obey waits for the disk.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The disk of the ingress is full from second 5 to 30.
scenario::Scenario with_a_full_disk(const std::string& events) {
  Sketch map;
  return map.line({"a", "b", "z", "spare"})
      .scenario(1, fmt::format(R"(
duration_s: 45
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: 100}}]}}
events: [{{at_s: 5, disk_full: [a], for_s: 25}}, {}])",
                               events));
}

pb::Status status_at(sim::Simulation& run, Duration time) {
  run.run_until(time);
  return run.router("a")->status(Router::Detail::kBrief);
}

TEST(AnEdgeWithAFullDisk, CarriesItsCustomersWhileNoVerdictNeedsRoom) {
  const Outcome outcome(sim::Simulation(with_a_full_disk("")).finish());
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
  EXPECT_EQ(loss_between(outcome, 5, 44), 0);
}

TEST(AnEdgeWithAFullDisk, SaysSoAndSealsNothingUntilThereIsRoom) {
  sim::Simulation run(with_a_full_disk(""), {.begins_with_seals = true});
  const uint64_t sealed = status_at(run, 10s).counters().epochs_sealed();
  const pb::Status later = status_at(run, 29s);
  EXPECT_EQ(later.state(), "failed");
  EXPECT_EQ(later.counters().epochs_sealed(), sealed);
  EXPECT_EQ(later.seals_from(), 0);
  EXPECT_GT(status_at(run, 44s + scenario::kTimeToSeal).counters().epochs_sealed(), sealed);
}

TEST(AnEdgeWithAFullDisk, CarriesThemAgainAfterAReboot) {
  const Outcome outcome(sim::Simulation(with_a_full_disk("{at_s: 11, for_s: 2, crash: [a], reboot: true}")).finish());
  EXPECT_EQ(loss_between(outcome, 20, 44), 0);
}

TEST(AnEdgeWithAFullDisk, CarriesThemAgainAfterAnotherFault) {
  for (const std::string fault : {"cut: [[a, b]]", "crash: [b]", "pause: [a]"}) {
    const Outcome outcome(sim::Simulation(with_a_full_disk("{at_s: 11, for_s: 2, " + fault + "}")).finish());
    EXPECT_EQ(loss_between(outcome, 35, 44), 0) << fault;
    known_bug("full-disk-cuts-customers", [&] { EXPECT_EQ(loss_between(outcome, 20, 30), 0) << fault; });
  }
}

TEST(AnEdgeWithAFullDisk, LeavesOnceARecordNeedsRoomAndReturnsWhenItHasStoredThat) {
  sim::Simulation run(with_a_full_disk("{at_s: 15, pardon: [spare]}"));
  EXPECT_EQ(status_at(run, 14s).neighbors(0).state(), "up");
  EXPECT_EQ(status_at(run, 16s).neighbors(0).state(), "down");
  EXPECT_EQ(status_at(run, 29s).neighbors(0).state(), "down");
  EXPECT_EQ(status_at(run, 35s).neighbors(0).state(), "up");
}

}  // namespace
}  // namespace tallymesh::attack
