// Where routers stall all around, lateness must bring less work and not more: see journal/decisions/collapse.md.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

using testing::IsEmpty;

// a sends to z by way of m, or else of n. Those four and the witnesses w0 and w1 are all joined, and each has three
// neighbours that lag. The router p, which they all have too, stalls for 2 s in every 5. As f is 1, that could be
// feigned, so the laggard l0 stalls between p's turns. It does so for longer, so that p's stalls are those that count.
struct StallingMesh {
  static constexpr double kDeadTimeS = 0.8;
  static constexpr int kPps = 500;

  std::string events{};
  int duration_s = 25;
  bool is_short = true;  // else nobody lags, so that one router's stalls could be feigned
  bool does_l0_stall = true;

  void pause(std::string_view routers, double for_s, double every_s, double from_s, double to_s) {
    for (int turn = 0; from_s + turn * every_s < to_s; ++turn)
      events += fmt::format("{{at_s: {:.3f}, pause: [{}], for_s: {}}},", from_s + turn * every_s, routers, for_s);
  }

  scenario::Records play() {
    std::string links;
    const auto join = [&](std::string_view a, std::string_view b, int cost) {
      links += fmt::format("{{ends: [{}, {}], cost: {}, delay_ms: 2, capacity_mbps: 100}},", a, b, cost);
    };
    join("a", "m", 1), join("m", "z", 1), join("a", "n", 2), join("n", "z", 2), join("w0", "w1", 9);
    for (const std::string_view router : {"a", "m", "n", "z", "w0", "w1"}) {
      for (const std::string_view other : {"l0", "l1", "l2", "p"}) join(router, other, 50);
      if (router[0] != 'w') join(router, "w0", 9), join(router, "w1", 9);
    }
    if (is_short) pause(does_l0_stall ? "l1, l2" : "l0, l1, l2", 0.055, 0.06, 1, duration_s);
    if (is_short && does_l0_stall) {
      for (int from_s = 1; from_s < duration_s; from_s += 5)
        pause("l0", 0.055, 0.06, from_s + 0.01, std::min<double>(from_s + 2.44, duration_s));
      pause("l0", 2.5, 5, 3.5, duration_s);
    }
    pause("p", 2, 5, 6, duration_s);
    constexpr auto kScenario = R"(
duration_s: {}
topology:
  routers: [{{name: a}}, {{name: m}}, {{name: n}}, {{name: z}}, {{name: w0}}, {{name: w1}}, {{name: p}},
            {{name: l0}}, {{name: l1}}, {{name: l2}}]
  links: [{}]
protocol: {{k: 1, max_compromised: 1, dead_time_ms: {}}}
traffic: {{pps_per_router: 0, streams: [{{name: s, from: a, to: z, pps: {}, size: 500}}]}}
events: [{}])";
    return Simulation(
               scenario::parse_scenario(fmt::format(kScenario, duration_s, links, 1000 * kDeadTimeS, kPps, events)))
        .finish();
  }
};

// The seconds at which a logged such events that name m.
std::vector<double> on_m(const scenario::Records& records, std::string_view kind) {
  std::vector<double> times;
  for (const auto& [time, event] : records.events.at("a")) {
    if (event.event() == kind && std::ranges::count(event.routers(), "m") > 0)
      times.push_back(time - records.run.started_at);
  }
  return times;
}

double seconds_lost(const scenario::Records& records, double from_s) {
  double lost = 0;
  for (const auto& row : records.streams) {
    if (row.t >= records.run.started_at + from_s) lost += static_cast<double>(row.sent - row.delivered);
  }
  return lost / StallingMesh::kPps;
}

// How many more of these the whole mesh sends for the events.
int64_t cost_of(const std::string& events, const std::string& kind) {
  const auto count = [&](const std::string& with) {
    return static_cast<int64_t>(StallingMesh{.events = with}.play().report.totals().control.at(kind + ".count"));
  };
  return count(events) - count("");
}

constexpr auto kLongStall = "{at_s: 12, pause: [m], for_s: 5},";

TEST(AmidLongStalls, ALinkOutlastsFourDeadTimesUnlessTheStallsCouldBeFeigned) {
  EXPECT_THAT(on_m(StallingMesh{.events = kLongStall}.play(), "link_down"), IsEmpty());
  EXPECT_THAT(on_m(StallingMesh{.events = kLongStall, .is_short = false}.play(), "link_down"), testing::SizeIs(1));
}

TEST(OneRouterThatStallsAmidAShortage, KeepsNoOtherRoutersLinkUp) {
  EXPECT_THAT(on_m(StallingMesh{.events = kLongStall, .does_l0_stall = false}.play(), "link_down"), testing::SizeIs(1));
}

