// Attackers that use the deadline, far along a victim's only way: sixteen routers in a line, 30 ms apart.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

Outcome on_a_long_line(const std::string& event) {
  std::vector<std::string> routers;
  std::vector<std::string> links;
  for (int at = 0; at < 16; ++at) {
    routers.push_back(fmt::format("{{name: r{}}}", at));
    if (at > 0) links.push_back(fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 30}}", at - 1, at));
  }
  const std::string scenario = fmt::format(R"(
duration_s: 60
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 2, max_compromised: 2}}
network: {{clock_skew_ms: 50, wire_loss: 0.002}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: r0, to: r15, pps: 200, size: 200}}]}}
events: [{}])",
                                           fmt::join(routers, ", "), fmt::join(links, ", "), event);
  return Outcome(sim::Simulation(scenario::parse_scenario(scenario)).finish());
}

// Whether the holder's upstream neighbour has a verdict on it. The routers beyond hear only what it lets through.
bool is_excluded(const Outcome& run, int holder) {
  const std::string name = fmt::format("r{}", holder);
  return std::ranges::any_of(run.records().events.at(fmt::format("r{}", holder - 1)), [&](const auto& row) {
    return row.event.event() == "excluded" && std::ranges::count(row.event.routers(), name) > 0;
  });
}

class ARouterThatHoldsPackets : public testing::TestWithParam<int> {};

TEST_P(ARouterThatHoldsPackets, DestroysNoneAndFramesNoOneAndIsExcludedBeyondTwoSeconds) {
  const int holder = GetParam();
  for (int delay_ms = 1400; delay_ms <= 3000; delay_ms += 100) {
    const Outcome run = on_a_long_line(
        fmt::format("{{at_s: 6, attack: {{routers: [r{}], action: delay, delay_ms: {}, rate: 1, cover: wire}}}}",
                    holder, delay_ms));
    EXPECT_EQ(loss_between(run, 0, 55), 0) << delay_ms;
    EXPECT_TRUE(delay_ms <= 2000 || is_excluded(run, holder)) << delay_ms;
    EXPECT_THAT(run.verdicts(), testing::Each(testing::HasSubstr(fmt::format(":r{}", holder)))) << delay_ms;
  }
}

INSTANTIATE_TEST_SUITE_P(AtPosition, ARouterThatHoldsPackets, testing::Values(3, 6, 11));

TEST(ADropperOfPacketsThatAnotherHasHeld, IsExcluded) {
  for (const int delay_ms : {600, 1200, 1400}) {
    const Outcome run = on_a_long_line(
        fmt::format("{{at_s: 6, attack: {{routers: [r2], action: delay, delay_ms: {}, rate: 1, cover: wire}}}},"
                    "{{at_s: 6, attack: {{routers: [r8], action: drop, rate: 0.02, cover: wire}}}}",
                    delay_ms));
    EXPECT_TRUE(is_excluded(run, 8)) << delay_ms;
  }
}

// Half way, they are overdue already.
TEST(ADropperOfOverduePackets, IsExcluded) {
  const Outcome run = on_a_long_line(
      "{at_s: 6, attack: {routers: [r3], action: delay, delay_ms: 1720, rate: 1, cover: wire}},"
      "{at_s: 6, attack: {routers: [r13], action: drop, rate: 0.02, cover: wire}}");
  EXPECT_TRUE(is_excluded(run, 13));
}

// About half way they become too late to count, among routers that are not at fault.
TEST(ARouterThatHoldsPacketsUntilTheyAreAlmostDue, FramesNoOne) {
  const Outcome run =
      on_a_long_line("{at_s: 6, attack: {routers: [r3], action: delay, delay_ms: 1720, rate: 1, cover: wire}}");
  EXPECT_THAT(run.verdicts(), testing::IsEmpty());
  EXPECT_EQ(run.records().statuses.at("r10").counters().strikes(), 0);
}

TEST(AnIngressThatSendsOldPacketsFar, FramesNoOne) {
  std::vector<std::string> route;
  for (int at = 0; at < 16; ++at) route.push_back(fmt::format("r{}", at));
  const Outcome run = on_a_long_line(fmt::format(
      "{{at_s: 6, attack: {{routers: [r0], action: none, also: [stale], victims: [{}], effort: 500, delay_ms: 1000}}}}",
      fmt::join(route, ", ")));
  EXPECT_THAT(run.verdicts(), testing::IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
