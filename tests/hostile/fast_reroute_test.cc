// Traffic leaves a silent link long before the link is down, and a router that makes up notices gains nothing by it.
#include "hostile/sketch.h"
#include "known_bug.h"
#include "wire/notice.h"

namespace tallymesh::attack {
namespace {

// Without q's link from p, the cheapest way is still through q. A packet leaves each millisecond.
class FastReroute : public testing::Test {
 protected:
  FastReroute() {
    map_.line({"a", "p", "q", "z"}, "cost: 10, delay_ms: 1")
        .line({"p", "x", "q"}, "cost: 10, delay_ms: 1")
        .line({"a", "r", "s", "z"}, "cost: 20, delay_ms: 1")
        .line({"b", "q"}, "cost: 10, delay_ms: 1")
        .line({"b", "s"}, "cost: 40, delay_ms: 1");
  }

  scenario::Scenario with(const std::string& events, const std::string& network = "", int duration_s = 12) const {
    return map_.scenario(1, fmt::format("duration_s: {}\nnetwork: {{{}}}\nevents: [{}]\n"
                                        "traffic: {{pps_per_router: 0, streams: ["
                                        "{{name: acme, customer: acme, from: a, to: z, pps: 1000, size: 100}}, "
                                        "{{name: other, customer: other, from: b, to: z, pps: 20}}]}}",
                                        duration_s, network, events));
  }
  static double packets_lost(const Outcome& outcome) { return loss_between(outcome, 0, 10) * 10'000; }
  // From p, of the link that leaves that position.
  void make_up_notice(Scene& scene, const wire::RouteHeader& header, uint8_t position, bool is_silent = true) const {
    scene.router.send_frame(map_["a"], wire::Notice{header.route.copy(), header.run, position, is_silent}.write());
  }

  Sketch map_;
};

TEST_F(FastReroute, LeavesADeadRouterOrLinkInAThirdOfTheDeadTimeAndGivesNoVerdict) {
  for (const std::string fault : {"crash: [p]", "crash: [q]", "pause: [q], for_s: 3", "cut: [[p, q]]", "cut: [[q, z]]",
                                  "cut: [[p, q]], one_way: true"}) {
    sim::Simulation run(with("{at_s: 6, " + fault + "}"));
    run.run_until(6s);
    EXPECT_EQ(run.router("a")->counters().reroutes(), 0) << fault;
    run.run_until(6080ms);
    EXPECT_GT(run.router("a")->counters().reroutes(), 0) << fault;
    const Outcome outcome(run.finish());
    EXPECT_EQ(packets_lost(outcome), 0) << fault;
    EXPECT_THAT(outcome.verdicts(), testing::IsEmpty()) << fault;
  }
}

TEST_F(FastReroute, LeavesADeadRouterWithin75MsThoughItsLinkIsQuiet) {
  int late = 0;
  for (Duration crash = 6s; crash < 6100ms; crash += 10ms) {
    scenario::Scenario quiet = with(fmt::format("{{at_s: {}, crash: [q]}}", crash / 1.0s));
    quiet.traffic.streams[0].pps = 50;
    sim::Simulation run(quiet);
    run.run_until(crash + 75ms);
    late += run.router("a")->counters().reroutes() == 0;
    run.run_until(crash + 200ms);
    EXPECT_GT(run.router("a")->counters().reroutes(), 0);
  }
  known_bug("quiet-link-fails-over-late", [&] { EXPECT_EQ(late, 0); });
}

TEST_F(FastReroute, KeepsItsBackupWhenTheIngressHasForgottenTheStrandedPackets) {
  scenario::Scenario heavy = with("{at_s: 6, crash: [q]}");
  heavy.traffic.streams[0].size = 1400;
  heavy.traffic.streams[0].pps = 5000;
  EXPECT_EQ(packets_lost(Outcome(sim::Simulation(heavy).finish())), 0);
}

TEST_F(FastReroute, CostsARouterThatWasOnlySlowNothingAndItsTrafficReturnsAtOnce) {
  sim::Simulation run(with("{at_s: 6, pause: [q], for_s: 0.1}, {at_s: 7, pause: [q], for_s: 0.1}"));
  run.run_until(9s);
  EXPECT_EQ(run.router("a")->counters().reroutes(), 1) << "the second pause is no surprise";
  EXPECT_THAT(run.router("r")->counters().packets_forwarded(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
  const Outcome outcome(run.finish());
  EXPECT_EQ(packets_lost(outcome), 0);
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
}

TEST_F(FastReroute, OverflowsNoThinLinkForAShortStall) {
  map_.line({"a", "thin", "z"}, "cost: 20, delay_ms: 1, capacity_mbps: 0.5");
  sim::Simulation run(with("{at_s: 6, pause: [p], for_s: 0.2}"));
  run.run_until(7s);
  EXPECT_EQ(run.router("a")->counters().silences(), 1);
  EXPECT_EQ(run.router("thin")->counters().packets_received(), 0);
}

TEST_F(FastReroute, KeepsAFlowInOrderThroughAShortStall) {
  uint64_t reordered = 0;
  const Outcome outcome(sim::Simulation(with("{at_s: 6, pause: [q], for_s: 0.12}")).finish());
  for (const scenario::StreamRow& row : outcome.records().streams) reordered += row.reordered;
  EXPECT_EQ(packets_lost(outcome), 0);
  EXPECT_EQ(reordered, 0);
}

TEST_F(FastReroute, DeliversEachPacketOnceAndInOrderWhoeverStallsAndHoweverSlowTheBackup) {
  map_.line({"a", "far", "z"}, "cost: 20, delay_ms: 20");
  for (const std::string router : {"p", "q", "z"}) {
    for (const double stall_s : {0.09, 0.12, 0.2}) {
      sim::Simulation run(with(fmt::format("{{at_s: 6, pause: [{}], for_s: {}}}", router, stall_s)));
      run.run_until(7s);
      EXPECT_GT(run.router("a")->counters().reroutes(), 0) << router << stall_s;
      const Outcome outcome(run.finish());
      scenario::StreamRow all;
      for (const scenario::StreamRow& row : outcome.records().streams) all += row;
      EXPECT_EQ(all.reordered, 0) << router << stall_s;
      // A stream's rows count a double once.
      EXPECT_EQ(outcome.records().statuses.at("z").counters().packets_delivered(), all.delivered) << router << stall_s;
      EXPECT_EQ(packets_lost(outcome), 0) << router << stall_s;
    }
  }
}

TEST_F(FastReroute, KeepsAFlowInOrderIfTheBackupIsMuchQuickerThanTheRoute) {
  map_.line({"a", "near", "far"}, "cost: 1, delay_ms: 1").line({"far", "z"}, "cost: 1, delay_ms: 150");
  const Outcome outcome(sim::Simulation(with("{at_s: 6, pause: [near], for_s: 0.12}")).finish());
  scenario::StreamRow all;
  for (const scenario::StreamRow& row : outcome.records().streams) all += row;
  EXPECT_EQ(packets_lost(outcome), 0);
  EXPECT_EQ(all.reordered, 0);
}

TEST_F(FastReroute, KeepsAFlowInOrderThroughAStallWhateverTheRoutesDelay) {
  for (const int delay_ms : {60, 120, 200, 240}) {
    map_ = Sketch();
    map_.line({"b", "a", "near", "far"}, "cost: 1, delay_ms: 1").line({"a", "r", "z"}, "cost: 10, delay_ms: 1");
    map_.line({"far", "z"}, fmt::format("cost: 1, delay_ms: {}", delay_ms));
    const Outcome outcome(sim::Simulation(with("{at_s: 6, pause: [near], for_s: 0.12}")).finish());
    EXPECT_EQ(packets_lost(outcome), 0) << delay_ms;
    EXPECT_THAT(outcome.records().streams, testing::Each(testing::Field(&scenario::StreamRow::reordered, 0)))
        << delay_ms;
  }
}

TEST_F(FastReroute, IsNotSetOffByLossOrJitter) {
  for (const std::string network : {"wire_loss: 0.01", "wire_loss: 0.01, wire_loss_burst: 5", "jitter_ms: 20"}) {
    sim::Simulation run(with("", network, 60));
    run.run_until(10s);
    const uint64_t while_learning = run.router("a")->counters().reroutes();
    run.run_until(60s);
    EXPECT_LE(run.router("a")->counters().reroutes(), while_learning + 1) << network;
  }
}

TEST_F(FastReroute, MovesOnlyTheLiarsOwnRouteAndOnlyThreeTimes) {
  RogueRun run({map_["p"]}, with("", "", 30));
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    make_up_notice(scene, packet.header, 2);
    return true;
  };
  run.wait(25s);
  EXPECT_EQ(run.router("a").counters().reroutes(), 3);
  EXPECT_EQ(run.router("b").counters().reroutes(), 0);
  EXPECT_LT(run.router("r").counters().packets_forwarded(), 3300);
  const Outcome outcome = run.finish();
  EXPECT_EQ(packets_lost(outcome), 0);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

TEST_F(FastReroute, RefusesANoticeFromOffTheRoute) {
  RogueRun run({map_["x"]}, with(""));
  run.wait(1s);
  run.act([&](Scene& scene) {
    scene.router.send_frame(map_["p"], wire::Notice{map_.route({"a", "p", "q", "z"}), {}, 2}.write());
  });
  run.wait(100ms);
  EXPECT_EQ(run.rejects("p", "off_route"), 1);
  EXPECT_EQ(run.router("a").counters().reroutes(), 0);
}

TEST_F(FastReroute, ExcusesNoDrop) {
  RogueRun run({map_["p"]}, with(""));
  run.wait(6s);
  int dropped = 0;
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (dropped == 0) make_up_notice(scene, packet.header, 1);
    return ++dropped > 20;
  };
  EXPECT_THAT(run.finish().blame(), testing::Not(testing::IsEmpty()));
}

TEST_F(FastReroute, DoesNotSendAVictimBackToItsSuspect) {
  RogueRun run({map_["r"]}, with("{at_s: 6, attack: {routers: [p], action: delay, rate: 1, delay_ms: 400}}", "", 30));
  run.wait(20s);
  int notices = 0;
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    make_up_notice(scene, packet.header, 1);
    return ++notices > 0;
  };
  run.wait(1s);
  EXPECT_GT(notices, 900);
  EXPECT_EQ(run.router("a").counters().reroutes(), 0);
}

}  // namespace
}  // namespace tallymesh::attack
