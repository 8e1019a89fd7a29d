// A machine with too few cores, as its routers feel it: each runs for a moment, and then waits for a long turn.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/limits.h"
#include "known_bug.h"
#include "scenario/dice.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

using scenario::Records;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kRouters = 16;
constexpr Duration kRecovered = 32s;
constexpr const char* kHeavyStream = "{name: heavy, from: r0, to: r1, pps: 50000, size: 64}";

// A ring in which each router has four neighbours.
scenario::Scenario ring(const std::string& events, const std::string& more_streams = "") {
  std::string routers;
  std::string links;
  for (int router = 0; router < kRouters; ++router) {
    routers += fmt::format("{{name: r{}}},", router);
    for (const int step : {1, 2}) {
      links += fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 2}},", router, (router + step) % kRouters);
    }
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 45
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 1, max_compromised: 2}}
traffic: {{pps_per_router: 1000, new_flows: 1, streams: [{{name: s, customer: acme, from: r0, to: r8, pps: 200}}, {}]}}
events: [{}])",
                                              routers, links, more_streams, events));
}

// From second 5 to second 25. The waits grow to their longest within the first four.
std::string starve(int routers, double longest_wait_s) {
  scenario::Dice dice(1);
  std::string events;
  for (int router = 0; router < routers; ++router) {
    for (double at = 5, wait = 0; at < 25; at += wait + 0.01) {
      wait = dice.between(0.04, std::min(0.2 * (at - 4), longest_wait_s));
      events += fmt::format("{{at_s: {:.3f}, pause: [r{}], for_s: {:.3f}}},", at, router, wait);
    }
  }
  return events;
}

std::set<std::string> ids_of(const Records& records, std::string_view kind) {
  std::set<std::string> ids;
  for (const auto& [router, rows] : records.events) {
    for (const auto& [time, event] : rows) {
      if (event.event() == kind) ids.insert(event.id().empty() ? router : event.id());
    }
  }
  return ids;
}

uint64_t shed_by(Simulation& run, std::string_view router) { return run.router(router)->counters().drops().at("shed"); }

void expect_recovery(const std::string& more_streams, const testing::Matcher<uint64_t>& sheds) {
  Simulation run(ring(starve(kRouters, 0.8), more_streams));
  run.run_until(kRecovered);
  const uint64_t shed = shed_by(run, "r0");
  EXPECT_THAT(shed, sheds);
  run.run_until(44s);
  EXPECT_EQ(shed_by(run, "r0"), shed);

  const Records records = run.finish();
  EXPECT_THAT(ids_of(records, "link_down"), IsEmpty());
  EXPECT_THAT(ids_of(records, "excluded"), IsEmpty());
  EXPECT_EQ(ids_of(records, "epoch").size(), kRouters);
  for (const auto& row : records.streams) {
    if (row.t < records.run.started_at + seconds(kRecovered)) continue;
    EXPECT_EQ(row.delivered, row.sent);
  }
}

TEST(AMeshThatIsShortOfProcessors, FailsNoLinkCallsNoneLossyAndRecovers) { expect_recovery("", 0); }

TEST(AMeshThatIsShortOfProcessors, ShedsAHeavyLoadOnlyUntilItRecovers) {
  expect_recovery(kHeavyStream, testing::Gt(0));
}

void expect_conviction(const std::string& more_streams, const testing::Matcher<uint64_t>& sheds) {
  const std::string attack =
      "{at_s: 10, attack: {routers: [{stream: s, hop: 2}], action: drop, rate: 0.05, cover: none}}";
  Simulation run(ring(starve(kRouters, 0.2) + attack, more_streams));
  run.run_until(20s);
  EXPECT_THAT(shed_by(run, "r0"), sheds);
  EXPECT_THAT(run.router("r0")->status(Router::Detail::kBrief).exclusions(), testing::SizeIs(1));
  const Records records = run.finish();
  EXPECT_THAT(ids_of(records, "excluded"), ElementsAre("convicted:" + records.run.compromised.at(0)));
}

TEST(AMeshThatIsShortOfProcessors, StillConvictsALiar) { expect_conviction("", 0); }

