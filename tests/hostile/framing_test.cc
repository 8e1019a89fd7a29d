// Attackers that want a link between two correct routers accused, or called lossy. See journal/hostile-review.md.
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/certificate.h"

namespace tallymesh::attack {
namespace {

const Route kFarRoute = route({"n1", "m2", "m3", "m4", "m5"});

TEST(AnArchivistThatStampsAndAsksAtTheEdgesOfEveryMemory, FramesNobody) {
  RogueRun run("n1", {.duration_s = 26});
  run.wait(kAttackTime);
  std::vector<std::string> stamps;
  for (int round = 0; round < 4; ++round) {
    for (const Duration age : {-2010ms, -1030ms, -990ms, -950ms, -260ms, -240ms, 490ms, 950ms, 990ms, 1030ms}) {
      stamps.push_back(run.send_packet(kFarRoute, age));
      run.wait(60ms);
    }
  }
  for (size_t turn = 0; turn < 170; ++turn) {
    run.act([&](Scene& scene) {
      const std::string& stamp = stamps[7 * turn % stamps.size()];
      pb::Statement claim = claim_of_passing(scene, kFarRoute[1], stamp);
      claim.set_age_ms(turn);  // so that no question is a replay
      scene.send(kFarRoute[1], open_trace(scene, stamp, claim));
    });
    run.wait(50ms);
  }
  EXPECT_GT(run.testimonies().size(), 100);
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

TEST(ABlinderThatSendsStampsFromLastWeekAndTheNextFewDays, BlindsItsNeighbourToItsOwnLinkAlone) {
  RogueRun run("n1", {.duration_s = 16});
  run.wait(kAttackTime);
  run.send_packet(kFarRoute, 24h * 7);
  for (int hours = 1; hours < 50; ++hours) run.send_packet(kFarRoute, -hours * 1h);
  for (int occasion = 0; occasion < 6; ++occasion) {
    const std::string stamp = run.send_packet(kFarRoute);
    run.wait(900ms);
    run.ask(stamp);
  }
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

// The rogue keeps some packets back, and with them the traces that many correct askers then send. It passes each trace
// on under an honest statement of its own, at a moment and as often as `Trick` likes.
class Provocateur {
 public:
  struct Kept {
    Buffer packet;
    pb::Control trace;
    RouterId next;
    MeshTime stamped;
    int steps = 0;
  };
  using Trick = std::function<void(Scene&, Kept&)>;

  Outcome run(const Trick& trick) {
    run_.wait(kAttackTime);
    run_.on_transit = [&](Scene& scene, const wire::Packet& packet) { return !keep(scene, packet); };
    run_.on_control_in = [&](const pb::Control& message) { return !keep(message); };
    for (int turn = 0; turn < 1200; ++turn) {
      run_.act([&](Scene& scene) {
        for (auto& [stamp, kept] : kept_) {
          if (kept.trace.has_trace()) trick(scene, kept);
        }
      });
    }
    return run_.finish();
  }

  static void pass_on(Scene& scene, const Kept& kept) {
    pb::Control message = kept.trace;
    pb::Statement says = claim_of_passing(scene, kept.next, message.trace().subject());
    says.clear_took();
    says.clear_passed();
    *message.mutable_trace()->mutable_statement() = scene.gang.sign(says);
    scene.send(kept.next, message);
  }

 private:
  bool keep(Scene& scene, const wire::Packet& packet) {
    const wire::RouteView& route = packet.stamp.route;
    const size_t position = route.position_of(id("m2")).value();
    if (position + 3 >= route.size() || !scene.dice.chance(0.1)) return false;
    kept_[std::string(as_text(packet.stamp.bytes))] = {{packet.bytes.begin(), packet.bytes.end()},
                                                       {},
                                                       route[position + 1],
                                                       wire::nearest(packet.stamp.time, scene.router.mesh_time())};
    return true;
  }
  bool keep(const pb::Control& message) {
    const auto kept = kept_.find(message.trace().subject());
    if (kept != kept_.end()) kept->second.trace = message;
    return kept != kept_.end();
  }

  RogueRun run_{"m2", {.f = 1, .duration_s = 32, .background_pps = 300}};
  std::map<std::string, Kept> kept_;
};

TEST(AProvocateur, GainsNothingByReplayingOtherAskersTraces) {
  const auto replay = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps == 0) scene.router.send_frame(kept.next, kept.packet);
    if (++kept.steps == 20 || kept.steps == 30) Provocateur::pass_on(scene, kept);
  };
  EXPECT_TRUE(Provocateur().run(replay).keeps_the_promises());
}

TEST(AProvocateur, GainsNothingByKeepingEachPacketInFlightWhileItIsTraced) {
  const auto chase = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps < 20) scene.router.send_frame(kept.next, kept.packet);
    if (++kept.steps == 2) Provocateur::pass_on(scene, kept);
  };
  EXPECT_TRUE(Provocateur().run(chase).keeps_the_promises());
}

