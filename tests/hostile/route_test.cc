// A router that writes routes of its own choosing, in any name.
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/certificate.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const Arena kQuiet{.duration_s = 12, .victim_pps = 1, .background_pps = 0, .network = "clock_skew_ms: 50"};

// A statement that does not add up convicts its signer.
void confess(Scene& scene) {
  pb::Statement statement = claim_of_passing(scene, id("m4"), "anything");
  statement.clear_passed();
  pb::Control message;
  message.mutable_record()->set_epoch(proper_epoch(scene));
  *message.mutable_record()->mutable_accusation()->add_statements() = scene.gang.sign(statement);
  *message.mutable_record()->mutable_accusation()->add_certificates() = scene.gang.me().envelope;
  scene.broadcast(message);
}

TEST(ARouteThatLoopsOrIsNotCertified, EndsAtTheFirstCorrectRouter) {
  RogueRun run("n1", kQuiet);
  run.send_packet(route({"n1", "m2", "m3", "m4", "n4", "m4", "m5"}));
  run.send_packet(route({"n1", "m2", "m3", "m6"}));
  run.act([](Scene& scene) { scene.router.send_frame(id("m2"), seal_packet(scene, route({"s6", "n1", "m2", "m3"}))); });
  run.wait(1s);
  EXPECT_EQ(run.drops("m2", "bad_route"), 3);
  EXPECT_THAT(run.finish().verdicts(), IsEmpty());
}

TEST(AConvictedRouter, IsForwardedForInItsOwnNameOnly) {
  RogueRun run("m3", kQuiet);
  const auto send_both = [](Scene& scene) {
    scene.router.send_frame(id("m4"), seal_packet(scene, route({"m3", "m4", "m5"})));
    scene.router.send_frame(id("m4"), seal_packet(scene, route({"m2", "m3", "m4", "m5"})));
  };
  run.act(confess);
  run.wait(1s);
  const uint64_t before = run.drops("m4", "barred");
  run.act(send_both);
  run.wait(100ms);
  EXPECT_EQ(run.drops("m4", "barred"), before + 1);
  EXPECT_EQ(run.router("m5").counters().copies_absorbed(), 1);
  EXPECT_THAT(run.finish().verdicts(), ElementsAre("convicted:m3"));
}

TEST(AConvictedRouter, IsRefusedOnARouteThatWasInUseUntilThen) {
  RogueRun run("m3", kQuiet);
  run.wait(3s);
  ASSERT_TRUE(run.stream_passes("m3"));
  run.act(confess);
  run.wait(1s);
  const uint64_t before = run.drops("m4", "barred");
  run.act([](Scene& scene) {
    scene.router.send_frame(id("m4"), seal_packet(scene, route({"m0", "m1", "m2", "m3", "m4", "m5", "m6"})));
  });
  run.wait(100ms);
  EXPECT_EQ(run.drops("m4", "barred"), before + 1);
}

// Its conviction may then be so large that it is only offered, and the far ingress may not have heard of it yet.
TEST(AConvictedRouter, IsRefusedLaterFarFromTheIngressWhereFIsHigh) {
  for (const int f : {7, 8}) {
    Arena arena = kQuiet;
    arena.f = f;
    RogueRun run("m3", arena);
    const auto is_refused = [&] {
      const uint64_t before = run.drops("m4", "barred");
      run.act([](Scene& scene) {
        scene.router.send_frame(id("m4"), seal_packet(scene, route({"m0", "m1", "m2", "m3", "m4", "m5", "m6"})));
      });
      run.wait(50ms);
      return run.drops("m4", "barred") > before;
    };
    run.act(confess);
    run.wait(500ms);
    EXPECT_EQ(is_refused(), f == 7);
    run.wait(450ms);
    EXPECT_TRUE(is_refused());
  }
}

TEST(AConvictedRouter, GainsNoTimeByMakingUpALongRoute) {
  Arena arena = kQuiet;
  arena.f = 8;
  RogueRun run("m3", arena);
  run.act(confess);
  run.wait(1300ms);  // the far end of the mesh is seven links from m4 at most, and this route has twelve before it
  run.act([](Scene& scene) {
    const Route winding = route({"s5", "s4", "s3", "s2", "s1", "s0", "m0", "n0", "n1", "m2", "n2", "m3", "m4", "m5"});
    scene.router.send_frame(id("m4"), seal_packet(scene, winding));
  });
  run.wait(50ms);
  EXPECT_EQ(run.drops("m4", "barred"), 1);
}

TEST(AConvictedRouter, CannotFillLinksWithReportsInAnothersName) {
  RogueRun run("m3", kQuiet);
  run.act(confess);
  run.wait(1s);
  run.on_poll = [](Scene& scene) {
    Buffer report =
        wire::Report::write(route({"m1", "m2", "m3", "m4"}), {}, 0, 1, {}, *scene.key_shared_with(id("m1")));
    report.resize(1000);
    for (int sent = 0; sent < 10; ++sent) scene.router.send_frame(id("m2"), report);
  };
  run.wait(5s);
  EXPECT_GT(run.rejects("m2", "off_route"), 1000);
  EXPECT_LT(run.rejects("m1", "unexpected"), 100);
}

TEST(ARefusal, IsHeldAgainstNoCorrectRouterHoweverOftenItIsAskedAbout) {
  RogueRun run("n1", {.duration_s = 20, .victim_pps = 1, .background_pps = 0, .network = "clock_skew_ms: 50"});
  run.wait(6s);
  for (int round = 0; round < 10; ++round) {
    run.ask(run.send_packet(route({"n1", "m2", "m3", "m6"})));
    run.wait(1s);
    const auto statements = run.last_testimony();
    ASSERT_THAT(statements, SizeIs(2));
    ASSERT_THAT(statements[0].notes(), SizeIs(1));
    EXPECT_EQ(statements[0].notes(0).reason(), pb::Statement::REFUSED);
  }
  EXPECT_THAT(run.finish().verdicts(), IsEmpty());
}

