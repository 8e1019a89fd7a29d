// Traps that break the obvious implementation of path validation. They were first listed for a design in which the
// ends of each segment exchange summaries; where one cannot arise as it stands, its comment says what is tried instead.
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const Arena kShort{.duration_s = 12, .network = "clock_skew_ms: 50"};
const Arena kSilent{.duration_s = 12, .victim_pps = 1, .background_pps = 0, .network = "clock_skew_ms: 50"};

Arena with(Arena arena, std::vector<std::string> events) {
  arena.events = std::move(events);
  return arena;
}

bool is_struck(Scene& scene, const wire::Packet& packet) {
  return packet.header.route.ingress() == id("m0") && packet.header.route.egress() == id("m6") &&
         scene.dice.chance(0.02);
}

TEST(APacketHandedPastItsNextRouter, IsRefusedAndBlamesNeitherOfThem) {
  RogueRun run("n1", kSilent);
  Route too_long = route({"n1"});
  while (too_long.size() <= wire::kMaxRoute)
    too_long.push_back(static_cast<RouterId>(too_long.size() == 1 ? 2 : 100 + too_long.size()));
  too_long.back() = id("m3");
  run.act([&](Scene& scene) {
    for (const Route& path : {route({"n1", "m1", "m2", "m3"}), route({"n1", "m2", "m3", "m2", "m1"})}) {
      scene.router.send_frame(id("m2"), seal_packet(scene, path));
    }
    scene.router.send_frame(id("m2"), as_bytes(invent_header(scene, too_long) + scene.dice.junk(48)));
  });
  run.wait(1s);
  EXPECT_EQ(run.drops("m2", "off_route"), 2);
  EXPECT_EQ(run.rejects("m2", "malformed"), 1);
  EXPECT_THAT(run.finish().verdicts(), IsEmpty());
}

TEST(ARouterThatRestartsFromAnOldDisk, IsNotContradictedAboutWhatItsEarlierBootTook) {
  RogueRun run("n1", with(kShort, {"{at_s: 1, crash: [m3], for_s: 0.2, disk: old}"}));
  run.wait(500ms);
  const std::string header = run.send_packet(route({"n1", "m2", "m3", "m4"}));
  run.wait(3s);
  run.ask(header);
  run.wait(1s);
  const auto statements = run.last_testimony();
  ASSERT_GE(statements.size(), 2);
  EXPECT_EQ(statements[0].passed(), 1);
  EXPECT_EQ(statements[1].took(), 0);
  EXPECT_THAT(run.finish().verdicts(), IsEmpty());
}

TEST(ARouterThatGotNoAck, SaysUnsureWhetherOrNotThePacketCrossed) {
  for (const bool crossed : {false, true}) {
    RogueRun run("n1", kShort);
    run.on_datagram = [&](RouterId from, RouterId to) {
      return link_between(from, to) != link_between(id("m2"), id("m3")) || (crossed && from == id("m2"));
    };
    const std::string header = run.send_packet(route({"n1", "m2", "m3"}));
    run.wait(1s);
    run.on_datagram = nullptr;
    run.wait(2s);
    run.ask(header);
    run.wait(1s);
    const auto statements = run.last_testimony();
    ASSERT_THAT(statements, SizeIs(2));
    EXPECT_EQ(statements[0].unsure(), 1);
    EXPECT_EQ(statements[1].took(), crossed);
    EXPECT_THAT(run.finish().verdicts(), IsEmpty());
  }
}

