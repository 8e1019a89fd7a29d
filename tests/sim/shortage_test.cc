// What routers that keep up make of others that do not.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "known_bug.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

using scenario::Records;
using testing::ElementsAre;
using testing::IsEmpty;

// a sends to z by way of m. The routers l0 to l2 only hang on to others.
struct Mesh {
  std::string links{};
  std::string events{};
  int duration_s = 40;
  int dead_time_ms = 800;
  std::string first_link = "delay_ms: 2";
  std::string last_link = "delay_ms: 2";
  std::string ingress = "a";  // or h0, since one that is paused is offered nothing
  int pps = 500;
  std::string routers{};  // besides the usual ones
  std::string egress = "z";
  int k = 1;

  void join_laggards_to(std::string_view router) {
    for (int laggard = 0; laggard < 3; ++laggard)
      links += fmt::format("{{ends: [{}, l{}], cost: 9, delay_ms: 2}},", router, laggard);
  }
  void pause(std::string_view routers, double for_s, double every_s, double from_s, double to_s) {
    for (double at = from_s; at < to_s; at += every_s)
      events += fmt::format("{{at_s: {:.3f}, pause: [{}], for_s: {}}},", at, routers, for_s);
  }
  // They answer every probe in time.
  void lag(std::string_view routers) { pause(routers, 0.055, 0.06, 2, duration_s); }

  Records play() const {
    constexpr auto kScenario = R"(
duration_s: {}
topology:
  routers: [{{name: a}}, {{name: m}}, {{name: z}}, {{name: h0}}, {{name: h1}}, {{name: l0}}, {{name: l1}}, {{name: l2}},
            {}]
  links: [{{ends: [a, m], cost: 1, {}}}, {{ends: [m, z], cost: 1, {}}}, {}
          {{ends: [a, h0], cost: 1, delay_ms: 2}}, {{ends: [a, h1], cost: 1, delay_ms: 2}}]
protocol: {{k: {}, max_compromised: 1, dead_time_ms: {}}}
traffic: {{pps_per_router: 0, streams: [{{name: s, from: {}, to: {}, pps: {}, size: 500}}]}}
events: [{}])";
    return Simulation(scenario::parse_scenario(fmt::format(kScenario, duration_s, routers, first_link, last_link, links,
                                                           k, dead_time_ms, ingress, egress, pps, events)))
        .finish();
  }
};

std::set<std::string> logged_by_a(const Records& records, std::string_view kind) {
  std::set<std::string> found;
  for (const auto& [time, event] : records.events.at("a")) {
    if (event.event() == kind) found.insert(event.id().empty() ? event.detail() : event.id());
  }
  return found;
}

std::set<std::string> verdicts_on_stalls(std::initializer_list<std::string_view> beside_laggards) {
  Mesh mesh;
  mesh.join_laggards_to("m");  // so it resets no link when it wakes, and is one witness
  for (const std::string_view router : beside_laggards) mesh.join_laggards_to(router);
  mesh.lag("l0, l1, l2");
  mesh.pause("m", 1.5, 2.5, 6, 25);
  return logged_by_a(mesh.play(), "excluded");
}

TEST(AJudgeWhoseNeighboursSayThatTheyLag, HoldsNoStallsAgainstItsWay) {
  EXPECT_THAT(verdicts_on_stalls({"a"}), IsEmpty());
}

// The segment does lose over 2% for a minute, so it must be excluded.
TEST(AJudgeWhoseNeighboursSayThatTheyLag, AvoidsStallsThatLastAMinuteOnlyUntilTheyEnd) {
  Mesh mesh{.duration_s = 110};
  mesh.join_laggards_to("m");
  mesh.join_laggards_to("a");
  mesh.lag("l0, l1, l2");
  mesh.pause("m", 1.5, 2.5, 6, 68);
  const Records records = mesh.play();
  EXPECT_THAT(logged_by_a(records, "excluded"), ElementsAre("unstable:a:m:z"));
  EXPECT_THAT(logged_by_a(records, "readmitted"), ElementsAre("unstable:a:m:z"));
}

