// Routers that keep their planes apart, as threads would: see docs/reference/planes.md.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "known_bug.h"
#include "sim/fuzz.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

Trial with_queue_delay(uint64_t seed, Duration most, bool twice = false) {
  scenario::Scenario scenario = random_scenario(seed, Mode::kAttacks);
  scenario.network.queue_delay = most;
  return try_scenario(scenario, twice, 0, /*digest=*/true);
}

TEST(DelayedQueues, ChangeARunWhichStillRepeatsExactly) {
  const Trial delayed = with_queue_delay(2, 200ms, /*twice=*/true);
  EXPECT_THAT(delayed.violations, Not(testing::Contains(testing::StartsWith("the simulator"))));
  EXPECT_NE(delayed.digest, with_queue_delay(2, 0s).digest);
}

// a sends to z by way of m, or else of n.
struct LateControlPlane {
  Duration late_for;  // from second 5 on
  Duration every = 1h;
  bool pauses_whole = false;  // in place of that
  RouterId late{1};           // m
  int pps = 500;
  int stop_s = 70;

  scenario::Records play() const {
    std::string events;
    for (Duration at = 5s; pauses_whole && at < 70s; at += every)
      events += fmt::format("{{at_s: {}, pause: [m], for_s: {}}},", seconds(at), seconds(late_for));
    constexpr auto kScenario = R"(
duration_s: 70
topology:
  routers: [{{name: a}}, {{name: m}}, {{name: n}}, {{name: z}}]
  links: [{{ends: [a, m], cost: 1, delay_ms: 2}}, {{ends: [m, z], cost: 1, delay_ms: 2}},
          {{ends: [a, n], cost: 2, delay_ms: 2}}, {{ends: [n, z], cost: 2, delay_ms: 2}}]
protocol: {{k: 1, max_compromised: 1}}
network: {{queue_delay_ms: 0}}
traffic: {{pps_per_router: 0, streams: [{{name: s, from: a, to: z, pps: {}, size: 500, stop_s: {}}}]}}
events: [{}])";
    const auto is_hung = [this](RouterId router, Duration now) {
      return !pauses_whole && router == late && now >= 5s && (now - 5s) % every < late_for;
    };
    return Simulation(scenario::parse_scenario(fmt::format(kScenario, pps, stop_s, events)),
                      {.is_control_hung = is_hung})
        .finish();
  }
};

// Of the routers but m.
std::vector<pb::Event> logged(const scenario::Records& records, std::string_view kind) {
  std::vector<pb::Event> all;
  for (const char* router : {"a", "n", "z"}) {
    for (const auto& [time, event] : records.events.at(router)) {
      if (event.event() == kind) all.push_back(event);
    }
  }
  return all;
}

uint64_t packets_lost(const scenario::Records& records) {
  uint64_t lost = 0;
  for (const auto& row : records.streams) lost += row.sent - row.delivered;
  return lost;
}

TEST(ALateControlPlane, ThatHangsIsAFailedRouterAndEarnsNoVerdict) {
  const scenario::Records records = LateControlPlane{.late_for = 55s}.play();
  EXPECT_THAT(logged(records, "link_down"), testing::SizeIs(2));
  EXPECT_THAT(logged(records, "excluded"), testing::IsEmpty());
  EXPECT_EQ(records.statuses.at("a").links_up(), 4);
}

TEST(ALateControlPlane, WithinItsLeaseCostsNoPacketAndNoSilence) {
  const scenario::Records records = LateControlPlane{.late_for = 230ms, .every = 2s}.play();
  EXPECT_EQ(packets_lost(records), 0);
  EXPECT_EQ(records.statuses.at("a").counters().silences(), 0);
  EXPECT_THAT(logged(records, "excluded"), testing::IsEmpty());
}

TEST(ALateControlPlane, CostsABusyIngressNoMoreThanATransitRouter) {
  LateControlPlane mostly_late{.late_for = 175ms, .every = 200ms, .pps = 10000, .stop_s = 12};
  ASSERT_EQ(packets_lost(mostly_late.play()), 0);
  mostly_late.late = RouterId{0};
  const uint64_t lost = packets_lost(mostly_late.play());
  known_bug("control-stall-sheds", [&] { EXPECT_EQ(lost, 0); });
}

TEST(ALateControlPlane, CostsNoLinkThatAsLateARouterKeeps) {
  for (const Duration late_for : {200ms, 300ms, 450ms, 600ms, 900ms}) {
    const auto links_lost = [&](bool pauses_whole) {
      return logged(LateControlPlane{late_for, 10s, pauses_whole}.play(), "link_down").size();
    };
    EXPECT_LE(links_lost(false), links_lost(true)) << late_for / 1ms << " ms";
  }
}

class DelayedQueuesOnSeed : public testing::TestWithParam<uint64_t> {};

TEST_P(DelayedQueuesOnSeed, BlameNoCorrectRouter) {
  const Trial trial = with_queue_delay(GetParam(), 200ms);
  EXPECT_THAT(trial.violations, Not(testing::Contains(testing::StartsWith("no correct router is blamed"))));
  EXPECT_THAT(trial.violations, Not(testing::Contains(testing::StartsWith("the run itself"))));
}

INSTANTIATE_TEST_SUITE_P(Fuzz, DelayedQueuesOnSeed, testing::Range(uint64_t{1}, uint64_t{9}));

}  // namespace
}  // namespace tallymesh::sim