TEST(ARouteFromAPardonedRouter, IsHeldAgainstNoneOfTheRoutersThatRestartedTogether) {
  RogueRun run("m1", {.duration_s = 70,
                      .victim_pps = 1,
                      .background_pps = 0,
                      .network = "clock_skew_ms: 50",
                      .events = {"{at_s: 1.5, partition: [n0], for_s: 100}", "{at_s: 2, pardon: [n0]}",
                                 "{at_s: 4, crash: [n3, m3, s3, n4, m4, s4, n5, m5, s5, n6, m6, s6], for_s: 2}"}});
  run.wait(20s);
  while (run.now() < 65s) {
    run.act([](Scene& scene) {
      scene.router.send_frame(id("m2"), seal_packet(scene, route({"n0", "m1", "m2", "m3", "m4", "m5", "m6"})));
    });
  }
  for (const char* name : {"m2", "m3", "m4", "m5", "m6"}) EXPECT_EQ(run.drops(name, "bad_route"), 0) << name;
  EXPECT_THAT(run.finish().verdicts(), testing::Each(testing::HasSubstr(":m1")));
}

TEST(AnEarlierCertificateOfADeadKey, MakesNoRestartedRouterRefuseWhatOthersPassOn) {
  const Arena arena{.duration_s = 70,
                    .victim_pps = 1,
                    .background_pps = 0,
                    .network = "clock_skew_ms: 50",
                    .events = {"{at_s: 1, pardon: [n0]}", "{at_s: 6, partition: [n0], for_s: 100}",
                               "{at_s: 7, pardon: [n0]}", "{at_s: 9, crash: [m2], for_s: 2}"}};
  const scenario::Plan plan(arena.scenario());
  pb::Certificate earlier = wire::peek<pb::Certificate>(plan.certificate(id("n0"))).value();
  earlier.clear_links();  // its first, from before it had these
  RogueRun run("m1", arena);
  run.wait(10s);
  run.on_control_out = [&](pb::Control& message) {
    auto says = wire::peek<pb::Advertisement>(message.advertisement());
    if (message.has_advertisement() && says->router() == number(id("n0"))) {
      says->set_serial(earlier.serial());
      *message.mutable_advertisement() = wire::sign(*says, crypto::SecretKey(plan.key_seed(id("n0"))));
    } else if (wire::peek<pb::Certificate>(message.certificate())->name() == "n0") {
      *message.mutable_certificate() = wire::sign(earlier, plan.operator_key());
    }
  };
  run.on_datagram = [&](RouterId from, RouterId to) { return to != id("m2") || from == id("m1") || run.now() > 12s; };
  run.wait(10s);  // the rogue was the first to reach m2
  while (run.now() < 65s) {
    run.act([](Scene& scene) {
      scene.router.send_frame(id("s1"), seal_packet(scene, route({"n0", "m1", "s1", "m2", "m3"})));
    });
  }
  EXPECT_EQ(run.drops("m2", "bad_route"), 0);
  EXPECT_THAT(run.finish().verdicts(), testing::Each(testing::HasSubstr(":m1")));
}

TEST(ARefusal, IsNoCoverOnASoundRoute) {
  RogueRun run("m3", {});
  run.wait(kAttackTime);
  run.on_transit = [](Scene& scene, const wire::Packet& packet) {
    if (packet.header.route.ingress() != id("m0") || !scene.dice.chance(0.02)) return true;
    scene.router.note_loss(packet, pb::Statement::REFUSED);
    return false;
  };
  run.wait(2s);
  EXPECT_FALSE(run.stream_passes("m3"));
  const Outcome outcome = run.finish();
  EXPECT_LT(outcome.time_to_exclude(), 60);
  EXPECT_TRUE(outcome.keeps_the_promises());
}

// Each question has the link's frames searched, to see whether its packet is among them.
TEST(AnAskerThatFillsALinkWithFramesInFlight, PaysForEachSearchOfThem) {
  for (const int frames : {0, 80'000}) {
    Arena arena = kQuiet;
    arena.events = {"{at_s: 0, impair: {links: [[m2, m3]], delay_ms: 100}}"};
    RogueRun run("n1", arena);
    std::vector<std::string> headers(60);
    for (std::string& header : headers) header = run.send_packet(route({"n1", "m2", "m3"}));
    run.wait(500ms);
    run.act([&](Scene& scene) {
      const Buffer frame = seal_packet(scene, route({"n1", "m2", "m3"}));
      for (int sent = 0; sent < frames; ++sent) scene.router.send_frame(id("m2"), frame);
    });
    run.act([&](Scene& scene) {
      for (const std::string& header : headers) {
        scene.send(id("m2"), open_trace(scene, header, claim_of_passing(scene, id("m2"), header)));
      }
    });
    run.wait(2s);
    ASSERT_THAT(run.testimonies(), SizeIs(headers.size()));
    const auto refused = std::ranges::count(run.testimonies(), 1, &pb::Testimony::statements_size);
    EXPECT_TRUE(frames == 0 ? refused == 0 : refused > 10) << refused;
    EXPECT_THAT(run.finish().blame(), testing::Each(testing::HasSubstr("n1")));
  }
}

}  // namespace
}  // namespace tallymesh::attack