// Each router of the way has three laggards of its own, which give no way round z.
std::set<std::string> verdicts_on_stalls_two_links_away(int until_s) {
  Mesh mesh{.duration_s = 70, .routers = "{name: y},", .egress = "y", .k = 2};
  mesh.links = "{ends: [z, y], cost: 1, delay_ms: 2},";
  for (const std::string_view router : {"m", "z", "y"}) {
    for (int laggard = 0; laggard < 3; ++laggard) {
      mesh.routers += fmt::format("{{name: {}{}}},", router, laggard);
      mesh.links += fmt::format("{{ends: [{0}, {0}{1}], cost: 9, delay_ms: 2}},", router, laggard);
    }
  }
  mesh.join_laggards_to("a");
  mesh.lag("l0, l1, l2, m0, m1, m2, z0, z1, z2, y0, y1, y2");
  mesh.pause("z", 2, 2.5, 6, until_s);
  return logged_by_a(mesh.play(), "excluded");
}

TEST(AJudgeWhoseNeighboursSayThatTheyLag, CallsNothingLossyForStallsTwoLinksAway) {
  const auto has_nothing_lossy = testing::Not(testing::Contains(testing::StartsWith("lossy:")));
  EXPECT_THAT(verdicts_on_stalls_two_links_away(35), has_nothing_lossy);
  const auto verdicts = verdicts_on_stalls_two_links_away(68);
  known_bug("collapse-at-640", [&] { EXPECT_THAT(verdicts, has_nothing_lossy); });
}

TEST(AJudgeWithFewLinks, HearsOfAShortageFromMoreThanFNeighbours) {
  EXPECT_THAT(verdicts_on_stalls({"h0"}), IsEmpty());
  EXPECT_THAT(verdicts_on_stalls({}), testing::Contains("lossy:a:m:z"));
}

TEST(ARouterAmidAShortage, FailsNoLinkForAFirstStall) {
  for (const auto& [dead_time_ms, stall_s] : {std::pair(250, 0.7), std::pair(800, 2.0)}) {
    Mesh mesh{.duration_s = 15, .dead_time_ms = dead_time_ms};
    mesh.join_laggards_to("a");
    mesh.join_laggards_to("m");
    mesh.join_laggards_to("z");
    mesh.lag("l0, l1, l2");
    mesh.pause("m", stall_s, 10, 8, 9);
    EXPECT_THAT(logged_by_a(mesh.play(), "link_down"), IsEmpty()) << dead_time_ms;
  }
}

constexpr auto kDropper = "{at_s: 8, attack: {routers: [m], action: drop, rate: 0.02, cover: wire}},";

TEST(ADropperAmidAShortage, IsExcludedWithinAMinuteIfItGoesOn) {
  Mesh mesh{.events = kDropper, .duration_s = 68};
  mesh.join_laggards_to("a");
  mesh.lag("l0, l1, l2");
  EXPECT_THAT(logged_by_a(mesh.play(), "excluded"), ElementsAre("lossy:a:m:z"));
}

// The stream is within its floor, so no overflow explains its loss.
TEST(ADropperAmidAShortage, IsExcludedWithinAMinuteThoughItCallsItselfCongested) {
  const auto verdicts = [](bool is_short) {
    Mesh mesh{.events = "{at_s: 8, attack: {routers: [m], action: drop, rate: 0.2, cover: congestion, declare: true}},",
              .duration_s = 68,
              .last_link = "delay_ms: 2, capacity_mbps: 10"};
    mesh.join_laggards_to("a");
    if (is_short) mesh.lag("l0, l1, l2");
    return logged_by_a(mesh.play(), "excluded");
  };
  ASSERT_THAT(verdicts(false), testing::Contains("lossy:a:m:z"));
  EXPECT_THAT(verdicts(true), testing::Contains("lossy:a:m:z"));
}

// The first summary that shows it has saved up four intervals, and counts as one.
TEST(ADropperAmidAShortage, IsExcludedWithinAMinuteThoughItCallsItselfCongestedOnAThinSegment) {
  Mesh mesh{.events = "{at_s: 8, attack: {routers: [m], action: drop, rate: 0.2, cover: congestion, declare: true}},",
            .duration_s = 68,
            .last_link = "delay_ms: 2, capacity_mbps: 10",
            .pps = 100};
  mesh.join_laggards_to("a");
  mesh.lag("l0, l1, l2");
  const auto verdicts = logged_by_a(mesh.play(), "excluded");
  EXPECT_THAT(verdicts, testing::Contains("lossy:a:m:z"));
}

