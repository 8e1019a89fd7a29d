// Packets that are old, and routers that write false marks beside them. That must cost only segments that hold a liar.
#include "dataplane/count/dates.h"
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

Sketch line_of_twelve(int delay_ms) {
  Sketch map;
  for (int place = 1; place < 12; ++place)
    map.line({nth("r", place - 1), nth("r", place)}, fmt::format("cost: 1, delay_ms: {}", delay_ms));
  return map;
}

// r6 of a line of twelve forwards every packet, and makes up the marks of one in `one_in`.
Outcome beside_a_forger_of_marks(int seed, int k, int delay_ms, uint64_t one_in) {
  Sketch map = line_of_twelve(delay_ms);
  RogueRun run(map.route({"r6"}), map.scenario(seed, fmt::format(R"(
duration_s: 60
protocol: {{k: {0}, max_compromised: {0}, dead_time_ms: 1000}}
network: {{clock_skew_ms: 50, wire_loss: 0.005}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: r0, to: r11, pps: 200, size: 200}}]}})",
                                                                 k)));
  run.on_control_in = [&](const pb::Control& message) { return seed % 2 == 0 || !message.has_trace(); };
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (scene.dice.below(one_in) > 0) return true;
    wire::FrameMetadata metadata;
    metadata.is_untraced = scene.dice.chance(0.5);
    for (wire::Date& date : metadata.dates) {
      const auto near = static_cast<wire::Date>(scene.dice.below(16'000)) - 8000;
      date = scene.dice.chance(0.8) ? near : static_cast<wire::Date>(scene.dice.below(uint64_t{1} << 32));
    }
    Buffer frames;
    wire::put_frame(frames, packet.bytes, metadata);
    scene.router.send_unshaped(map["r7"], frames);
    return false;
  };
  return run.finish();
}

TEST(ARouterThatForgesDates, IsExcludedAndFramesNoOne) {
  int seed = 0;
  for (const int k : {1, 2, 3}) {
    for (const int delay_ms : {5, 120}) {
      for (const uint64_t one_in : {1, 1, 25, 25}) {
        const Outcome outcome = beside_a_forger_of_marks(++seed, k, delay_ms, one_in);
        EXPECT_THAT(outcome.verdicts(), testing::Not(testing::IsEmpty())) << seed;
        EXPECT_THAT(outcome.verdicts(), testing::Each(testing::HasSubstr("r6"))) << seed;
      }
    }
  }
}

// `rest` may add to the scenario. The packets fill their datagrams, so that their dates do not fit.
scenario::Scenario with_full_packets(const Sketch& map, const std::string& rest = "") {
  return map.scenario(1, R"(
duration_s: 60
protocol: {k: 1, max_compromised: 3}
network: {datagram_bytes: 1472}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: r0, to: r11, pps: 200, size: 1400}]}
)" + rest);
}

TEST(ARouterThatMarksWhatItAltersAsUntraced, IsAccusedAndFramesNoOne) {
  Sketch map = line_of_twelve(5);
  RogueRun run(map.route({"r6"}), with_full_packets(map));
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (!scene.dice.chance(0.02)) return true;
    Buffer altered(packet.bytes.begin(), packet.bytes.begin() + std::min<ptrdiff_t>(std::ssize(packet.bytes), 200));
    altered.back() ^= 1;
    Buffer frames;
    wire::put_frame(frames, altered, {.is_untraced = true});
    scene.router.send_unshaped(map["r7"], frames);
    scene.router.note_loss(packet, pb::Statement::EXPIRED);
    return false;
  };
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.verdicts(), testing::Contains(testing::StartsWith("accused")));
  EXPECT_THAT(outcome.verdicts(), testing::Each(testing::HasSubstr("r6")));
}

// r6 forwards everything, and adds a packet in the name of r0 to each: a forgery, or else the same again.
void add_packets(RogueRun& run, const Sketch& map, const wire::FrameMetadata& metadata, bool is_forged = true) {
  run.on_transit = [=](Scene& scene, const wire::Packet& packet) {
    Buffer junk(packet.bytes.begin(), packet.bytes.end());
    if (is_forged) junk.resize(200), junk.back() ^= 1;
    Buffer frames;
    wire::put_frame(frames, junk, metadata);
    scene.router.send_unshaped(map["r7"], frames);
    return true;
  };
}