// The ends exchange a report, under a tag, instead of signed summaries.
TEST(AReportThatAllIsWellUnderTheWrongKey, CountsAsNoReport) {
  RogueRun run("m2", kShort);
  run.on_transit = [](Scene& scene, const wire::Packet& packet) { return !is_struck(scene, packet); };
  run.on_report = [](Scene& scene, Bytes frame) {
    const wire::Report real = wire::Report::parse(frame).value();
    if (real.anomalies.empty()) return true;
    const wire::PairKey key = scene.key_shared_with(real.route.ingress()).value();
    scene.router.send_frame(id("m1"),
                            wire::Report::write(real.route.copy(), real.run, real.first, real.count, {}, key));
    return false;
  };
  run.wait(8s);
  EXPECT_GT(run.rejects("m0", "bad_tag"), 0);
  EXPECT_FALSE(run.stream_passes("m2"));
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

// Loss notes hold sequence numbers, not digests. The nearest trick is to note all that is missing, and to write the far
// end's word as well.
TEST(ALossNoteWithAForgedWitness, ExplainsNothing) {
  RogueRun run("m2", kShort);
  run.on_transit = [](Scene& scene, const wire::Packet& packet) { return !is_struck(scene, packet); };
  run.on_report = [](Scene& scene, Bytes frame) {
    const wire::Report report = wire::Report::parse(frame).value();
    const wire::PairKey key = scene.key_shared_with(report.route.ingress()).value();
    const auto position = static_cast<uint8_t>(report.route.position_of(id("m2")).value());
    Buffer noted(frame.begin(), frame.end());
    report.add_note(noted, {static_cast<uint8_t>(position + 1), 1h}, key);
    report.add_note(noted, {position, 1h, report.anomalies.missing}, key);
    return !scene.router.send_frame(report.route[position - 1], noted);
  };
  EXPECT_THAT(run.finish().verdicts(), Contains("accused:m2:m3"));
}

TEST(APacketSentThreeTimes, IsNotTakenForOneAndIsDeliveredOnce) {
  RogueRun run("m2", kShort);
  run.on_transit = [](Scene& scene, const wire::Packet& packet) {
    const RouterId next = Hop::of(id("m2"), packet.header.route).value().downstream;
    for (int extra = is_struck(scene, packet) ? 2 : 0; extra > 0; --extra) scene.router.send_frame(next, packet.bytes);
    return true;
  };
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.verdicts(), Contains("accused:m2:m3"));
  EXPECT_EQ(outcome.loss_since(0), 0);
}

TEST(AnAccuserThatLeavesOutANoteOrShowsAWrongKey, IsNotBelieved) {
  RogueRun run("n1", kShort);
  const std::string header = run.send_packet(route({"n1", "m2", "m5"}));  // m2 has no such link, and notes that
  run.ask(header);
  run.wait(1s);
  ASSERT_THAT(run.last_testimony(), SizeIs(1));
  pb::Statement without_note = run.last_testimony()[0];
  ASSERT_THAT(without_note.notes(), SizeIs(1));
  without_note.clear_notes();
  run.act([&](Scene& scene) {
    pb::Signed edited = run.testimonies().back().statements(0);
    edited.set_body(without_note.SerializeAsString());
    pb::Certificate wrong_key = scene.certificate_of(id("m2")).value();
    wrong_key.set_key(scene.gang.me().certificate.key());
    for (const auto& [statement, certificate] : {std::pair{edited, *scene.router.certificate_of(id("m2"))},
                                                 {scene.gang.sign(without_note), scene.gang.sign(wrong_key)}}) {
      pb::Control message;
      *message.mutable_record()->mutable_accusation()->add_statements() = statement;
      *message.mutable_record()->mutable_accusation()->add_certificates() = certificate;
      scene.send(id("m1"), message);
    }
  });
  run.wait(1s);
  EXPECT_EQ(run.rejects("m1", "bad_signature") + run.rejects("m1", "malformed"), 2);
  EXPECT_THAT(run.finish().verdicts(), IsEmpty());
}