TEST(ADropperAmidAShortage, IsExcludedWithinAMinuteThoughItWithholdsSummaries) {
  Mesh mesh{.events = "{at_s: 8, attack: {routers: [m], action: drop, rate: 0.02, cover: silence}},", .duration_s = 90};
  mesh.join_laggards_to("a");
  mesh.lag("l0, l1, l2");
  const Records records = mesh.play();
  const auto& events = records.events.at("a");
  const auto verdict = std::ranges::find(events, "excluded", [](const auto& row) { return row.event.event(); });
  ASSERT_NE(verdict, events.end());
  EXPECT_LE(verdict->t - records.run.started_at, 68);
}

TEST(ADropperAmidAShortage, IsExcludedWithinAMinuteThoughItLagsItself) {
  Mesh mesh{.events = kDropper, .duration_s = 68};
  mesh.join_laggards_to("a");
  mesh.lag("l0, l1, l2, m");
  EXPECT_THAT(logged_by_a(mesh.play(), "excluded"), ElementsAre("unstable:a:m:z"));
}

TEST(ARouterAmidAShortage, LosesAtMostHalfASecondToACrash) {
  const auto lost = [](bool is_short) {
    Mesh mesh{.links = "{ends: [h0, z], cost: 2, delay_ms: 2},",
              .events = "{at_s: 10, crash: [m]},",
              .duration_s = 15,
              .dead_time_ms = 250};
    mesh.join_laggards_to("a");
    if (is_short) mesh.lag("l0, l1, l2");
    int64_t missing = 0;
    const Records records = mesh.play();
    for (const auto& row : records.streams)
      missing += static_cast<int64_t>(row.sent) - static_cast<int64_t>(row.delivered);
    return missing;
  };
  ASSERT_LE(lost(false), 250);
  EXPECT_LE(lost(true), 250);
}

TEST(ADropperAmidBriefPauses, IsExcludedAsSoonAsEver) {
  Mesh mesh{.events = kDropper, .duration_s = 30};
  mesh.join_laggards_to("a");
  mesh.pause("l0, l1, l2", 0.15, 5, 2, 30);
  EXPECT_THAT(logged_by_a(mesh.play(), "excluded"), ElementsAre("lossy:a:m:z"));
}

TEST(ADropperWhoseJudgeKeepsPausing, IsExcludedWithinAMinuteIfItGoesOn) {
  Mesh mesh{.events = kDropper, .duration_s = 68, .ingress = "h0"};
  mesh.join_laggards_to("z");
  mesh.pause("a", 0.12, 0.125, 2, 68);
  EXPECT_THAT(logged_by_a(mesh.play(), "excluded"), ElementsAre("lossy:a:m:z"));
}

TEST(ADropperWhoseJudgeKeepsPausing, IsExcludedThoughItStopsAfterHalfAMinute) {
  Mesh mesh{.events = "{at_s: 8, for_s: 30, attack: {routers: [m], action: drop, rate: 0.02, cover: wire}},",
            .duration_s = 68,
            .ingress = "h0"};
  mesh.join_laggards_to("z");
  mesh.pause("a", 0.12, 0.125, 2, 68);
  const auto verdicts = logged_by_a(mesh.play(), "excluded");
  known_bug("lagging-judge", [&] { EXPECT_THAT(verdicts, ElementsAre("lossy:a:m:z")); });
}

TEST(ARouterThatLags, StillFillsItsLink) {
  Mesh mesh{.duration_s = 15, .first_link = "delay_ms: 2, capacity_mbps: 3", .ingress = "h0"};
  mesh.join_laggards_to("z");
  mesh.pause("a", 0.18, 0.205, 2, 14);
  const Records records = mesh.play();
  for (const auto& row : records.streams) {
    if (row.t < records.run.started_at + 5) continue;
    EXPECT_EQ(row.delivered, row.sent) << row.t - records.run.started_at;
  }
}

// The wire carries a little more than is certified, and has a buffer of the usual size.
TEST(ARouterThatLags, GetsNoSoundWireCalledLossyByItsBursts) {
  Mesh mesh{.events = "{at_s: 1, impair: {links: [[a, m]], capacity_mbps: 3.15}},",
            .duration_s = 30,
            .first_link = "delay_ms: 2, capacity_mbps: 3",
            .ingress = "h0"};
  mesh.join_laggards_to("z");
  ASSERT_THAT(logged_by_a(mesh.play(), "excluded"), IsEmpty());
  mesh.pause("a", 0.18, 0.205, 2, 29);
  const auto verdicts = logged_by_a(mesh.play(), "excluded");
  EXPECT_THAT(verdicts, testing::Not(testing::Contains(testing::StartsWith("lossy:"))));
}

}  // namespace
}  // namespace tallymesh::sim
