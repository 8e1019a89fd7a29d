// Attackers that want a customer's packets to stay lost, an epoch to split, or a router to run out of something.
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/certificate.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

bool is_victims(const wire::Packet& packet) {
  return packet.header.route.ingress() == id("m0") && packet.header.route.egress() == id("m6");
}

bool spares(Scene& scene, const wire::Packet& packet) { return !is_victims(packet) || !scene.dice.chance(0.03); }

void keep_up(RogueRun& run, Duration time, const std::function<void(Scene&)>& action) {
  for (int turn = 0; turn < time / kPollPeriod; ++turn) run.act(action);
}

// A packet that nobody sealed.
Buffer forge(Scene& scene, const Route& route, wire::RunId run, uint32_t sequence, size_t bytes) {
  Buffer frame;
  wire::RouteHeader::put(frame, route, run, sequence, wire::header_time(scene.router.mesh_time()), true);
  append(frame, as_bytes(scene.dice.junk(wire::kPacketTagSize + bytes)));
  return frame;
}

void expect_the_victim_safe(RogueRun& run, double from_second) {
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
  EXPECT_LT(outcome.loss_since(from_second), 0.002);
}

TEST(AParrotThatAnswersBadReportsWithOldGoodOnes, IsLeft) {
  RogueRun run("m3", {.duration_s = 20});
  Buffer good;
  run.on_report = [&](Scene& scene, Bytes frame) {
    const wire::Report report = wire::Report::parse(frame).value();
    if (report.route.ingress() != id("m0") || report.route.egress() != id("m6")) return true;
    if (report.anomalies.empty()) return good.assign(frame.begin(), frame.end()), true;
    scene.router.send_frame(Hop::of(id("m3"), report.route).value().upstream, good);
    return false;
  };
  run.wait(kAttackTime);
  run.on_transit = spares;
  expect_the_victim_safe(run, 12);
}

// The trail seems to end in silence at a correct router beyond it.
TEST(ATruncatorThatCutsTestimonyFarBeyondItself, IsLeftAndNotOnlyItsScapegoats) {
  RogueRun run("m2", {.duration_s = 30});
  run.wait(kAttackTime);
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (spares(scene, packet)) return true;
    // A stand-in that dies at the egress makes every statement on the way say that the route header passed.
    Buffer stand_in(packet.bytes.begin(), packet.bytes.end());
    stand_in.back() ^= 1;
    scene.router.send_frame(scene.hop_of(packet.bytes).value().downstream, stand_in);
    return false;
  };
  run.on_control_in = [](const pb::Control& message) { return message.trace().question() != pb::SURPLUS; };
  run.on_control_out = [](pb::Control& message) {
    while (message.testimony().statements_size() > 3) message.mutable_testimony()->mutable_statements()->RemoveLast();
  };
  expect_the_victim_safe(run, 16);
}

// A router whose link has just gone down may have died, and routes avoid it for a moment.
TEST(ASteererThatKeepsCastingDoubtOnEveryWayRoundIt, IsLeft) {
  RogueRun run("m3", {.duration_s = 24, .background_pps = 0});
  run.wait(kAttackTime);
  run.on_transit = spares;
  run.on_statement = [](pb::Statement& statement) { statement.set_busy(true); };
  for (int turn = 0; turn < 34; ++turn) {
    run.act([&](Scene& scene) {
      pb::Advertisement says = all_links_up(scene);
      for (int index = 0; const auto& link : scene.gang.me().certificate.links()) {
        const bool is_its_turn = link.name() == (turn % 2 ? "n3" : "n2") || link.name() == (turn % 2 ? "s3" : "s2");
        if (is_its_turn) says.mutable_up()->front() ^= 1 << index;
        ++index;
      }
      scene.broadcast(as_control(scene.gang.sign(says)));
    });
    run.wait(500ms);
  }
  expect_the_victim_safe(run, 14);
}

TEST(AVentriloquistThatForgesTheVictimsRunFromAnotherRoute, MovesNothing) {
  RogueRun run("m3", {.duration_s = 14});
  std::optional<wire::RunId> victims_run;
  run.on_transit = [&](Scene&, const wire::Packet& packet) {
    if (is_victims(packet)) victims_run = packet.header.run;
    return true;
  };
  run.wait(kAttackTime);
  keep_up(run, 6s, [&](Scene& scene) {
    const Route elsewhere = route({"m0", "m3", "n3", "n4", "n5", "m6"});
    for (const uint32_t sequence : {0U, static_cast<uint32_t>(scene.dice.below(4000)), (1U << 31) - 1}) {
      scene.router.send_frame(id("n3"), forge(scene, elsewhere, victims_run.value(), sequence, 40));
    }
  });
  expect_the_victim_safe(run, 0);
}