TEST(AmidLongStalls, ACrashIsBypassedAtOnceAndFailsItsLinksWithinTwelveDeadTimes) {
  const auto records = StallingMesh{.events = "{at_s: 12, crash: [m]},", .duration_s = 40}.play();
  EXPECT_LE(seconds_lost(records, 0), 0.5);
  EXPECT_THAT(on_m(records, "link_down"), testing::ElementsAre(testing::Le(12 + 12 * StallingMesh::kDeadTimeS)));
  EXPECT_THAT(on_m(records, "excluded"), IsEmpty());
}

TEST(AmidLongStalls, ACrashCostsFourDeadTimesOnceStallsHaveUsedUpTheBackups) {
  StallingMesh mesh{.events = "{at_s: 24, crash: [m]},", .duration_s = 40};
  for (const auto& [at_s, for_s] : {std::pair(9, 0.15), std::pair(13, 0.3), std::pair(17, 0.9)})
    mesh.events += fmt::format("{{at_s: {}, cut: [[m, z]], for_s: {}}},", at_s, for_s);
  EXPECT_LE(seconds_lost(mesh.play(), 23), 4 * StallingMesh::kDeadTimeS + 0.5);
}

TEST(AmidLongStalls, ARouterDoesNotWakeToAPileOfRepairsAndProbes) {
  const auto repairs = [](StallingMesh mesh) { return static_cast<int64_t>(mesh.play().report.totals().repair_bytes); };
  EXPECT_LE(repairs({.events = kLongStall, .does_l0_stall = false}), 100'000);
  EXPECT_LE(repairs({.events = kLongStall}) - repairs({}), 100'000 - repairs({.does_l0_stall = false}));  // l0's apart
  EXPECT_LE(cost_of(kLongStall, "link_probes"), 150);
}

TEST(AmidLongStalls, ARouterThatIsAwayIsSeldomGreeted) {
  EXPECT_LE(cost_of("{at_s: 9, crash: [m]},", "greetings"), 500);
}

TEST(AmidLongStalls, ARouterThatKeepsRestartingIsSeldomNews) {
  std::string restarts;
  for (int second = 9; second < 24; second += 2)
    restarts += fmt::format("{{at_s: {}, crash: [n], for_s: 0.5}},", second);
  EXPECT_LE(cost_of(restarts, "message.advertisement"), 5000);
}

TEST(AmidLongStalls, PacketsThatWereHeldUpMoveNoTraffic) {
  const auto moves = [](bool is_short) {
    StallingMesh mesh{.is_short = is_short};
    mesh.pause("m", 0.3, 0.7, 10, 24);
    const auto records = mesh.play();
    return std::ranges::count_if(records.events.at("a"), [](const auto& row) { return row.event.event() == "moved"; });
  };
  EXPECT_GT(moves(false), 0);
  EXPECT_EQ(moves(true), 0);
}

TEST(AmidLongStalls, ADropperHarmsForUnderTenSecondsWhateverItSays) {
  for (const std::string_view cover : {"lie", "none", "wire", "silence"}) {
    const auto records =
        StallingMesh{.events = fmt::format(
                         "{{at_s: 10, attack: {{routers: [m], action: drop, rate: 0.02, cover: {}}}}},", cover),
                     .duration_s = 40}
            .play();
    ASSERT_FALSE(records.harm.empty()) << cover;
    EXPECT_LE(records.harm.back().t - records.harm.front().t, 10) << cover;
  }
}

// Most of the links of 200 routers are cut, one by one, and r0 dies as that begins.
TEST(AStormThatLasts, StopsNoSealsBesideADeadRouter) {
  constexpr int kRouters = 200;
  std::string routers;
  std::string links;
  std::string events = "{at_s: 1, crash: [r0]},";
  for (int one = 0; one < kRouters; ++one) {
    routers += fmt::format("{{name: r{}}},", one);
    for (int kind = 0; const int step : {7, 15, 41, 1, 29}) {
      const std::string ends = fmt::format("[r{}, r{}]", one, (one + step) % kRouters);
      links += fmt::format("{{ends: {}, cost: 1, delay_ms: 1}},", ends);
      if (kind < 3) events += fmt::format("{{at_s: {:.3f}, cut: [{}]}},", 1 + 0.025 * (kind++ * kRouters + one), ends);
    }
  }
  constexpr auto kScenario = R"(
duration_s: 20
topology: {{routers: [{}], links: [{}]}}
protocol: {{max_compromised: 1, dead_time_ms: 800}}
network: {{batch_ms: 20}}
traffic: {{pps_per_router: 0}}
events: [{}])";
  const auto records = Simulation(scenario::parse_scenario(fmt::format(kScenario, routers, links, events))).finish();
  const auto seals = [&](const std::string& router) {
    return std::ranges::count(records.events.at(router), "epoch", [](const auto& row) { return row.event.event(); });
  };
  EXPECT_GE(seals("r1"), 15);
}

}  // namespace
}  // namespace tallymesh::sim