// No statement waits for an ACK. What a neighbour can withhold is its answer to a trace.
TEST(ANeighbourThatWithholdsItsAnswer, DelaysNoOtherAndNotForLong) {
  RogueRun run("n1", with(kShort, {"{at_s: 0, attack: {routers: [m3], action: none, cover: silence}}"}));
  run.wait(100ms);
  const std::string withheld = run.send_packet(route({"n1", "m2", "m3", "m4"}));
  const std::string answered = run.send_packet(route({"n1", "m2", "s2"}));
  run.wait(300ms);
  run.ask(withheld);
  run.ask(answered);
  run.wait(100ms);
  ASSERT_THAT(run.testimonies(), SizeIs(1));
  EXPECT_THAT(run.last_testimony(), SizeIs(2));
  run.wait(2 * limits::kTraceHopWait);
  ASSERT_THAT(run.testimonies(), SizeIs(2));
  EXPECT_THAT(run.last_testimony(), SizeIs(1));
}

TEST(APacketInventedForAnIngressThatSentNothing, IsTracedBackByTheEgress) {
  RogueRun run("m2", kSilent);
  run.act([](Scene& scene) { scene.router.send_frame(id("m3"), seal_packet(scene, route({"n1", "m2", "m3", "m4"}))); });
  EXPECT_THAT(run.finish().verdicts(), ElementsAre("accused:m2:m3"));
}

TEST(PacketsTimedToExpireFarAway, AreNotDroppedAndCountAgainstNoCorrectLink) {
  RogueRun run("n1", {.duration_s = 30});
  for (Duration age = limits::kLifetime - 60ms; age < limits::kLifetime + 20ms; age += 500us) {
    const std::string header = run.send_packet(route({"n1", "m2", "m3", "m4", "m5", "m6"}), age);
    run.wait(100ms);
    run.ask(header);
  }
  for (const char* later : {"m2", "m3", "m4", "m5", "m6"}) EXPECT_EQ(run.drops(later, "expired"), 0) << later;
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

TEST(WallClocksThatJump, CostNoPacketAndNoEpoch) {
  const Outcome run(with(kShort, {"{at_s: 2, clock_step: {routers: [m0, m3], by_ms: -3600000}}",
                                  "{at_s: 4, clock_step: {routers: [m2, m6], by_ms: 10000}}"}));
  EXPECT_THAT(run.verdicts(), IsEmpty());
  EXPECT_EQ(run.loss_since(0), 0);
  EXPECT_GE(run.epochs_sealed_since(5), 7);
}

TEST(ARouterThatWritesEveryRecordAndSpraysRuns, FillsNoLedgerAndNoEgress) {
  RogueRun run("n1", {.duration_s = 25});
  for (uint32_t version = 1; version <= 2 * kLossyForGood; ++version) {
    run.act([&](Scene& scene) {
      for (uint16_t neighbor = 0; neighbor < 21; ++neighbor) {
        scene.send(id("m1"), link_verdict(scene, RouterId{neighbor}, version, proper_epoch(scene)));
      }
      for (int packet = 0; packet < 20; ++packet)
        scene.router.send_frame(id("m2"), seal_packet(scene, route({"n1", "m2"})));
    });
  }
  const uint64_t reports_before = run.rejects("n1", "unexpected");
  run.wait(5s);
  EXPECT_GE(run.router("m2").counters().copies_absorbed(), 1000);
  EXPECT_LT(run.rejects("n1", "unexpected") - reports_before, 500) << "each run that is kept draws one report";
  run.wait(10s);
  EXPECT_THAT(run.router("s6").status(Router::Detail::kBrief).ledger_records(),
              testing::AllOf(testing::Ge(4), testing::Le(5 + 4)))
      << "one for each of the five slots that it writes, and at most one from each neighbour";
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

TEST(LossyAndCleanInDifferentOrders, EndTheSameEverywhere) {
  for (const uint32_t first : {1, 2}) {
    RogueRun run("n1", {.duration_s = 15});
    run.act([&](Scene& scene) {
      scene.send(id("n0"), link_verdict(scene, id("m1"), first, proper_epoch(scene)));
      scene.send(id("n2"), link_verdict(scene, id("m1"), first + 1, proper_epoch(scene) + 2));
    });
    run.wait(10s);
    for (const std::string_view name : {"n0", "n2", "m0", "s6"}) {
      EXPECT_EQ(run.router(name).status(Router::Detail::kBrief).exclusions_size(), first - 1) << name;
    }
    EXPECT_TRUE(run.finish().keeps_the_promises());
  }
}

TEST(EvidenceAgainstAPardonedKey, DoesNotReturnUnderAnotherEpoch) {
  RogueRun run("n1", with({.duration_s = 25},
                          {"{at_s: 1, for_s: 3, attack: {routers: [m2], action: drop, rate: 0.1, cover: none}}",
                           "{at_s: 6, pardon: [m2]}"}));
  pb::Control evidence;
  run.on_control_in = [&](const pb::Control& message) {
    if (message.record().has_accusation()) evidence = message;
    return true;
  };
  run.wait(15s);
  ASSERT_TRUE(evidence.has_record());
  for (const int shift : {-100, 0, 10}) {
    run.act([&](Scene& scene) {
      evidence.mutable_record()->set_epoch(scene.epoch() + shift);
      scene.broadcast(evidence);
    });
  }
  run.wait(5s);
  EXPECT_THAT(run.router("m1").status(Router::Detail::kBrief).exclusions(), IsEmpty());
  EXPECT_THAT(run.finish().verdicts(), ElementsAre("convicted:m2"));
}

// Such a verdict would wait behind the link's, and then stand for ten minutes on a mesh that is at rest.
TEST(TwoNeighboursThatDieTogetherTwice, LeaveNoVerdictOnASegmentThroughThem) {
  sim::Simulation run(scenario::parse_scenario(R"(
name: pair
duration_s: 85
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: s, from: a, to: d, pps: 200, size: 200}]}
events: [{at_s: 20, crash: [b, c], for_s: 3}, {at_s: 40, crash: [b, c], for_s: 3}]
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 1}
    - {ends: [b, c], cost: 1, delay_ms: 1}
    - {ends: [c, d], cost: 1, delay_ms: 1}
)"));
  run.run_until(80s);
  EXPECT_THAT(run.router("a")->status(Router::Detail::kBrief).exclusions(), IsEmpty());
}

