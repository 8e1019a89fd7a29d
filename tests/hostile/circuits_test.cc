// A link of parallel circuits carries what they all can, outlives any but the last, and gives a dropper no excuse.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

class ParallelCircuits : public testing::Test {
 protected:
  ParallelCircuits() {
    map_.line({"a", "p"})
        .line({"p", "q"}, "cost: 10, delay_ms: 5, circuits: [{capacity_mbps: 10}, {capacity_mbps: 20}]")
        .line({"q", "z"});
  }

  // The wires are no faster than their certificates say. A packet takes about 11,000 bits of them.
  scenario::Scenario with(int pps, const std::string& events = "", int duration_s = 30) const {
    return map_.scenario(
        1,
        fmt::format("duration_s: {}\nevents: [{{at_s: 0, impair: {{links: [[p, q]], capacity_mbps: 10}}, circuit: 1}}, "
                    "{{at_s: 0, impair: {{links: [[p, q]], capacity_mbps: 20}}, circuit: 2}}, {}]\n"
                    "traffic: {{pps_per_router: 0, streams: ["
                    "{{name: acme, customer: acme, from: a, to: z, pps: {}, size: 1250}}]}}",
                    duration_s, events, pps));
  }
  static pb::Neighbor link_at(const Router* router) {
    const pb::Status status = router->status(Router::Detail::kBrief);
    return *std::ranges::find_if(status.neighbors(), [](const pb::Neighbor& one) { return !one.circuits().empty(); });
  }
  static void expect_no_harm(const Outcome& outcome, double overflow = 0) {
    scenario::StreamRow all;
    for (const scenario::StreamRow& row : outcome.records().streams) all += row;
    EXPECT_NEAR(loss_between(outcome, 0, 28), overflow, 1e-9);
    EXPECT_EQ(all.reordered, 0);
    EXPECT_EQ(outcome.failures_of_correct_links(), 0);
    EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
  }

  Sketch map_;
};

TEST_F(ParallelCircuits, CarryNineTenthsOfTheirSumInOrderAndWithoutRepairsThoughOneIsLonger) {
  sim::Simulation run(with(2450, "{at_s: 0, impair: {links: [[p, q]], delay_ms: 35}, circuit: 1}"));
  run.run_until(5s);
  const uint64_t repairs = link_at(run.router("p")).datagrams_repaired();
  run.run_until(25s);
  EXPECT_EQ(link_at(run.router("p")).datagrams_repaired(), repairs);
  expect_no_harm(Outcome(run.finish()));
}

TEST_F(ParallelCircuits, LoseNothingToACutOfEitherAndAreShapedToWhatIsLeftAtBothEnds) {
  for (const int circuit : {1, 2}) {
    for (const std::string cut : {"[[p, q]]", "[[p, q]], one_way: true", "[[q, p]], one_way: true"}) {
      SCOPED_TRACE(nth(cut, circuit));
      sim::Simulation run(with(600, fmt::format("{{at_s: 5, for_s: 15, cut: {}, circuit: {}}}", cut, circuit)));
      run.run_until(5300ms);
      for (const char* end : {"p", "q"}) EXPECT_EQ(link_at(run.router(end)).capacity_bps(), 30e6 - circuit * 10e6);
      run.run_until(22s);
      for (const char* end : {"p", "q"}) EXPECT_EQ(link_at(run.router(end)).capacity_bps(), 30e6);
      const Outcome outcome(run.finish());
      expect_no_harm(outcome);
      EXPECT_EQ(outcome.events("circuit_down").size(), 2);
      EXPECT_EQ(outcome.events("circuit_up").size(), 2);
    }
  }
}

TEST_F(ParallelCircuits, LoseNothingToACutOfTheQuickOneThoughTheOtherIsTooSlowToBeUsedBesideIt) {
  for (const int delay_ms : {100, 130, 180, 240}) {
    for (const std::string cut : {"[[p, q]]", "[[p, q]], one_way: true", "[[q, p]], one_way: true"}) {
      SCOPED_TRACE(nth(cut, delay_ms));
      constexpr auto kEvents =
          "{{at_s: 0, impair: {{links: [[p, q]], delay_ms: {}}}, circuit: 2}}, {{at_s: 5, cut: {}, circuit: 1}}";
      expect_no_harm(Outcome(sim::Simulation(with(300, fmt::format(kEvents, delay_ms, cut), 12)).finish()));
    }
  }
}

