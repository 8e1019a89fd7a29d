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

void reload_with(sim::Simulation& run, const std::string& name,
                 const std::function<void(pb::Certificate::Link&)>& edit) {
  static uint32_t reloads = 0;
  RouterConfig config = run.plan().config(run.plan().topology().find(name).value());
  pb::Certificate says = wire::peek<pb::Certificate>(config.certificate).value();
  says.set_serial(says.serial() + ++reloads);
  for (pb::Certificate::Link& link : *says.mutable_links()) edit(link);
  config.certificate = wire::certify(says, run.plan().operator_key());
  ASSERT_EQ(run.router(name)->reconfigure(config), "");
}

// Doubles that of its links to and from c.
void reload_with_more_capacity(sim::Simulation& run, const std::string& name) {
  reload_with(run, name, [&](pb::Certificate::Link& link) {
    if (name == "c" || link.name() == "c") link.set_capacity_bps(2 * link.capacity_bps());
  });
}

TEST(ANewCapacity, GivesNoVerdictIfALinksEndsAreReloadedInTurn) {
  sim::Simulation run(a_line_with("dead_time_ms: 250", ""));
  run.run_until(10s);
  reload_with_more_capacity(run, "c");
  run.run_until(25s);
  for (const char* neighbor : {"b", "d"}) reload_with_more_capacity(run, neighbor);
  EXPECT_THAT(Outcome(run.finish()).verdicts(), testing::IsEmpty());
}

// Of the link from p to q, in Mbit/s; 0 is none. Its wire carries anything.
struct Change {
  uint64_t before;
  uint64_t after;
  bool is_sender_first;
};

class ACapacityThatIsChangedAtOneEndFirst : public testing::TestWithParam<Change> {
 protected:
  // The stream `acme` is thin, and the other one offers about 10 Mbit/s.
  static Outcome run_on(Sketch map) {
    const auto [before, after, is_sender_first] = GetParam();
    map.line({"a", "p", "q", "z"}, "cost: 1, delay_ms: 5, capacity_mbps: 1000");
    sim::Simulation run(map.scenario(1, R"(
duration_s: 70
traffic:
  pps_per_router: 0
  streams: [{name: acme, customer: acme, from: a, to: z, pps: 100}, {name: bulk, customer: bulk, from: a, to: z, pps: 3000}])"));
    const auto certify = [&](const std::string& end, uint64_t mbps) {
      reload_with(run, end, [&](pb::Certificate::Link& link) {
        if (link.name() == "p" || link.name() == "q") link.set_capacity_bps(mbps * 1'000'000);
      });
    };
    for (const char* end : {"p", "q"}) certify(end, before);
    run.run_until(8s);
    certify(is_sender_first ? "p" : "q", after);
    run.run_until(38s);
    certify(is_sender_first ? "q" : "p", after);
    return Outcome(run.finish());
  }
};

TEST_P(ACapacityThatIsChangedAtOneEndFirst, FailsNoLinkAndExcludesNothing) {
  const Outcome outcome = run_on(Sketch());
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
  for (const auto& second : outcome.records().streams) EXPECT_GT(second.delivered, second.sent / 20) << second.t;
}

INSTANTIATE_TEST_SUITE_P(, ACapacityThatIsChangedAtOneEndFirst,
                         testing::Values(Change{2, 100, true}, Change{2, 100, false}, Change{100, 2, true},
                                         Change{100, 2, false}, Change{5, 0, true}, Change{5, 0, false},
                                         Change{0, 5, true}, Change{0, 5, false}),
                         [](const auto& change) {
                           return fmt::format("From{}To{}{}First", change.param.before, change.param.after,
                                              change.param.is_sender_first ? "Sender" : "Receiver");
                         });

TEST(ANewCapacity, MovesNoTrafficAndLosesNoPacketIfTheLinkHasRoom) {
  Sketch map;
  map.line({"a", "b", "c", "z"}, "cost: 10, delay_ms: 5, capacity_mbps: 98")
      .line({"a", "d", "e", "z"}, "cost: 30, delay_ms: 5, capacity_mbps: 98");
  sim::Simulation run(map.scenario(1, R"(
duration_s: 30
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 200}]})"));
  for (const auto& [end, at] : {std::pair("b", 10s), std::pair("c", 15s)}) {
    run.run_until(at);
    reload_with(run, end, [](pb::Certificate::Link& link) {
      if (link.name() == "b" || link.name() == "c") link.set_capacity_bps(95'000'000);
    });
  }
  const Outcome outcome(run.finish());
  EXPECT_EQ(outcome.records().statuses.at("d").counters().packets_forwarded(), 0);
  EXPECT_EQ(outcome.loss_since(0), 0);
}

}  // namespace
}  // namespace tallymesh::attack
