// A hub that blocks all summaries spoils about a thousand segments at once.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/arena.h"

namespace tallymesh::attack {
namespace {

// Each spoke has a leaf, and costlier links to other spokes.
scenario::Scenario wheel(int spokes) {
  std::string routers = "{name: hub}";
  std::string links;
  const auto link = [&](const std::string& ends, int cost) {
    links += fmt::format("{{ends: [{}], cost: {}, delay_ms: 8, capacity_mbps: 1}}, ", ends, cost);
  };
  for (int spoke = 0; spoke < spokes; ++spoke) {
    routers += fmt::format(", {{name: s{0}}}, {{name: l{0}}}", spoke);
    link(fmt::format("hub, s{}", spoke), 10);
    link(fmt::format("s{0}, l{0}", spoke), 10);
    for (const int step : {1, 7}) link(fmt::format("s{}, s{}", spoke, (spoke + step) % spokes), 30);
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 80
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 2, max_compromised: 5}}
traffic: {{pps_per_router: 20, streams: [{{name: acme, customer: acme, from: l0, to: l17, pps: 20}}]}}
events: [{{at_s: 15, attack: {{routers: [hub], action: alter, rate: 0.02, customer: acme, cover: silence}}}}])",
                                              routers, links));
}

TEST(AHubThatFallsSilent, IsLossyAsAWholeOnAFewDozenDeclarations) {
  const Outcome run(sim::Simulation(wheel(32)).finish());
  EXPECT_THAT(run.verdicts(), testing::Contains("lossy:hub"));
  EXPECT_LE(run.verdicts().size(), 100);
  EXPECT_TRUE(run.keeps_the_promises());
}

}  // namespace
}  // namespace tallymesh::attack
