// Attackers that want a link between two correct routers accused, or called lossy. See journal/runs/hostile-review.md.
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/certificate.h"

namespace tallymesh::attack {
namespace {

const Route kFarRoute = route({"n1", "m2", "m3", "m4", "m5"});

TEST(AnArchivistThatStampsAndAsksAtTheEdgesOfEveryMemory, FramesNobody) {
  RogueRun run("n1", {.duration_s = 26});
  run.wait(kAttackTime);
  std::vector<std::string> headers;
  for (int round = 0; round < 4; ++round) {
    for (const Duration age : {-2010ms, -1030ms, -990ms, -950ms, -260ms, -240ms, 490ms, 950ms, 990ms, 1030ms}) {
      headers.push_back(run.send_packet(kFarRoute, age));
      run.wait(60ms);
    }
  }
  for (size_t turn = 0; turn < 170; ++turn) {
    run.act([&](Scene& scene) {
      const std::string& header = headers[7 * turn % headers.size()];
      pb::Statement claim = claim_of_passing(scene, kFarRoute[1], header);
      claim.set_age_ms(turn);  // so that no question is a replay
      scene.send(kFarRoute[1], open_trace(scene, header, claim));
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
    const std::string header = run.send_packet(kFarRoute);
    run.wait(900ms);
    run.ask(header);
  }
  EXPECT_TRUE(run.finish().keeps_the_promises());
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

// Its neighbours see its links go down and up in one breath, and relay only the last word. So they see failures where
// the routers behind them see only loss.
// It drops 5%, flickers each second, and stops traces as `stop_traces` has it.
void expect_flickerer_to_be_excluded(const std::function<void(RogueRun&)>& stop_traces) {
  RogueRun run("m3", {.duration_s = 24, .background_pps = 300});
  run.wait(kAttackTime);
  run.on_transit = [](Scene& scene, const wire::Packet&) { return !scene.dice.chance(0.05); };
  stop_traces(run);
  for (int second = 0; second < 14; ++second) {
    run.act(flicker);
    run.wait(980ms);
  }
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), testing::Contains("unstable:m2:m3:m4"));
}

TEST(AFlickererThatOnlyItsNeighboursSeeGoDown, IsStillTheOneExcluded) {
  expect_flickerer_to_be_excluded(
      [](RogueRun& run) { run.on_control_in = [](const pb::Control& message) { return !message.has_trace(); }; });
}

TEST(AFlickererThatPutsTheSilenceOnItsFarSide, IsStillTheOneExcluded) {
  expect_flickerer_to_be_excluded([](RogueRun& run) {
    run.on_control_out = [](pb::Control& message) {
      if (message.has_trace()) message.Clear();
    };
  });
}

TEST(AFlickererWhoseFarLinkIsDownJustWhileItsTestimonyIsJudged, IsStillTheOneExcluded) {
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
  EXPECT_THAT(outcome.verdicts(), testing::Contains("unstable:m2:m3:m4"));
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
    run.ask(std::string(as_text(wire::RouteHeader::parse(last).value().bytes)));
  }
  EXPECT_GT(run.drops("m2", "overflow"), 8);
  EXPECT_THAT(run.finish().verdicts(), testing::IsEmpty());
}

// The packet overflows m2's queue, in the middle of a burst.
Buffer lose_in_a_burst(RogueRun& run, const Route& route) {
  Buffer lost;
  run.act([&](Scene& scene) {
    const Buffer filler = seal_packet(scene, route);
    lost = seal_packet(scene, route);
    for (int packet = 0; packet < 600; ++packet) scene.router.send_frame(route[1], packet == 400 ? lost : filler);
  });
  return lost;
}

std::string header_of(const Buffer& packet) {
  return std::string(as_text(wire::RouteHeader::parse(packet).value().bytes));
}

// It sends the lost packet again once m2 has answered, and an outsider delays the question until that has reached m3.
TEST(AnEchoThatOvertakesItsOwnTrace, MakesNoCorrectLinkLookSlow) {
  RogueRun run("n1", {.duration_s = 20, .victim_pps = 20, .background_pps = 0, .narrow_link_mbps = 0.5});
  run.wait(kAttackTime);
  for (int occasion = 0; occasion < 8; ++occasion) {
    const Buffer packet = lose_in_a_burst(run, kFarRoute);
    run.wait(760ms);
    run.on_datagram = [](RouterId from, RouterId to) { return from != id("m2") || to != id("m3"); };
    run.ask(header_of(packet));
    run.wait(10ms);
    run.on_datagram = nullptr;
    run.act([&](Scene& scene) { scene.router.send_frame(kFarRoute[1], packet); });
    run.wait(500ms);
  }
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

// Of two packets, m2 sees the first 0.9 s before the second. It loses that one, and m3 sees its echo with the second.
// So m2 would count four of the accomplice's silences where m3 counts two.
TEST(AnEchoThatBlursOccasionsAtTheNearerRouter, GetsOnlyItsAccompliceCalledLossy) {
  RogueRun run(route({"n1", "m4"}),
               Arena{.duration_s = 20, .victim_pps = 20, .background_pps = 0, .narrow_link_mbps = 0.5}.scenario());
  run.wait(kAttackTime);
  run.on_control_in = [](const pb::Control& message) { return !message.has_trace(); };
  for (int pair = 0; pair < 2; ++pair) {
    const Buffer first = lose_in_a_burst(run, kFarRoute);
    run.wait(880ms);
    run.act([&](Scene& scene) { scene.router.send_frame(kFarRoute[1], first); });
    const std::string second = run.send_packet(kFarRoute);
    run.wait(500ms);
    run.ask(header_of(first));
    run.ask(second);
    run.wait(500ms);
  }
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

}  // namespace
}  // namespace tallymesh::attack
