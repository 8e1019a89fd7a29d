// Faults of correct routers and of their wires that were once taken for something worse.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::Each;
using testing::StartsWith;

// Its neighbours restart twice, so it has verdicts to announce and to lift. Each is late.
TEST(ARouterWithASlowDisk, IsNotCalledLossy) {
  Sketch map;
  std::string events;
  for (int index = 0; index < 4; ++index) {
    map.line({"slow", nth("n", index), "hub"});
    for (const int at_s : {6, 26})
      events += fmt::format("{{at_s: {}, crash: [n{}], for_s: 1.5}},", at_s + 1.5 * index, index);
  }
  map.line({"slow", "hub"});
  sim::Simulation run(map.scenario(1, fmt::format(R"(
duration_s: 75
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0}}
events: [{}])",
                                                  events)));
  run.slow_down_disk("slow", 1800ms);
  const Outcome outcome(run.finish());
  EXPECT_THAT(outcome.verdicts(), Contains("unstable:slow:n0"));
  EXPECT_THAT(outcome.verdicts(), Each(StartsWith("unstable:")));
  EXPECT_TRUE(outcome.passes_every_check_but({}));
}

}  // namespace
}  // namespace tallymesh::attack
