// What no router can give, the checks must not ask for. See journal/decisions/harmed-share.md.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "recorded_rate.h"
#include "sim/fuzz.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

using testing::IsEmpty;

// From a, or from x, over the hub's one link to c.
scenario::Scenario one_link(double mbps, const std::string& streams, const std::string& events = "") {
  constexpr std::string_view kText = R"(
name: one-link
duration_s: 60
topology:
  routers: [{{name: a}}, {{name: x}}, {{name: hub}}, {{name: c}}]
  links:
    - {{ends: [a, hub], cost: 1, delay_ms: 1, capacity_mbps: 20}}
    - {{ends: [x, hub], cost: 1, delay_ms: 1, capacity_mbps: 4}}
    - {{ends: [hub, c], cost: 1, delay_ms: 1, capacity_mbps: {}}}
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{}]
)";
  return scenario::parse_scenario(fmt::format(kText, mbps, streams, events));
}

std::vector<std::string> violations(double mbps, const std::string& streams, const std::string& events = "") {
  return try_scenario(one_link(mbps, streams, events)).violations;
}

std::string hundred_streams() {
  std::string streams;
  for (int i = 0; i < 100; ++i) streams += fmt::format("{{name: s{}, from: a, to: c, pps: 20, size: 1000}}, ", i);
  return streams;
}

// The link carries fewer than 80 of their packets in four seconds. The check lets chance silence a stream for 38 s, and
// among a hundred it does so for longer 0.37 times a run. It passes the bound below once in 30,000 tests.
TEST(AHundredStreams, AreNotEachOwedAPacketInEveryFourSecondsOfALinkThatCarriesFewer) {
  scenario::Scenario run = one_link(0.16, hundred_streams());
  std::vector<std::string> found;
  for (run.seed = 1; run.seed <= (has_sanitizers() ? 1 : 20); ++run.seed)
    std::ranges::copy(try_scenario(run).violations, std::back_inserter(found));
  EXPECT_THAT(found, testing::Each(testing::ContainsRegex("yet was out for (39|[45][0-9]) s")));
  for (const char* check : {"had a path", "had a sound path"})
    EXPECT_THAT(found, testing::Contains(testing::HasSubstr(check)).Times(testing::Le(20)));
}

// Then their counts are Poisson's, whose variance is its mean. Chance passes this bound once in 80,000 runs.
TEST(AHundredStreams, HaveTheSameChanceForEachPacket) {
  std::map<std::string, double> delivered;
  const scenario::Records records = Simulation(one_link(0.16, hundred_streams())).finish();
  for (const scenario::StreamRow& row : records.streams) delivered[row.stream] += static_cast<double>(row.delivered);
  ASSERT_EQ(delivered.size(), 100);
  EXPECT_THAT(delivered, testing::Each(testing::Pair(testing::_, testing::Gt(0))));  // but for one run in 500
  double mean = 0;
  double variance = 0;
  for (const auto& [stream, count] : delivered) mean += count / 100;
  for (const auto& [stream, count] : delivered) variance += (count - mean) * (count - mean) / 99;
  EXPECT_GT(mean, 10);  // of the 12 that the link could carry without headers and reports
  EXPECT_LT(variance, 1.72 * mean);
}

// The hub sees the same in both, and the stream gets 41% in both.
TEST(AStream, IsOwedNoMoreBesideAnAttackersJunkThanBesideAsManyOfItsCustomersPackets) {
  const std::string acme = "{name: acme, from: a, to: c, pps: 350}";
  EXPECT_THAT(violations(1, acme + ", {name: bulk, from: x, to: c, pps: 250, size: 960}"), IsEmpty());
  EXPECT_THAT(violations(1, acme, "{at_s: 5, attack: {routers: [x], action: none, also: [greed]}}"), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::sim