wire::FrameMetadata with_earlier_dates(wire::Date date, bool is_untraced = true) {
  return {.dates = {0, date, date, date}, .is_untraced = is_untraced};
}

testing::Matcher<std::set<std::string>> are_some_and_all_hold(const std::string& router) {
  return testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::HasSubstr(router)));
}

TEST(ARouterThatInventsPackets, IsExcludedWhateverMarksItGivesThem) {
  for (const wire::Date date : {0, wire::kVoidDate, -2500, 4000}) {
    for (const bool is_untraced : {false, true}) {
      Sketch map = line_of_twelve(5);
      RogueRun run(map.route({"r6"}), with_full_packets(map));
      add_packets(run, map, with_earlier_dates(date, is_untraced));
      EXPECT_THAT(run.finish().verdicts(), are_some_and_all_hold("r6")) << date << ' ' << is_untraced;
    }
  }
}

TEST(ARouterThatReplaysPacketsUndated, IsExcluded) {
  Sketch map = line_of_twelve(5);
  RogueRun run(map.route({"r6"}), with_full_packets(map));
  add_packets(run, map, with_earlier_dates(wire::kVoidDate), false);
  EXPECT_THAT(run.finish().verdicts(), are_some_and_all_hold("r6"));
}

// Undated packets are not judged near a failure.
TEST(ARouterThatInventsUndatedPackets, IsExcludedThoughItKeepsResettingALink) {
  for (const std::string neighbor : {"r5", "r7"}) {
    for (const Duration period : {8s, 18s, 30s}) {
      Sketch map = line_of_twelve(5);
      RogueRun run(map.route({"r6"}), with_full_packets(map));
      add_packets(run, map, with_earlier_dates(wire::kVoidDate));
      for (Duration waited = period; waited < 55s; waited += period) {
        run.wait(period);
        run.act([&](Scene& scene) { scene.router.reset_link(map[neighbor]); });
      }
      EXPECT_THAT(run.finish().verdicts(), are_some_and_all_hold("r6")) << neighbor << ' ' << seconds(period);
    }
  }
}

// The upstream end then has no entry to debit, and without summaries no word of the undated packets.
TEST(ARouterThatInventsUndatedPackets, IsExcludedFromASegmentThatNobodyUses) {
  for (const bool relays_summaries : {true, false}) {
    Sketch map;
    map.line({"a", "b", "x", "c", "d"});
    RogueRun run(map.route({"x"}), map.scenario(1, "duration_s: 70\ntraffic: {pps_per_router: 0}"));
    run.on_control_in = [&](const pb::Control& message) { return relays_summaries || !message.has_exchange(); };
    for (int packet = 0; packet < 500; ++packet) {
      run.wait(100ms);
      run.act([&](Scene& scene) {
        Buffer frames;
        wire::put_frame(frames, junk_on(scene, map.route({"a", "b", "x", "c", "d"})),
                        with_earlier_dates(wire::kVoidDate));
        scene.router.send_unshaped(map["c"], frames);
      });
    }
    EXPECT_THAT(run.finish().verdicts(), are_some_and_all_hold(":x")) << relays_summaries;
  }
}

// The traffic of h overflows the link from b to x, so many packets of the segment b, x, c are missing with an excuse.
// x adds forgeries in the name of a, which take a's share of the link from c to d.
TEST(ARouterThatInventsUndatedPackets, IsExcludedThoughMorePacketsOverflowInItsSegment) {
  const std::string thin = "cost: 10, delay_ms: 5, capacity_mbps: 2";
  Sketch map;
  map.line({"a", "b", "h"}).line({"b", "x"}, thin).line({"x", "c"}).line({"c", "d"}, thin);
  RogueRun run(map.route({"x"}), map.scenario(1, R"(
duration_s: 40
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams: [{name: acme, from: a, to: d, pps: 50, size: 1000}, {name: hog, from: h, to: c, pps: 2000, size: 200}])"));
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (packet.header.route.ingress() != map["a"]) return true;
    Buffer junk(packet.bytes.begin(), packet.bytes.end());
    junk.back() ^= 1;
    Buffer frames;
    wire::put_frame(frames, junk, with_earlier_dates(wire::kVoidDate));
    for (int copy = 0; copy < 10; ++copy) scene.router.send_unshaped(map["c"], frames);
    return true;
  };
  EXPECT_THAT(run.finish().verdicts(), are_some_and_all_hold(":x"));
}