TEST(AProvocateur, GainsNothingByHoldingEachTraceUntilTheNextRouterButOneFindsItTooOld) {
  const auto dawdle = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps == 0) scene.router.send_frame(kept.next, kept.packet), ++kept.steps;
    const Duration too_old = RouterConfig().interval + limits::kTraceAge + limits::kLogSlack / 2;
    const Duration age = scene.router.mesh_time() - kept.stamped;
    if (kept.steps == 1 && age > too_old - scene.dice.below(100) * 1ms) Provocateur::pass_on(scene, kept), ++kept.steps;
  };
  EXPECT_TRUE(Provocateur().run(dawdle).keeps_the_promises());
}

// Tells a neighbour that all the rogue's links are down, and then that they are up. `nth` counts within one poll.
void flicker_at(Scene& scene, RouterId neighbor, const pb::Control& meanwhile = {}, uint64_t nth = 0) {
  pb::Advertisement up = all_links_up(scene);
  pb::Advertisement down = up;
  down.clear_up();
  down.set_sequence(up.sequence() + 2 * nth);
  up.set_sequence(down.sequence() + 1);
  for (const auto& message : {as_control(scene.gang.sign(down)), meanwhile, as_control(scene.gang.sign(up))}) {
    scene.send(neighbor, message);
  }
}

void flicker(Scene& scene) {
  for (const RouterId neighbor : scene.router.neighbors_up()) flicker_at(scene, neighbor);
}

// Its neighbours see its links go down and up in one breath, and relay only the last word. So they would excuse what
// the routers behind them do not, and those would take them for accomplices.
TEST(AFlickererThatOnlyItsNeighboursSeeGoDown, IsStillTheOneCalledLossy) {
  RogueRun run("m3", {.duration_s = 24, .background_pps = 300});
  run.wait(kAttackTime);
  run.on_transit = [](Scene& scene, const wire::Packet&) { return !scene.dice.chance(0.05); };
  run.on_control_in = [](const pb::Control& message) { return !message.has_trace(); };
  for (int second = 0; second < 14; ++second) {
    run.act(flicker);
    run.wait(980ms);
  }
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), testing::Contains("lossy:m2:m3"));
}

TEST(AFlickererThatPutsTheSilenceOnItsFarSide, IsStillTheOneCalledLossy) {
  RogueRun run("m3", {.duration_s = 24, .background_pps = 300});
  run.wait(kAttackTime);
  run.on_transit = [](Scene& scene, const wire::Packet&) { return !scene.dice.chance(0.05); };
  run.on_control_out = [](pb::Control& message) {
    if (message.has_trace()) message.Clear();
  };
  for (int second = 0; second < 14; ++second) {
    run.act(flicker);
    run.wait(980ms);
  }
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), testing::Contains("lossy:m3:m4"));
}

TEST(AFlickererWhoseFarLinkIsDownJustWhileItsTestimonyIsJudged, IsStillTheOneCalledLossy) {
  RogueRun run("m3", {.duration_s = 24, .background_pps = 300});
  run.wait(kAttackTime);
  std::vector<pb::Control> held;
  run.on_transit = [](Scene& scene, const wire::Packet&) { return !scene.dice.chance(0.05); };
  run.on_control_out = [&](pb::Control& message) {
    if (message.has_testimony()) held.push_back(message);
    if (message.has_testimony() || message.has_trace() || message.has_record()) message.Clear();
  };
  for (int turn = 0; turn < 700; ++turn) {
    run.act([&](Scene& scene) {
      for (uint64_t nth = 0; const pb::Control& testimony : std::exchange(held, {})) {
        const auto says = wire::peek<pb::Statement>(testimony.testimony().statements(0)).value();
        flicker_at(scene, wire::router_id(says.upstream().router()), testimony, nth++);
      }
    });
  }
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), testing::Contains("lossy:m3"));
}

TEST(ABursterThatOverflowsAFarQueueForAnInstant, IsBorneOutByTheFarEnd) {
  RogueRun run("n1", {.duration_s = 16, .victim_pps = 20, .background_pps = 0, .narrow_link_mbps = 0.5});
  run.wait(kAttackTime);
  for (const Duration age : {-990ms, -260ms, -245ms, -245ms, -245ms, 0ms, 900ms, 980ms}) {
    Buffer last;
    run.act([&](Scene& scene) {
      for (int packet = 0; packet < 200; ++packet) {
        scene.router.send_frame(kFarRoute[1], last = seal_packet(scene, kFarRoute, age));
      }
    });
    run.wait(900ms);
    run.ask(std::string(as_text(wire::Stamp::parse(last).value().bytes)));
  }
  EXPECT_GT(run.drops("m2", "overflow"), 8);
  EXPECT_THAT(run.finish().verdicts(), testing::IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
