// No attacker: what an operator may set, or change, gives nothing that is sound a verdict.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

scenario::Scenario a_line_with(const std::string& protocol, const std::string& events) {
  Sketch map;
  map.line({"a", "b", "c", "d", "e"}, "cost: 1, delay_ms: 2, capacity_mbps: 100");
  return map.scenario(1, fmt::format(R"(
duration_s: 60
protocol: {{k: 2, max_compromised: 2, {}}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: e, pps: 200}}]}}
events: [{}])",
                                     protocol, events));
}

TEST(ALongDeadTime, MakesOnePauseOrCrashNoMoreThanAFailure) {
  for (const char* fault : {"pause: [b], for_s: 1.2", "pause: [b], for_s: 1.7", "pause: [c], for_s: 1.9",
                            "pause: [d], for_s: 3", "crash: [c], for_s: 4", "crash: [e], for_s: 6"}) {
    const Outcome outcome(
        sim::Simulation(a_line_with("dead_time_ms: 2000", fmt::format("{{at_s: 16, {}}}", fault))).finish());
    EXPECT_THAT(outcome.verdicts(), testing::IsEmpty()) << fault;
  }
}

TEST(ALongDeadTime, MakesACutThatIsShorterThanItNoMoreThanAFailure) {
  for (const char* fault : {"cut: [[a, b]], for_s: 1.2", "cut: [[b, c]], for_s: 1.7", "cut: [[c, d]], for_s: 1.9",
                            "cut: [[b, c]], for_s: 1.7, one_way: true"}) {
    const Outcome outcome(
        sim::Simulation(a_line_with("dead_time_ms: 2000", fmt::format("{{at_s: 16, {}}}", fault))).finish());
    EXPECT_THAT(outcome.verdicts(), testing::IsEmpty()) << fault;
  }
}

// Doubles that of its links to and from c.
void reload_with_more_capacity(sim::Simulation& run, const std::string& name) {
  RouterConfig config = run.plan().config(run.plan().topology().find(name).value());
  pb::Certificate says = wire::peek<pb::Certificate>(config.certificate).value();
  says.set_serial(says.serial() + 1);
  for (pb::Certificate::Link& link : *says.mutable_links()) {
    if (name == "c" || link.name() == "c") link.set_capacity_bps(2 * link.capacity_bps());
  }
  config.certificate = wire::certify(says, run.plan().operator_key());
  ASSERT_EQ(run.router(name)->reconfigure(config), "");
}

TEST(ANewCapacity, GivesNoVerdictIfALinksEndsAreReloadedInTurn) {
  sim::Simulation run(a_line_with("dead_time_ms: 250", ""));
  run.run_until(10s);
  reload_with_more_capacity(run, "c");
  run.run_until(25s);
  for (const char* neighbor : {"b", "d"}) reload_with_more_capacity(run, neighbor);
  EXPECT_THAT(Outcome(run.finish()).verdicts(), testing::IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
