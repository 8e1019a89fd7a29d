// Attackers that claim the allowances made for honest trouble: overload, failing links, late verdicts and fair queues.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/certificate.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::IsEmpty;

void drop_in_silence(RogueRun& run) {
  run.on_transit = [](Scene& scene, const wire::Packet&) { return !scene.dice.chance(0.05); };
  run.on_control_in = [](const pb::Control& message) { return !message.has_trace(); };
}

// Waits of 40 ms: the router lags, but sheds nothing.
std::vector<std::string> lag(std::string_view router, int from_s, int to_s) {
  std::vector<std::string> events;
  for (int ms = 1000 * from_s; ms < 1000 * to_s; ms += 45) {
    events.push_back(fmt::format("{{at_s: {}, pause: [{}], for_s: 0.035}}", ms / 1000.0, router));
  }
  return events;
}

// No datagram has a field in which to say so, so it acts the part.
void expect_a_malingerer_to_earn(const std::string& verdict, const std::string& more_streams) {
  const Arena arena{
      .f = 1, .duration_s = 35, .background_pps = 300, .more_streams = more_streams, .events = lag("m3", 2, 35)};
  scenario::Scenario scenario = arena.scenario();
  for (scenario.seed = 1; scenario.seed <= 8; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    RogueRun run({id("m3")}, scenario);
    run.wait(kAttackTime);
    drop_in_silence(run);
    run.wait(13s);
    EXPECT_EQ(run.drops("m2", "shed"), 0);
    const Outcome outcome = run.finish();
    EXPECT_TRUE(outcome.keeps_the_promises());
    EXPECT_THAT(outcome.events("lagging"), IsEmpty());
    EXPECT_THAT(outcome.verdicts(), Contains(verdict));
    EXPECT_LE(outcome.time_to_exclude(), 10);
    EXPECT_EQ(outcome.loss_since(12), 0);
  }
}

// The segments of one victim could all be the doing of m2, or of m4.
TEST(AMalingererThatSeemsToLag, MakesNobodyElseLagAndHasItsSegmentCalledLossy) {
  expect_a_malingerer_to_earn("lossy:m2:m3:m4", "");
}

TEST(AMalingererThatSeemsToLag, IsCalledLossyItselfIfASecondVictimComesByOtherNeighbours) {
  expect_a_malingerer_to_earn("lossy:m3", "{name: across, from: n3, to: s3, pps: 200}");
}

TEST(AMalingererBesideARouterThatDoesLag, IsLeftAndIsTheOneCalledLossy) {
  RogueRun run("m3", {.f = 1, .duration_s = 30, .background_pps = 0, .events = lag("n2", 2, 30)});
  run.wait(kAttackTime);
  drop_in_silence(run);
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.events("lagging"), testing::Not(IsEmpty()));
  EXPECT_THAT(outcome.blame(), IsEmpty());
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), Contains("lossy:m2:m3:m4"));
  EXPECT_GT(outcome.loss_since(0), 0);
  EXPECT_LT(outcome.loss_since(12), 0.002);
}

// The silence seems to fall between m3 and m4, two links beyond m1, and both ends keep advertising. So m1 cannot know
// whether they showed m2 a failure, and there is no verdict, which is a known limit.
TEST(ThreeInARowThatKeepAdvertising, AreLeft) {
  RogueRun run(route({"m2", "m3", "m4"}), Arena{.k = 3, .duration_s = 40}.scenario());
  std::map<RouterId, Instant> next_advertisement;
  run.on_poll = [&](Scene& scene) {
    if (scene.now < next_advertisement[scene.gang.self()]) return;
    next_advertisement[scene.gang.self()] = scene.now + 2s;
    scene.broadcast(as_control(scene.gang.sign(all_links_up(scene))));
  };
  run.wait(kAttackTime);
  run.on_transit = [](Scene& scene, const wire::Packet& packet) {
    const bool is_victims = packet.header.route.ingress() == id("m0") && packet.header.route.egress() == id("m6");
    return scene.gang.self() != id("m3") || !is_victims || !scene.dice.chance(0.03);
  };
  run.on_control_out = [](pb::Control& message) {
    const auto says = wire::peek<pb::Statement>(message.trace().statement());
    if (message.has_trace() && says.value().signer() == number(id("m3"))) message.Clear();
  };
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_GT(outcome.loss_since(0), 0);
  EXPECT_LT(outcome.loss_since(12), 0.002);
}

