// A router asks its neighbour for less than a stream needs, which steering then protects.
#include "hostile/sketch.h"
#include "known_bug.h"

namespace tallymesh::attack {
namespace {

// acme sends 5 Mbit/s.
Outcome slowed_to_3_mbps(Sketch map) {
  sim::Simulation run(map.line({"a", "p", "q", "z"}, "cost: 10, delay_ms: 5, capacity_mbps: 100").scenario(1, R"(
duration_s: 65
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 500, size: 1250}]})"));
  run.run_until(3s);
  run.router("q")->ask_to_slow_down(3'000'000);
  return Outcome(run.finish());
}

TEST(AWishToSlowDownBelowTheFloors, CostsAStreamOnlyWhatIsTooMuch) {
  const Outcome outcome = slowed_to_3_mbps({});
  EXPECT_NEAR(loss_between(outcome, 5, 28), 0.42, 0.03);
  known_bug("floors-beyond-the-processor", [&] { EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty()); });
}

// With so many links at p, acme's floor is under half of what it sends.
TEST(AFalseWishToSlowDown, GetsItsAuthorIntoAVerdictEvenAboveTheFloors) {
  Sketch hub;
  for (int stub = 0; stub < 20; ++stub) hub.line({"p", nth("stub", stub)});
  const Outcome outcome = slowed_to_3_mbps(hub);
  EXPECT_GT(loss_between(outcome, 5, 63), 0.4);
  known_bug("false-slow-down", [&] { EXPECT_THAT(outcome.verdicts(), testing::Contains(testing::HasSubstr(":q"))); });
}

}  // namespace
}  // namespace tallymesh::attack
