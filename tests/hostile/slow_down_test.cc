// A router asks its neighbour for less than the link's floors, which steering soon has the stream claim.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

// acme sends 5 Mbit/s.
Outcome slowed_to_3_mbps(Sketch map) {
  sim::Simulation run(map.line({"a", "p", "q", "z"}, "cost: 10, delay_ms: 5, capacity_mbps: 100").scenario(1, R"(
duration_s: 30
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 500, size: 1250}]})"));
  run.run_until(3s);
  run.router("q")->ask_to_slow_down(3'000'000);
  return Outcome(run.finish());
}

TEST(AWishToSlowDownBelowTheFloors, CostsAStreamOnlyWhatIsTooMuch) {
  EXPECT_NEAR(loss_between(slowed_to_3_mbps({}), 5, 28), 0.42, 0.03);
}

}  // namespace
}  // namespace tallymesh::attack
