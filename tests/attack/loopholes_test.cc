// Attackers written from a reading of the router's code, each aimed at one of its special cases.
#include <gmock/gmock.h>

#include "attack/rogue.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(ADropperThatIsAlwaysTooBusyToAskFurther, IsExcludedOnceMoreThanFAskersWerePutOff) {
  RogueRun run("m3", {.background_pps = 500});
  run.wait(kAttackTime);
  run.on_transit = [](Scene& scene, const wire::Packet&) { return !scene.dice.chance(0.02); };
  run.on_statement = [](pb::Statement& statement) { statement.set_busy(true); };
  run.wait(10s);
  EXPECT_FALSE(run.stream_passes("m3"));
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), Contains(HasSubstr("m3")));
}

TEST(AnAskerThatMakesCorrectRoutersBusy, GetsNoLinkOfTheirsCalledLossy) {
  RogueRun run("n1", {.duration_s = 34});
  for (int trace = 0; trace < 650; ++trace) {
    const std::string header = run.send_packet(route({"n1", trace % 2 ? "m2" : "n2", "m3", "m4", "m5"}));
    run.ask(header);
  }
  const auto says_busy = [](const pb::Testimony& testimony) {
    return wire::peek<pb::Statement>(*testimony.statements().rbegin()).value().busy();
  };
  EXPECT_GT(std::ranges::count_if(run.testimonies(), says_busy), 60);
  EXPECT_THAT(run.finish().verdicts(), testing::IsEmpty());
}

TEST(ADelayerThatSaysEachHeaderCameFromTheFuture, IsStillLeft) {
  RogueRun run("m2", {.duration_s = 18});
  run.wait(kAttackTime);
  std::vector<Buffer> held;
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (packet.header.route.egress() != id("m6") || !scene.dice.chance(0.05)) return true;
    held.emplace_back(packet.bytes.begin(), packet.bytes.end());
    return false;
  };
  // Reports wait for the packets, so that no trace finds one missing.
  std::vector<Buffer> reports;
  run.on_report = [&](Scene&, Bytes frame) { return reports.emplace_back(frame.begin(), frame.end()), false; };
  run.on_statement = [](pb::Statement& statement) { statement.clear_age_ms(); };
  const auto release = [&](std::vector<Buffer> frames, wire::FrameKind kind) {
    run.act([&](Scene& scene) {
      for (const Buffer& frame : frames) {
        Reader reader(frame);
        const Hop hop = Hop::of(id("m2"), wire::RouteView::read(reader, kind).value()).value();
        scene.router.send_frame(kind == wire::FrameKind::kPacket ? hop.downstream : hop.upstream, frame);
      }
    });
  };
  for (int round = 0; round < 20; ++round) {
    auto packets = std::exchange(held, {});
    auto earlier_reports = std::exchange(reports, {});
    run.wait(500ms);
    release(packets, wire::FrameKind::kPacket);
    release(earlier_reports, wire::FrameKind::kReport);
  }
  EXPECT_FALSE(run.stream_passes("m2")) << "delay moves traffic, and earns no verdict";
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

// One verdict a second, each for an epoch that is about to be sealed.
void spoil_epochs(RogueRun& run, std::string_view neighbor, uint32_t versions) {
  for (uint32_t version = 1; version <= versions; ++version) {
    run.act([&](Scene& scene) {
      scene.broadcast(link_verdict(scene, id(neighbor), version, scene.epoch() - limits::kDelta + 1));
    });
    run.wait(980ms);
  }
}

TEST(AConvictedRouterThatIsAlwaysLate, HasNoEpochSkipped) {
  RogueRun run("m2", {.duration_s = 25});
  run.on_transit = [](Scene&, const wire::Packet&) { return false; };
  run.on_statement = [](pb::Statement& statement) { statement.clear_passed(); };
  run.wait(10s);
  spoil_epochs(run, "m1", 14);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_GE(outcome.epochs_sealed_since(10), 15);
}

TEST(AnUnconvictedRouterThatIsAlwaysLate, StopsTheSealingOnlyUntilItsNeighboursCallItLossy) {
  RogueRun run("n1", {.duration_s = 30});
  spoil_epochs(run, "m1", 29);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), Contains("lossy:n1"));
  EXPECT_GE(outcome.epochs_sealed_since(15), 14);
}

}  // namespace
}  // namespace tallymesh::attack
