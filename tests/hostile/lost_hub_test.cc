// An ingress whose one wide link led to the attacker is left with thin links that are all overloaded.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

// The seven thin links are offered 2.4 times what they carry, and the victim needs its share of three or more.
double settled_loss_of_the_victim(int idle_routers) {
  Sketch map;
  map.line({"a", "hub", "m"}, "cost: 10, delay_ms: 1, capacity_mbps: 100");
  for (int way = 0; way < 7; ++way) {
    map.line({"a", nth("c", way)}, fmt::format("cost: {}, delay_ms: 1, capacity_mbps: 1.54", 20 + way));
    map.line({nth("c", way), "m", nth("y", way)}, "cost: 10, delay_ms: 1, capacity_mbps: 100");
  }
  for (int index = 0; index < idle_routers; ++index)
    map.line({nth("y", index % 7), nth("idle", index)}, "cost: 10, delay_ms: 1");
  std::string streams = "{name: acme, customer: acme, from: a, to: y0, pps: 500}";
  for (int index = 0; index < 200; ++index)
    streams +=
        fmt::format(", {{name: b{}, customer: b{}, from: a, to: y{}, pps: 35}}", index, index % 20, 1 + index % 6);
  const Outcome outcome(sim::Simulation(map.scenario(1, fmt::format(R"(
duration_s: 35
protocol: {{k: 2, max_compromised: 2}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{{at_s: 8, attack: {{routers: [hub], action: drop, rate: 0.02, customer: acme, cover: none}}}}])",
                                                                    streams)))
                            .finish());
  EXPECT_THAT(outcome.blame(), testing::Contains("convicted:hub"));
  return loss_between(outcome, 24, 34);
}

TEST(AVictimWhoseHubIsConvicted, SpreadsOverTheOverloadedLinksUntilItLosesNothing) {
  EXPECT_LT(settled_loss_of_the_victim(0), 0.05);
}

TEST(AVictimWhoseHubIsConvicted, SpreadsInALargeMesh) { EXPECT_LT(settled_loss_of_the_victim(50), 0.05); }

}  // namespace
}  // namespace tallymesh::attack
