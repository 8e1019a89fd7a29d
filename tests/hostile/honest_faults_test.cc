// Faults of correct routers and of their wires that were once taken for something worse.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsSupersetOf;
using testing::Not;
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

// Three streams cross the hub, and their next routers each fail four times. `fault` is of router {0}.
Outcome around_a_hub(Sketch map, int k, const std::vector<std::string>& egresses, const std::string& fault) {
  std::string streams;
  std::string events;
  for (int index = 0; index < 3; ++index) {
    streams += fmt::format("{{name: s{0}, customer: acme, from: a{0}, to: {1}, pps: 20}},", index, egresses[index]);
    for (int time = 0; time < 4; ++time) {
      events += fmt::format("{{at_s: {}, {}, for_s: 1}},", 3 + 3 * index + 11 * time,
                            fmt::format(fmt::runtime(fault), nth("y", index)));
    }
  }
  return play(map.scenario(1, fmt::format(R"(
duration_s: 90
protocol: {{k: {}, max_compromised: 2}}
network: {{batch_ms: 10}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{}])",
                                          k, streams, events)));
}

Sketch star() {
  Sketch map;
  for (int index = 0; index < 3; ++index) map.line({nth("a", index), "hub", nth("y", index)});
  return map;
}

std::set<std::string> in_force_at_the_end(const Outcome& outcome) {
  std::set<std::string> ids;
  for (const auto& exclusion : outcome.records().statuses.at("a0").exclusions()) ids.insert(exclusion.id());
  return ids;
}

TEST(AHubWhoseNeighboursKeepCrashing, IsNotCalledUnstable) {
  const Outcome outcome = around_a_hub(star(), 1, {"y0", "y1", "y2"}, "crash: [{0}]");
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:hub")));
  EXPECT_THAT(in_force_at_the_end(outcome), IsSupersetOf({"unstable:a0:hub:y0", "unstable:a1:hub:y1"}));
}

TEST(AHubWhoseNeighboursKeepCrashing, IsNotCalledUnstableIfTheyCarryTransit) {
  Sketch map = star();
  for (int index = 0; index < 3; ++index) map.line({nth("y", index), nth("z", index)});
  const Outcome outcome = around_a_hub(map, 2, {"z0", "z1", "z2"}, "crash: [{0}]");
  EXPECT_THAT(outcome.verdicts(), Not(Contains("unstable:hub")));
}

// Its neighbours stay joined to the mesh, by a way that is too dear to use.
TEST(AHubWhoseOwnLinksKeepFailing, IsStillCalledUnstable) {
  Sketch map = star();
  map.line({"y0", "y1", "y2", "a0"}, "cost: 1000, delay_ms: 5");
  EXPECT_THAT(around_a_hub(map, 1, {"y0", "y1", "y2"}, "cut: [[hub, {0}]]").verdicts(), Contains("unstable:hub"));
}

}  // namespace
}  // namespace tallymesh::attack