TEST(ARouterWithAFullDisk, TakesItsLinksDownInsteadOfKeepingAVerdictFromThem) {
  Arena arena = with(kShort, {"{at_s: 5.9, disk_full: [m3]}"});
  sim::Simulation run(arena.attack(1, "action: drop, rate: 0.5, cover: none").scenario());
  run.run_until(9s);
  const pb::Status status = run.router("m3")->status(Router::Detail::kBrief);
  EXPECT_EQ(status.state(), "failed");
  for (const pb::Neighbor& neighbor : status.neighbors()) EXPECT_EQ(neighbor.state(), "down");
  EXPECT_THAT(status.exclusions(), IsEmpty());
  EXPECT_THAT(run.router("m4")->status(Router::Detail::kBrief).exclusions(), SizeIs(1));
}

TEST(ARouterWithAFullDisk, DoesNotHoldTheLinksThatItClosedAgainstItsNeighbours) {
  const Arena arena = with({.duration_s = 35}, {"{at_s: 2, disk_full: [m3], for_s: 10}", "{at_s: 3, pardon: [s6]}",
                                                "{at_s: 25, crash: [m2], for_s: 3}"});
  sim::Simulation run(arena.scenario());
  run.run_until(11s);
  const pb::Status status = run.router("m3")->status(Router::Detail::kBrief);
  EXPECT_EQ(status.state(), "failed");
  for (const pb::Neighbor& neighbor : status.neighbors()) EXPECT_EQ(neighbor.state(), "down");
  run.run_until(32s);
  EXPECT_THAT(run.router("m3")->status(Router::Detail::kBrief).exclusions(), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
