// A router asks its neighbour for less than a stream needs, which steering then protects.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

// acme sends 5 Mbit/s.
scenario::Scenario row_to_slow(Sketch& map, int seconds = 65, const std::string& more_streams = "") {
  return map.line({"a", "p", "q", "z"}, "cost: 10, delay_ms: 5, capacity_mbps: 100")
      .scenario(1, fmt::format("duration_s: {}\ntraffic: {{pps_per_router: 0, streams: ["
                               "{{name: acme, customer: acme, from: a, to: z, pps: 500, size: 1250}}, {}]}}",
                               seconds, more_streams));
}

Outcome slowed_to_3_mbps(Sketch map, int seconds = 65) {
  sim::Simulation run(row_to_slow(map, seconds));
  run.run_until(3s);
  run.router("q")->ask_to_slow_down(3'000'000);
  return Outcome(run.finish());
}

// With so many links at p, acme's guaranteed rate is under half of what it sends.
Sketch hub_at_p() {
  Sketch hub;
  for (int stub = 0; stub < 20; ++stub) hub.line({"p", nth("stub", stub)});
  return hub;
}

TEST(ASlowdownToSlowDownBelowTheGuarantees, CostsAStreamOnlyWhatIsTooMuch) {
  const Outcome outcome = slowed_to_3_mbps({});
  EXPECT_NEAR(loss_between(outcome, 5, 28), 0.42, 0.03);
  EXPECT_THAT(outcome.verdicts(), testing::ElementsAre("congested:q"));
}

TEST(ASlowdownToSlowDownBelowTheGuarantees, GivesNoOtherVerdictThoughItOutlastsAnAdmission) {
  EXPECT_THAT(slowed_to_3_mbps({}, 700).verdicts(), testing::ElementsAre("congested:q"));
}

TEST(ASlowdownToSlowDownBelowTheGuarantees, GivesNoOtherVerdictAsItFallsAndRisesAndEnds) {
  Sketch map;
  sim::Simulation run(row_to_slow(map, 90, "{name: bulk, customer: bulk, from: a, to: z, pps: 4000, size: 1250}"));
  for (const uint64_t mbps : {36, 30, 8, 20, 4, 1, 36, 0}) {
    run.run_until(run.now() + 7s);
    run.router("q")->ask_to_slow_down(mbps * 1'000'000);
  }
  EXPECT_THAT(Outcome(run.finish()).verdicts(), testing::ElementsAre("congested:q"));
}

TEST(ASlowdownToSlowDownBelowTheGuarantees, LeavesASmallVictimOfTheNeighbourItsFloor) {
  Sketch map;
  auto scenario = row_to_slow(map, 65, "{name: bulk, customer: bulk, from: p, to: z, pps: 8000, size: 1250}");
  scenario.traffic.streams[0].pps = 100;
  RogueRun run({map["p"]}, scenario);
  run.on_summary = nullptr;
  run.wait(3s);
  run.router("q").ask_to_slow_down(60'000'000);
  run.on_transit = [](Scene& scene, const wire::Packet& packet) {
    if (packet.payload.empty() || scene.dice() % 10 != 0) return true;
    scene.router.note_loss(packet, pb::Statement::OVERFLOW);
    return false;
  };
  EXPECT_LT(excluded_at(run.finish(), "a", "p", {"a", "p", "q", "z"}), 63);
}

TEST(ASlowdownToSlowDownThatCostsNothing, GivesNoVerdict) {
  Sketch map;
  sim::Simulation run(row_to_slow(map));
  run.run_until(3s);
  run.router("q")->ask_to_slow_down(20'000'000);
  EXPECT_THAT(Outcome(run.finish()).verdicts(), testing::IsEmpty());
}

TEST(AFalseSlowdownToSlowDown, GetsItsAuthorIntoAVerdictEvenAboveTheGuarantees) {
  const Outcome outcome = slowed_to_3_mbps(hub_at_p());
  EXPECT_GT(loss_between(outcome, 5, 63), 0.4);
  EXPECT_THAT(outcome.verdicts(), testing::ElementsAre("congested:q"));
}

TEST(AFalseSlowdownToSlowDown, GetsAnAuthorThatAdmitsNothingExcludedAndItsNeighbourNoVerdictOfItsOwn) {
  Sketch map = hub_at_p();
  const scenario::Scenario scenario = row_to_slow(map);
  RogueRun run({map["q"]}, scenario);
  run.on_summary = nullptr;
  run.on_control_in = [](const pb::Control& message) { return !message.has_slowed(); };
  run.wait(3s);
  run.router("q").ask_to_slow_down(3'000'000);
  const Outcome outcome = run.finish();
  EXPECT_LT(excluded_at(outcome, "a", "q", {"a", "p", "q", "z"}), 63);
  EXPECT_THAT(outcome.verdicts(), testing::Each(testing::HasSubstr(":q")));
}

TEST(AFalseWordOfHavingSlowedDown, GetsARouterThatNeverAskedNoVerdict) {
  Sketch map;
  const scenario::Scenario scenario = row_to_slow(map, 10);
  RogueRun run({map["p"]}, scenario);
  run.wait(3s);
  pb::Control message;
  message.set_slowed(true);
  run.act(
      [&](Scene& scene) { EXPECT_TRUE(scene.router.send_control(map["q"], as_bytes(message.SerializeAsString()))); });
  EXPECT_THAT(run.finish().verdicts(), testing::IsEmpty());
}

TEST(AFalseWordOfDiscarding, ExcusesNoLastingLoss) {
  Sketch map;
  const scenario::Scenario scenario = row_to_slow(map);
  RogueRun run({map["q"]}, scenario);
  run.on_summary = nullptr;
  bool is_deaf = false;
  run.on_datagram = [&](RouterId from, RouterId to) { return !is_deaf || from != map["p"] || to != map["q"]; };
  pb::Control message;
  message.set_discarding(true);
  run.wait(3s);
  run.router("q").ask_to_slow_down(50'000'000);
  for (; run.now() < 63s; run.wait(400ms)) {
    is_deaf = true;
    run.wait(80ms);
    run.act([&](Scene& scene) { scene.router.send_control(map["p"], as_bytes(message.SerializeAsString())); });
    is_deaf = false;
  }
  const double loss = loss_between(run.finish(), 3, 63);
  EXPECT_GT(loss, 0);
  EXPECT_LT(loss, 0.01);
}

}  // namespace
}  // namespace tallymesh::attack