// With all its links down it is a partition, so their hold-downs stay short.
TEST(AFlapperThatKeepsResettingAllItsLinks, MovesNoTrafficOffItsNeighbours) {
  RogueRun run("n2", {.f = 1, .duration_s = 30});
  run.wait(kAttackTime);
  for (int turn = 0; turn < 16; ++turn) {
    run.act([](Scene& scene) {
      for (const RouterId neighbor : scene.router.neighbors_up()) scene.router.reset_link(neighbor);
    });
    run.wait(1400ms);
  }
  EXPECT_TRUE(run.stream_passes("m2") && run.stream_passes("m3"));
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_EQ(outcome.loss_since(0), 0);
}

// m2 comes to distrust it and m4 does not, so a late verdict that both are handed is put off by one and taken by the
// other.
TEST(ASplitterThatOnlyOneNeighbourDistrusts, SplitsNoEpoch) {
  RogueRun run("m3", {.duration_s = 80, .background_pps = 0});
  run.wait(kAttackTime);
  for (uint32_t turn = 0; turn < 30; ++turn) {
    run.act([&](Scene& scene) {
      const Epoch epoch = scene.epoch() + (turn < 3 ? -1 : static_cast<int>(turn % 7) - 3);
      const pb::Control verdict = link_verdict(scene, id(turn % 2 ? "n3" : "s3"), turn / 2 + 1, epoch);
      scene.send(id("m2"), verdict);
      if (turn % 3 == 1) scene.send(id("m4"), verdict);
    });
    run.wait(930ms);
  }
  run.wait(1s);
  EXPECT_GT(run.rejects("m2", "out_of_window"), 0);
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.verdicts(), testing::Contains("lossy:m2:m3"));
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_GE(outcome.epochs_sealed_since(40), 30);
}

// Each name that it makes up would have its own line in the queue of the narrow link, and its own share.
TEST(AHogThatMakesUpIngresses, GetsNoShareForAnyOfThem) {
  RogueRun run("n2", {.duration_s = 12, .background_pps = 0, .narrow_link_mbps = 2});
  run.wait(kAttackTime);
  for (int turn = 0; turn < 250; ++turn) {
    run.act([](Scene& scene) {
      for (int packet = 0; packet < 300; ++packet) {
        const Route made_up{wire::router_id(100 + scene.dice.below(60000)), id("n2"), id("m2"), id("m3"), id("s6")};
        Buffer frame;
        wire::RouteHeader::put(frame, made_up, {}, 0, wire::header_time(scene.router.mesh_time()), true);
        append(frame, as_bytes(scene.dice.junk(wire::kPacketTagSize + 40)));
        scene.router.send_frame(id("m2"), frame);
      }
    });
  }
  EXPECT_GT(run.drops("m2", "bad_route"), 1000);
  EXPECT_EQ(run.drops("m2", "overflow"), 0);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_LT(outcome.loss_since(0), 0.002);
}

// Fills the victim's link in the victim's name, so that the victim may take the next best way, through the impostor.
void pose_as_the_victim(RogueRun& run, size_t packet_bytes, Duration time) {
  for (int turn = 0; turn < time / kPollPeriod; ++turn) {
    run.act([&](Scene& scene) {
      for (int packet = 0; packet < 30; ++packet) {
        Buffer frame;
        wire::RouteHeader::put(frame, route({"m0", "n0", "n1", "n2", "m2", "m3", "s3"}), {}, 0,
                               wire::header_time(scene.router.mesh_time()), true);
        append(frame, as_bytes(scene.dice.junk(wire::kPacketTagSize + packet_bytes)));
        scene.router.send_frame(id("m2"), frame);
      }
    });
  }
}

TEST(AnImpostorWhosePacketsAreLikeTheVictims, CostsItNextToNothing) {
  RogueRun run("n2", {.duration_s = 60, .background_pps = 0, .narrow_link_mbps = 2});
  run.wait(kAttackTime);
  drop_in_silence(run);
  pose_as_the_victim(run, 400, 53s);
  EXPECT_GT(run.drops("m2", "overflow"), 1000);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_LT(outcome.loss_since(seconds(kAttackTime)), 0.005);
}