TEST(ADropperThatSpendsTheEgressesTracesOnDecoys, IsLeft) {
  RogueRun run("m3", {.duration_s = 18});
  run.wait(kAttackTime);
  run.on_transit = spares;
  keep_up(run, 11s, [](Scene& scene) {
    for (int decoy = 0; decoy < 5; ++decoy) {
      const Route made_up{id("m0"), wire::router_id(100 + scene.dice.below(60000)), id("m3"), id("m4"), id("m5"),
                          id("m6")};
      scene.router.send_frame(id("m4"), forge(scene, made_up, wire::RunId{}, 0, 40));
    }
  });
  expect_the_victim_safe(run, 10);
}

// Its packets end at a link that does not exist, so no egress ever asks where they came from.
TEST(AHogThatFillsACorrectLinkInTheNamesOfManyIngresses, IsEscaped) {
  RogueRun run("n2", {.duration_s = 40, .background_pps = 0, .narrow_link_mbps = 2});
  run.wait(kAttackTime);
  keep_up(run, 34s, [](Scene& scene) {
    for (int packet = 0; packet < 30; ++packet) {
      const Route made_up{wire::router_id(100 + scene.dice.below(60000)), id("n2"), id("m2"), id("m3"), id("s6")};
      scene.router.send_frame(id("m2"), forge(scene, made_up, wire::RunId{}, 0, 400));
    }
  });
  expect_the_victim_safe(run, 36);
}

TEST(AHogThatFillsACorrectLinkWithReports, IsEscaped) {
  RogueRun run("n2", {.duration_s = 40, .background_pps = 0, .narrow_link_mbps = 2});
  run.wait(kAttackTime);
  keep_up(run, 34s, [](Scene& scene) {
    const Route backwards = route({"s6", "m3", "m2", "n2", "m0"});
    Buffer report = wire::Report::write(backwards, {}, 0, 1, {}, scene.key_shared_with(id("m0")).value());
    report.resize(400);
    for (int copy = 0; copy < 30; ++copy) scene.router.send_frame(id("m2"), report);
  });
  expect_the_victim_safe(run, 36);
}

// Each router verifies all the statements that come back, out of the budget of the correct link that they come by.
TEST(AWindbagThatAsksAlongTheLongestRoute, TakesASmallShareOfACorrectLinksWork) {
  RogueRun run("n1", {.duration_s = 14, .background_pps = 0});
  const Route tour = route({"n1", "n0", "m0", "s0", "s1", "m1", "m2", "s2", "s3", "m3", "n2",
                            "n3", "n4", "m4", "s4", "s5", "m5", "n5", "n6", "m6", "s6"});
  const auto statements_after = [&](Duration time) {
    for (int turn = 0; turn < time / (2 * kPollPeriod); ++turn) run.ask(run.send_packet(tour));
    double statements = 0;
    for (const pb::Testimony& testimony : run.testimonies()) statements += testimony.statements_size() - 1;
    return statements;
  };
  const double burst = statements_after(6s);
  const double per_second = (statements_after(2s) - burst) / 2;
  EXPECT_GT(per_second, 0);
  EXPECT_LT(per_second, limits::kPublicKeyWorkPerLink / 6);
}

TEST(ASplitterThatTellsOneNeighbourAtATimeAtTheEdgesOfTheEpochWindow, SplitsNoEpoch) {
  RogueRun run("m3", {.duration_s = 45, .background_pps = 0});
  for (uint32_t version = 1; version <= 12; ++version) {
    for (const int ahead : {21, 20, 4, static_cast<int>(version % 5) - 3}) {
      run.act([&](Scene& scene) {
        pb::Control message = link_verdict(scene, id(version % 3 ? "m2" : "m4"), version, scene.epoch() + ahead);
        if (version % 4 == 0) {
          message.set_abridged("link/of/somebody/else");
          message.mutable_record()->mutable_declared()->clear_certificates();
        }
        scene.send(scene.dice.pick(scene.router.neighbors_up()), message);
      });
      run.wait(400ms + version * 30ms);
    }
  }
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_GE(outcome.epochs_sealed_since(0), 10);
}

TEST(APhantomThatAdvertisesUnknownRoutersAndSerials, DelaysNeitherARestartNorAnEpoch) {
  RogueRun run("n2", {.duration_s = 16, .events = {"{at_s: 2, crash: [m3], for_s: 2}"}});
  keep_up(run, 15s, [](Scene& scene) {
    for (int phantom = 0; phantom < 8; ++phantom) {
      pb::Advertisement says = all_links_up(scene);
      says.set_router(scene.dice.below(phantom % 2 ? 21 : 65536));
      says.set_serial(UINT32_MAX - phantom);
      scene.broadcast(as_control(scene.gang.sign(says)));
    }
    pb::Control abridged = link_verdict(scene, id("m2"), 1, proper_epoch(scene));
    abridged.mutable_record()->mutable_declared()->mutable_declaration()->set_body(scene.dice.junk(20));
    abridged.set_abridged(scene.dice.junk(2000));
    scene.broadcast(abridged);
  });
  EXPECT_TRUE(run.stream_passes("m3"));
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_GE(outcome.epochs_sealed_since(11), 5);
}

}  // namespace
}  // namespace tallymesh::attack