// A whole train would hold the thin wire for a quarter of a second.
TEST(AThinCircuitBesideAWideOne, StaysUpUnderLoad) {
  Sketch map;
  map.line({"p", "q"}, "cost: 1, delay_ms: 1, circuits: [{capacity_mbps: 1000}, {capacity_mbps: 2}]");
  sim::Simulation run(map.scenario(1, R"(
duration_s: 5
network: {datagram_bytes: 1472, wire_loss: 0, batch_ms: 5}
traffic: {pps_per_router: 0, streams: [{name: acme, from: p, to: q, pps: 9000, size: 1250}]}
events: [{at_s: 0, impair: {links: [[p, q]], capacity_mbps: 2.2}, circuit: 2}])"));
  run.run_until(4s);
  const pb::Neighbor link = run.router("p")->status(Router::Detail::kBrief).neighbors(0);
  EXPECT_EQ(link.datagrams_repaired(), 0);
  EXPECT_GT(link.circuits(1).bytes_sent(), 80'000) << "its share is a five-hundredth";
  EXPECT_THAT(Outcome(run.finish()).events("circuit_down"), testing::IsEmpty());
}

TEST_F(ParallelCircuits, AreOnlyAFullLinkIfWhatIsLeftIsTooLittle) {
  const Outcome outcome(sim::Simulation(with(2400, "{at_s: 5, cut: [[p, q]], circuit: 2}", 60)).finish());
  EXPECT_LT(loss_between(outcome, 6, 58), 0.65) << "10 Mbit/s carry 900 packets a second";
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

TEST(ParallelCircuitsOfARouterThatIsShortOfCpu, StayUp) {
  Sketch map;
  map.line({"a", "p", "q", "z"}, "cost: 1, delay_ms: 1, circuits: [{capacity_mbps: 100}, {capacity_mbps: 100}]");
  const std::string overload =
      "duration_s: 10\nnetwork: {cores_per_router: 0.02}\ntraffic: {pps_per_router: 0, streams: ["
      "{name: acme, customer: acme, from: a, to: z, pps: 9000, size: 900}, "
      "{name: back, customer: back, from: z, to: a, pps: 2250, size: 900}]}";
  const Outcome outcome(sim::Simulation(map.scenario(1, overload)).finish());
  EXPECT_THAT(outcome.events("lagging"), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(outcome.events("circuit_down").size(), 0);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

// The surge makes acme a victim. It is then within the floor of both circuits, and more than the first can carry.
TEST_F(ParallelCircuits, HaveOnlyTheGuaranteesOfThoseThatAreUp) {
  const std::string events =
      "{at_s: 3, for_s: 4, surge: {customer: acme, factor: 3}}, {at_s: 10, cut: [[p, q]], circuit: 2}";
  const Outcome outcome(sim::Simulation(with(1150, events, 40)).finish());
  EXPECT_LT(loss_between(outcome, 10, 38), 0.25) << "10 Mbit/s carry 900 packets a second";
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

TEST_F(ParallelCircuits, BringTheLinkUpWithoutTheFirst) {
  const Outcome outcome(
      sim::Simulation(with(600, "{at_s: 3, cut: [[p, q]], circuit: 1}, {at_s: 5, crash: [q], for_s: 1}")).finish());
  EXPECT_EQ(loss_between(outcome, 8, 28), 0);
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
}

TEST_F(ParallelCircuits, HoldOneThatFlapsDownUnlessItIsTheLast) {
  std::string events;
  for (int second = 3; second < 20; ++second)
    events += fmt::format("{{at_s: {}, for_s: 0.3, cut: [[p, q]], circuit: 1}}, ", second);
  sim::Simulation run(with(600, events + "{at_s: 24, cut: [[p, q]], circuit: 2}"));
  run.run_until(23s);
  EXPECT_EQ(link_at(run.router("p")).circuits(0).failures(), 1);
  EXPECT_EQ(link_at(run.router("p")).circuits(0).state(), "down");
  run.run_until(25s);
  EXPECT_EQ(link_at(run.router("p")).circuits(0).state(), "up");
  const uint64_t overflowed = link_at(run.router("p")).queue_drops();
  EXPECT_LT(overflowed, 6) << "what was lost in the cut is repaired first, and fills the thinner circuit";
  expect_no_harm(Outcome(run.finish()), overflowed / (28.0 * 600));
}

TEST_F(ParallelCircuits, FailAsOneLinkIfAllAreCutEvenOneWay) {
  map_.line({"a", "r", "z"}, "cost: 50, delay_ms: 5");
  sim::Simulation run(with(600, "{at_s: 5, cut: [[p, q]], one_way: true}"));
  run.run_until(5150ms);
  EXPECT_EQ(run.router("a")->counters().reroutes(), 1);
  run.run_until(7s);
  EXPECT_EQ(link_at(run.router("p")).state(), "down");
  EXPECT_THAT(Outcome(run.finish()).verdicts(), testing::IsEmpty());
}

TEST_F(ParallelCircuits, ExcuseNoOverflowWhileThoseThatAreUpHaveRoom) {
  map_.line({"a", "r", "z"}, "cost: 50, delay_ms: 5");
  RogueRun run({map_["p"]}, with(450, "{at_s: 3, cut: [[p, q]], circuit: 2}"));
  run.wait(5s);
  int packets = 0;
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (++packets % 20 == 0) scene.router.note_loss(packet, pb::Statement::OVERFLOW);
    return packets % 20 != 0;
  };
  const Outcome outcome = run.finish();
  EXPECT_GT(loss_between(outcome, 0, 10), 0);
  EXPECT_EQ(loss_between(outcome, 10, 28), 0);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