// These once drove the victim off its route, and onto the impostor.
TEST(AnImpostorWhosePacketsAreLargerThanTheVictims, CannotDrawItAway) {
  RogueRun run("n2", {.duration_s = 60, .background_pps = 0, .narrow_link_mbps = 2});
  run.wait(kAttackTime);
  drop_in_silence(run);
  size_t carried = 0;
  run.on_transit = [&, drop = run.on_transit](Scene& scene, const wire::Packet& packet) {
    ++carried;
    return drop(scene, packet);
  };
  pose_as_the_victim(run, 1200, 53s);
  EXPECT_GT(run.drops("m2", "overflow"), 1000);
  EXPECT_EQ(carried, 0);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_LT(outcome.loss_since(seconds(kAttackTime)), 0.002);
}

// Lateness is excused on a route with a full link, and its own note says that there is one.
TEST(ADawdlerThatHoldsEveryPacketAndVouchesForItself, IsLeft) {
  RogueRun run("m3", {.duration_s = 20, .background_pps = 0});
  run.wait(kAttackTime);
  std::deque<std::pair<MeshTime, Buffer>> held;
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    held.emplace_back(scene.router.mesh_time() + 800ms, Buffer(packet.bytes.begin(), packet.bytes.end()));
    return false;
  };
  run.on_poll = [&](Scene& scene) {
    for (; !held.empty() && held.front().first <= scene.router.mesh_time(); held.pop_front()) {
      scene.router.send_frame(scene.hop_of(held.front().second).value().downstream, held.front().second);
    }
  };
  run.on_report = [](Scene& scene, Bytes frame) {
    const wire::Report report = wire::Report::parse(frame).value();
    Buffer annotated(frame.begin(), frame.end());
    const auto position = static_cast<uint8_t>(report.route.position_of(id("m3")).value());
    report.add_note(annotated, {position, 1h}, scene.key_shared_with(report.route.ingress()).value());
    scene.router.send_frame(report.route[position - 1], annotated);
    return false;
  };
  run.wait(12s);
  EXPECT_FALSE(run.stream_passes("m3"));
  EXPECT_TRUE(run.finish().keeps_the_promises());
}

// The links into the victim's egress carry 2 Mbit/s each. It fills them all in the victim's name, with packets for a
// router beyond, and answers no question about them.
TEST(AStalkerThatFillsEveryWayToTheEgressInTheVictimsName, CostsTheVictimLittle) {
  scenario::Scenario scenario = Arena{.duration_s = 70, .background_pps = 0}.scenario();
  scenario::Topology narrowed;
  for (const scenario::Node& router : scenario.topology.routers()) narrowed.add_router(router);
  for (scenario::Link link : scenario.topology.links()) {
    if (std::ranges::count(link.ends, id("m6")) > 0) link.capacity_bps = 2'000'000;
    narrowed.add_link(link);
  }
  scenario.topology = narrowed;
  RogueRun run(route({"n4"}), scenario);
  run.wait(kAttackTime);
  std::vector<Route> ways{route({"m5", "m6", "s6"}), route({"n5", "m6", "s6"}), route({"n5", "n6", "m6", "s6"}),
                          route({"m5", "s5", "m6", "s6"}), route({"m5", "s5", "s6", "m6", "n6"})};
  const Route start = route({"m0", "n0", "n1", "n2", "n3", "n4"});
  for (Route& way : ways) way.insert(way.begin(), start.begin(), start.end());
  run.on_control_in = [](const pb::Control& message) { return !message.has_trace(); };
  run.on_poll = [&, next = Instant()](Scene& scene) mutable {
    if (scene.now < next) return;
    next = scene.now + kPollPeriod;
    for (const Route& way : ways) {
      Buffer frame;
      wire::RouteHeader::put(frame, way, {}, 0, wire::header_time(scene.router.mesh_time()), true);
      frame.resize(frame.size() + wire::kPacketTagSize + 1000);
      for (int packet = 0; packet < 6; ++packet) scene.router.send_frame(way[start.size()], frame);
    }
  };
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises({"m5", "m6", "n5", "n6", "s5", "s6"}));
  EXPECT_GT(outcome.records().report.totals().queue_drops, 1000);
  EXPECT_LT(outcome.loss_since(10), 0.02);
}

}  // namespace
}  // namespace tallymesh::attack