TEST(AMeshThatIsShortOfProcessors, ConvictsALiarWhileItSheds) { expect_conviction(kHeavyStream, testing::Gt(0)); }

// Its waits are a little shorter or longer than a packet lives, and its links may stay up.
TEST(ARouterThatLagsAlone, DoesNotPassItsOwnWaitsOffAsLossOnTheWayToIt) {
  for (const double wait_s : {0.8, 1.0, 1.05, 1.1, 1.2, 1.5}) {
    const Records records = Simulation(ring(starve(2, wait_s))).finish();
    EXPECT_THAT(ids_of(records, "excluded"), testing::Each(testing::StartsWith("unstable:"))) << wait_s;
  }
}

// a and z keep up. The three routers between them stall for longer than a packet lives, and their links stay up.
std::set<std::string> verdicts_amid_three_that_stall(int f) {
  std::string events;
  std::string links;
  for (int router = 0; router < 3; ++router) {
    for (double at = 5 + 0.3 * router; at < 25; at += 2.5)
      events += fmt::format("{{at_s: {:.1f}, pause: [m{}], for_s: 1.5}},", at, router);
    for (const char end : {'a', 'z'}) links += fmt::format("{{ends: [{}, m{}], cost: 1, delay_ms: 2}},", end, router);
  }
  const auto scenario = scenario::parse_scenario(fmt::format(R"(
duration_s: 60
topology: {{routers: [{{name: a}}, {{name: z}}, {{name: m0}}, {{name: m1}}, {{name: m2}}], links: [{}]}}
protocol: {{k: 1, max_compromised: {}, dead_time_ms: 800}}
traffic: {{pps_per_router: 0, streams: [{{name: s, from: a, to: z, pps: 500}}]}}
events: [{}])",
                                                             links, f, events));
  return ids_of(Simulation(scenario).finish(), "excluded");
}

TEST(AJudgeAmidRoutersThatStall, CallsNoneOfItsWaysLossy) { EXPECT_THAT(verdicts_amid_three_that_stall(1), IsEmpty()); }

TEST(AJudgeThatSeesFewRoutersStall, CallsNoneOfItsWaysLossy) {
  const auto verdicts = verdicts_amid_three_that_stall(2);
  known_bug("collapse-at-640", [&] { EXPECT_THAT(verdicts, IsEmpty()); });
}

TEST(AMeshThatIsShortOfProcessors, SealsWhatARecordCountsForOnlyOnceAllMustHaveIt) {
  const std::string attack =
      "{at_s: 10, attack: {routers: [{stream: s, hop: 2}], action: drop, rate: 0.05, cover: none}}";
  const Records records = Simulation(ring(starve(kRouters, 0.2) + attack)).finish();
  int checked = 0;
  for (const auto& [router, rows] : records.events) {
    bool is_lagging = false;
    std::optional<double> stored;
    std::string set_before;
    for (const auto& [time, event] : rows) {
      if (event.event() == "lagging" || event.event() == "relieved") is_lagging = event.event() == "lagging";
      if (event.event() == "stored" && is_lagging && !stored) stored = time;
      if (event.event() != "epoch") continue;
      EXPECT_GE(time - event.epoch(), limits::kSealWait - 1) << router;
      const bool is_new = std::exchange(set_before, event.excluded()) != event.excluded();
      if (!stored || !is_new || event.epoch() < *stored) continue;
      EXPECT_GE(time - *stored, seconds(limits::kLaggingDelta)) << router;
      ++checked;
    }
  }
  EXPECT_THAT(std::ranges::find(records.report.checks, "epochs agree", &scenario::Check::name)->violations, IsEmpty());
  EXPECT_GT(checked, 0);
}

TEST(ARouterThatLagsAlone, EarnsNoMoreThanFourDeadTimesAndIsNotCalledLossy) {
  const Records records = Simulation(ring(starve(2, 1.5))).finish();
  EXPECT_THAT(ids_of(records, "link_down"), testing::Contains("r2"));
  EXPECT_THAT(ids_of(records, "excluded"), testing::Each(testing::StartsWith("unstable:")));
}

}  // namespace
}  // namespace tallymesh::sim