// The route header is all that a liar outside a segment can choose. Here its time wraps.
TEST(AnIngressWhoseStampsAreHalfTheirRangeAway, MakesNoUndatedPacketsInASoundSegment) {
  Sketch map;
  map.line({"a", "b", "c", "d", "e", "f"}, "cost: 1, delay_ms: 1");
  RogueRun run(map.route({"a"}), map.scenario(1, "duration_s: 60\ntraffic: {pps_per_router: 0}"));
  for (int round = 0; round < 250; ++round) {
    run.wait(200ms);
    run.act([&](Scene& scene) {
      for (Duration off = -60ms; off <= 60ms; off += 1ms) {
        const Route route = map.route({"a", "b", "c", "d", "e", "f"});
        const Duration age = (1 << (31 - wire::kRankBits)) * 1ms + off;
        Buffer frames;
        wire::put_frame(frames, junk_on(scene, route, age), {.dates = {count::date_at(age)}, .is_untraced = true});
        scene.router.send_unshaped(map["b"], frames);
      }
    });
  }
  EXPECT_THAT(sound_exclusions(run.finish()), testing::IsEmpty());
}

// What the paused routers hold comes out as undated packets, some of them from before the restart of the router that
// counted them out.
TEST(UndatedPacketsAfterAPause, CostASoundSegmentNothing) {
  for (const std::string paused : {"r5", "r4, r5", "r4, r5, r6", "r0, r1, r2, r3, r4, r5, r6, r7, r8, r9, r10, r11"}) {
    for (const double pause_s : {2.5, 16.0}) {
      for (const std::string restart : {"", "{at_s: 21, crash: [r3], for_s: 0.5},"}) {
        if (!restart.empty() && paused.starts_with("r0")) continue;
        const std::string events = fmt::format("{} {{at_s: 20, pause: [{}], for_s: {}}}", restart, paused, pause_s);
        const Outcome outcome = play(with_full_packets(line_of_twelve(40), "events: [" + events + "]"));
        EXPECT_THAT(outcome.verdicts(), testing::IsEmpty()) << events;
      }
    }
  }
}

// What the holder sends on is undated in the segments before it, and may be of a router's last boot.
TEST(AHolderBesideARestart, FramesNoOne) {
  for (const int restarted : {0, 3, 4, 6, 7}) {
    for (const int delay_ms : {1900, 12'000}) {
      const std::string events = fmt::format(
          "events: [{{at_s: 6, attack: {{routers: [r5], action: delay, delay_ms: {}, rate: 0.5, cover: wire}}}}, "
          "{{at_s: 12, crash: [r{}], for_s: 0.5}}]",
          delay_ms, restarted);
      const Outcome outcome(sim::Simulation(with_full_packets(line_of_twelve(5), events)).finish());
      EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty()) << events;
    }
  }
}

// One packet in eight is overtaken by 5 s.
TEST(ThreeRoutersThatEachHoldHalfOfThePackets, DestroyNone) {
  std::string events;
  for (const int holder : {3, 6, 9}) {
    events += fmt::format(
        "{{at_s: 6, attack: {{routers: [r{}], action: delay, delay_ms: 1700, rate: 0.5, cover: wire}}}},", holder);
  }
  const Outcome outcome = play(with_full_packets(line_of_twelve(5), "events: [" + events + "]"));
  EXPECT_EQ(loss_between(outcome, 0, 50), 0);
}

// The egress has then forgotten the run, and its age is all that tells the packet from a new one.
TEST(APacketFromAsFarAheadAsAnEgressTakes, IsNotDeliveredAgainWhenItIsReplayed) {
  Sketch map;
  map.line({"a", "b", "c"});
  RogueRun run(map.route({"a"}), map.scenario(1, "duration_s: 60\ntraffic: {pps_per_router: 0}"));
  Buffer packet;
  run.wait(3s);
  run.act([&](Scene& scene) {
    packet = seal_packet(scene, map.route({"a", "b", "c"}), 200ms - limits::kOldestPacket);
  });
  for (const int expired : {0, 1}) {
    run.act([&](Scene& scene) { scene.router.send_frame(map["b"], packet); });
    run.wait(expired == 0 ? limits::kRunMemory + 500ms : 1s);
    EXPECT_EQ(run.drops("c", "expired"), expired);
  }
}

}  // namespace
}  // namespace tallymesh::attack
