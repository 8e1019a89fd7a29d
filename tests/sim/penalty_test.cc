// What keeps failing or losing is avoided, and what fails once, or loses only what any wire does, is not.
//
//   a - b - z     the cheaper way
//   a - c - z
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;
using testing::StartsWith;

scenario::Scenario square(int duration_s, const std::string& events, const std::string& network = "", int pps = 200) {
  return scenario::parse_scenario(fmt::format(R"(
duration_s: {}
topology:
  routers: [{{name: a}}, {{name: b}}, {{name: c}}, {{name: z}}]
  links: [{{ends: [a, b], cost: 1, delay_ms: 2}}, {{ends: [b, z], cost: 1, delay_ms: 2}},
          {{ends: [a, c], cost: 5, delay_ms: 2}}, {{ends: [c, z], cost: 5, delay_ms: 2}}]
protocol: {{k: 1, max_compromised: 1}}
network: {{datagram_bytes: 1472, {}}}
traffic: {{pps_per_router: 0, streams: [{{name: s, customer: acme, from: a, to: z, pps: {}, size: 1000}}]}}
events: [{}])",
                                              duration_s, network, pps, events));
}

std::set<std::string> verdicts(const scenario::Records& records) {
  std::set<std::string> ids;
  for (const auto& [router, rows] : records.events) {
    for (const auto& [time, event] : rows) {
      if (event.event() == "excluded") ids.insert(event.id());
    }
  }
  return ids;
}

std::set<std::string> in_force(Simulation& run) {
  std::set<std::string> ids;
  const pb::Status status = run.router("c")->status(Router::Detail::kBrief);
  for (const auto& exclusion : status.exclusions()) ids.insert(exclusion.id());
  return ids;
}

bool passes_b(Simulation& run) { return run.route_of_stream("s").at(1) == run.plan().topology().ids()[1]; }

class OneFault : public testing::TestWithParam<std::string> {};

TEST_P(OneFault, GivesNoVerdict) {
  for (const double at_s : {9.0, 12.4}) {
    const std::string event = fmt::format("{{at_s: {}, {}}}", at_s, GetParam());
    EXPECT_THAT(verdicts(Simulation(square(50, event)).finish()), IsEmpty()) << event;
  }
}

INSTANTIATE_TEST_SUITE_P(, OneFault,
                         testing::Values("crash: [b], for_s: 0.1", "crash: [b], for_s: 6, disk: empty",
                                         "pause: [b], for_s: 0.2", "pause: [b], for_s: 0.6", "pause: [b], for_s: 8",
                                         "cut: [[b, z]], for_s: 0.2", "cut: [[b, z]], one_way: true, for_s: 10"));

TEST(ABlackoutEvery64Seconds, IsUnstableFromTheSecondOnAndForgivenWhenItEnds) {
  std::string events;
  for (int at_s = 5; at_s < 330; at_s += 64) events += fmt::format("{{at_s: {}, cut: [[b, z]], for_s: 1.7}},", at_s);
  Simulation run(square(500, events, "", 50));
  run.run_until(68s);
  EXPECT_THAT(in_force(run), IsEmpty());
  run.run_until(75s);
  EXPECT_THAT(in_force(run), Contains("unstable:b:z"));
  EXPECT_FALSE(passes_b(run));
  run.run_until(499s);
  EXPECT_THAT(in_force(run), IsEmpty());
  EXPECT_TRUE(passes_b(run));
  const scenario::Records records = run.finish();
  EXPECT_THAT(verdicts(records), Each(StartsWith("unstable:")));
  for (const auto& row : std::span(records.streams).subspan(200)) EXPECT_EQ(row.delivered, row.sent) << row.t;
}

TEST(ARouterWhoseNeighboursEachCrashTwice, IsNotUnstableAsAWhole) {
  const auto found = verdicts(Simulation(square(60, R"(
      {at_s: 5, crash: [b], for_s: 2}, {at_s: 11, crash: [c], for_s: 2},
      {at_s: 25, crash: [b], for_s: 2}, {at_s: 31, crash: [c], for_s: 2})"))
                                  .finish());
  EXPECT_THAT(found, testing::IsSupersetOf({"unstable:a:b", "unstable:b:z", "unstable:a:c", "unstable:c:z"}));
  EXPECT_THAT(found, Each(testing::AnyOf(testing::HasSubstr(":b"), testing::HasSubstr(":c"))));
}

TEST(ARouterThatKeepsCrashing, IsGivenUpAsSoonEachTime) {
  const scenario::Records records = Simulation(square(25, R"(
      {at_s: 5, crash: [z], for_s: 1}, {at_s: 10, crash: [z], for_s: 1}, {at_s: 15, crash: [z], for_s: 1})"))
                                        .finish();
  std::vector<double> waits;
  for (const auto& [t, event] : records.events.at("b")) {
    if (event.event() == "link_down") waits.push_back(std::fmod(t - records.run.started_at, 5));
  }
  EXPECT_THAT(waits, testing::ElementsAre(testing::Lt(0.35), testing::Lt(0.35), testing::_));
}

TEST(AWireThatNeedsATenthRepaired, IsLossyUntilItHealsThoughItsTrafficHasLeft) {
  Simulation run(square(180, "{at_s: 1, impair: {links: [[b, z]], wire_loss: 0.1}, for_s: 120}"));
  for (Duration time = 31s; time < 121s; time += 5s) {
    run.run_until(time);
    ASSERT_THAT(in_force(run), Contains("lossy:b:z")) << seconds(time);
    ASSERT_FALSE(passes_b(run));
  }
  run.run_until(179s);
  EXPECT_THAT(in_force(run), IsEmpty());
  EXPECT_TRUE(passes_b(run));
}

TEST(ASoundWire, ThatLosesOnePercentInBurstsOfFiveGetsNoVerdictAndKeepsOrder) {
  const scenario::Records records = Simulation(square(120, "", "wire_loss: 0.01, wire_loss_burst: 5", 3000)).finish();
  EXPECT_THAT(verdicts(records), IsEmpty());
  for (const auto& row : records.streams) EXPECT_EQ(row.reordered, 0) << row.t;
}

// All links share a socket, so to b it looks as if the wire from a had lost those datagrams.
TEST(AFloodThatOverflowsARoutersSocket, GetsNoneOfItsWiresCalledLossy) {
  std::string pauses;
  for (int second = 1; second < 20; ++second) pauses += fmt::format("{{at_s: {}, pause: [b], for_s: 0.09}},", second);
  Simulation run(square(25, pauses, "", 5000));
  const Buffer junk(60'000, 1);
  for (Duration time = 1s; time < 20s; time += 1s) {
    run.run_until(time + 5ms);
    for (int datagram = 0; datagram < 150; ++datagram) run.inject("b", junk);
  }
  const scenario::Records records = run.finish();
  EXPECT_GT(records.report.totals().repair_bytes, 19 * 300 * 1000);
  EXPECT_THAT(verdicts(records), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::sim
