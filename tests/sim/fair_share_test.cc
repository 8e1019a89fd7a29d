// What no router can give, the checks must not ask for. See journal/harmed-share.md.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "known_bug.h"
#include "recorded_rate.h"
#include "sim/fuzz.h"

namespace tallymesh::sim {
namespace {

using testing::IsEmpty;

// From a, or from x, over the hub's one link to c.
std::vector<std::string> violations(double mbps, const std::string& streams, const std::string& events = "",
                                    int seed = 1) {
  constexpr std::string_view kText = R"(
name: one-link
seed: {}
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
  return try_scenario(scenario::parse_scenario(fmt::format(kText, seed, mbps, streams, events))).violations;
}

// The link carries fewer than 80 of their packets in four seconds. A check that asked for that would fail on every
// seed. On a third of them a stream does starve: see journal/bugs/starving-streams.md.
TEST(AHundredStreams, AreNotEachOwedAPacketInEveryFourSecondsOfALinkThatCarriesFewer) {
  std::string streams;
  for (int i = 0; i < 100; ++i) streams += fmt::format("{{name: s{}, from: a, to: c, pps: 20, size: 1000}}, ", i);
  EXPECT_TRUE(fails_no_more_often_than({.failures = 29, .seeds = 80}, [&](int seed) {
    const std::vector<std::string> found = violations(0.16, streams, "", seed);
    EXPECT_THAT(found, testing::Each(testing::StartsWith("traffic keeps flowing"))) << "seed " << seed;
    if (!found.empty()) known_bug("starving-streams", [&] { EXPECT_THAT(found, IsEmpty()) << "seed " << seed; });
    return found.empty();
  }));
}

// The hub sees the same in both, and the stream gets 41% in both.
TEST(AStream, IsOwedNoMoreBesideAnAttackersJunkThanBesideAsManyOfItsCustomersPackets) {
  const std::string acme = "{name: acme, from: a, to: c, pps: 350}";
  EXPECT_THAT(violations(1, acme + ", {name: bulk, from: x, to: c, pps: 250, size: 960}"), IsEmpty());
  EXPECT_THAT(violations(1, acme, "{at_s: 5, attack: {routers: [x], action: none, also: [greed]}}"), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::sim
