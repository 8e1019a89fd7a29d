// Harm that loses nothing, and loss that hides behind it.
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

using testing::IsEmpty;

bool is_victims(const wire::RouteView& route) { return route.ingress() == id("m0") && route.egress() == id("m6"); }

// m3 answers no trace, and has not been excluded by the time that its victim must have left.
class OnTheVictimsRoute : public testing::Test {
 protected:
  explicit OnTheVictimsRoute(int victim_pps = 200)
      : run_("m3", {.duration_s = 12, .victim_pps = victim_pps, .background_pps = 0}) {
    run_.wait(kAttackTime);
    run_.on_control_in = [](const pb::Control& message) { return !message.has_trace(); };
  }

  void hold_every_packet(Duration time) {
    run_.on_transit = [this, time](Scene& scene, const wire::Packet& packet) {
      held_.emplace_back(scene.router.mesh_time() + time, Buffer(packet.bytes.begin(), packet.bytes.end()));
      return false;
    };
    run_.on_poll = [this](Scene& scene) {
      for (; !held_.empty() && held_.front().first <= scene.router.mesh_time(); held_.pop_front()) {
        scene.router.send_frame(scene.hop_of(held_.front().second).value().downstream, held_.front().second);
      }
    };
  }

  RogueRun run_;
  std::deque<std::pair<MeshTime, Buffer>> held_;
};

TEST_F(OnTheVictimsRoute, OneSwapOfTwoPacketsMovesItAndBothAreDelivered) {
  Buffer first;
  bool has_swapped = false;
  run_.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (has_swapped) return true;
    if (first.empty()) return first.assign(packet.bytes.begin(), packet.bytes.end()), false;
    for (const Bytes frame : {packet.bytes, Bytes(first)}) scene.router.send_frame(id("m4"), frame);
    has_swapped = true;
    return false;
  };
  run_.wait(200ms);
  EXPECT_FALSE(run_.stream_passes("m3"));
  EXPECT_EQ(run_.finish().loss_since(0), 0);
}

TEST_F(OnTheVictimsRoute, HoldingEveryPacketInOrderMovesIt) {
  hold_every_packet(200ms);
  run_.wait(1500ms);
  EXPECT_FALSE(run_.stream_passes("m3"));
  EXPECT_EQ(run_.finish().loss_since(0), 0);
}

TEST_F(OnTheVictimsRoute, AQueuesWorthOfDelayMovesNothing) {
  hold_every_packet(limits::kQueueTime);
  run_.wait(5s);
  EXPECT_THAT(run_.finish().events("moved"), IsEmpty());
}

TEST(ALongLinkThatRepairsALossEveryFewSeconds, MovesNothing) {
  const Outcome outcome(Arena{.duration_s = 40,
                              .background_pps = 0,
                              .events = {"{at_s: 0, impair: {links: [[m3, m4]], delay_ms: 80, wire_loss: 0.001}}"}});
  EXPECT_THAT(outcome.events("moved"), IsEmpty());
}

TEST(ClocksThatAreFarOffAndBeingSlewed, PassForNoDelay) {
  const Outcome outcome(Arena{.duration_s = 40, .background_pps = 100, .network = "clock_skew_ms: 200"});
  EXPECT_THAT(outcome.events("moved"), IsEmpty());
}

// It stays the only way, so the game goes on. Each swap opens a gap and fills it: 20,000 of them in two seconds.
TEST(AShufflerThatOpensMoreGapsThanAnyTableHolds, HasEveryPacketThatItDropsReportedMissing) {
  scenario::Scenario scenario =
      Arena{.duration_s = 5, .victim_pps = 20000, .background_pps = 0, .network = "clock_skew_ms: 0"}.scenario();
  scenario::Topology line;
  for (const scenario::Node& router : scenario.topology.routers()) line.add_router(router);
  for (const scenario::Link& link : scenario.topology.links()) {
    const bool is_outer = link.ends[0] > id("m6") && link.ends[1] > id("m6");
    const bool is_rung = link.ends[1] == id("m0");
    if (is_outer || is_rung || std::max(link.ends[0], link.ends[1]) <= id("m6")) line.add_link(link);
  }
  scenario.topology = line;
  RogueRun run(route({"m3"}), scenario);
  run.on_control_in = [](const pb::Control& message) { return !message.has_trace(); };
  Buffer first;
  struct Numbers {
    Ranges dropped;
    Ranges missing;
    uint64_t reported = 0;
  };
  std::map<wire::RunId, Numbers> runs;  // the victim gets another when it is protected
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (!is_victims(packet.header.route)) return true;
    if (scene.dice.chance(0.01)) return runs[packet.header.run].dropped.add(packet.header.sequence), false;
    if (first.empty()) return first.assign(packet.bytes.begin(), packet.bytes.end()), false;
    scene.router.send_frame(id("m4"), packet.bytes);
    scene.router.send_frame(id("m4"), std::exchange(first, {}));
    return false;
  };
  run.on_report = [&](Scene&, Bytes frame) {
    const wire::Report report = wire::Report::parse(frame).value();
    if (!is_victims(report.route)) return true;
    auto& [dropped, missing, reported] = runs[report.run];
    for (const auto& range : report.anomalies.missing) missing.add(range.from, range.to);
    reported = std::max<uint64_t>(reported, report.first + report.count);
    return true;
  };
  run.wait(4s);
  uint64_t all_reported = 0;
  for (const auto& [id, numbers] : runs) {
    const auto& [dropped, missing, reported] = numbers;
    all_reported += reported;
    for (const auto& range : dropped.within(0, reported)) ASSERT_TRUE(missing.contains(range.from)) << range.from;
  }
  EXPECT_GT(all_reported, 60000);
  EXPECT_EQ(run.drops("m6", "duplicate"), 0);
}

// Three copies of each packet on one route, all of one size and time, once gave themselves away.
TEST(TheCopiesOfAThinVictim, ComeNoThickerOnAnyRouteThanItsOwnPackets) {
  RogueRun run("m3", {.duration_s = 15, .victim_pps = 10, .background_pps = 0});
  run.wait(kAttackTime);
  std::map<Route, size_t> seen;
  std::set<std::string> payloads;
  bool has_struck = false;
  run.on_transit = [&](Scene&, const wire::Packet& packet) {
    if (packet.payload.empty()) return true;
    ++seen[packet.header.route.copy()];
    EXPECT_TRUE(payloads.emplace(as_text(packet.payload)).second);
    return std::exchange(has_struck, true);
  };
  run.wait(8s);
  ASSERT_GT(seen.size(), 2);
  uint64_t sent = 0;
  const Outcome outcome = run.finish();
  for (const auto& row : outcome.records().streams) {
    if (row.t >= outcome.records().run.started_at + seconds(kAttackTime) - 1) sent += row.sent;
  }
  for (const auto& [path, packets] : seen) EXPECT_LE(packets, sent);
}

}  // namespace
}  // namespace tallymesh::attack
