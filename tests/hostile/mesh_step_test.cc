// What is dated or timed keeps its age when the whole mesh steps to its hosts' time.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The stream's way is a - b - x - c - z, and y leads round x. The hosts' time server jumps at second 25.
class SteppingMesh {
 public:
  static constexpr Duration kStepped = 60s;  // by then

  explicit SteppingMesh(int by_s, const std::string& events = "")
      : run(map.line({"a", "b", "x", "c", "z"})
                .line({"b", "y", "c"}, "cost: 50, delay_ms: 5")
                .scenario(1, fmt::format(R"(
duration_s: 260
protocol: {{k: 1, max_compromised: 1}}
network: {{batch_ms: 10}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: 20}}]}}
events: [{{at_s: 25, clock_step: {{routers: [a, b, x, y, c, z], by_ms: {}000}}}}, {}])",
                                         by_s, events)),
            {.has_wrong_time_servers = true}) {
    run.run_until(2s);
  }

  pb::Order order(pb::Order::Kind kind, const std::string& name, Duration lasts) {
    pb::Order order;
    order.set_kind(kind);
    order.add_names(name);
    order.add_routers(number(map[name]));
    order.set_issued_ms(static_cast<uint64_t>(1000 * status("b").mesh_time()));
    order.set_lasts_s(lasts / 1s);
    return order;
  }
  std::string hand(const pb::Order& order) {
    return run.router("b")->submit_order(wire::sign(order, run.plan().operator_key()));
  }
  pb::Status status(const std::string& router) { return run.router(router)->status(Router::Detail::kBrief); }
  double order_left_at(const std::string& router) {
    const pb::Status all = status(router);
    return all.orders().empty() ? 0 : all.orders(0).remaining_s();
  }
  std::optional<double> verdict_left_at(const std::string& router) {
    const pb::Status all = status(router);
    const auto link = std::ranges::find(all.exclusions(), "unstable:x:c", &pb::Exclusion::id);
    return link == all.exclusions().end() ? std::nullopt : std::optional<double>(link->remaining_s());
  }
  bool uses_x() { return std::ranges::count(run.route_of_stream("acme"), map["x"]) > 0; }

  Sketch map;
  sim::Simulation run;
};

// They give the link ten minutes, from second 20.
const std::string kThreeQuickCuts =
    "{at_s: 3, cut: [[x, c]], for_s: 2.5}, {at_s: 11, cut: [[x, c]], for_s: 2.5}, "
    "{at_s: 19, cut: [[x, c]], for_s: 2.5}";

class AStepOfTheMesh : public testing::TestWithParam<int> {};

TEST_P(AStepOfTheMesh, LeavesAnOrderItsLengthWhateverBefallsTheIngress) {
  for (const char* fault : {"", "{at_s: 65, crash: [a], for_s: 1}", "{at_s: 65, crash: [a], for_s: 1, disk: empty}",
                            "{at_s: 24, crash: [a], for_s: 42}", "{at_s: 65, crash: [a, b, x, y, c, z], for_s: 1}"}) {
    SCOPED_TRACE(fault);
    SteppingMesh mesh(GetParam(), fault);
    ASSERT_EQ(mesh.hand(mesh.order(pb::Order::AVOID, "x", 100s)), "");
    mesh.run.run_until(82s);
    for (const char* router : {"a", "z"}) EXPECT_NEAR(mesh.order_left_at(router), 20, 1.5) << router;
    EXPECT_FALSE(mesh.uses_x());
    for (Duration until = 105s; until < 250s; until += 10s) {
      mesh.run.run_until(until);
      for (const char* router : {"a", "z"}) ASSERT_EQ(mesh.order_left_at(router), 0) << router << seconds(until);
    }
  }
}

TEST_P(AStepOfTheMesh, NeitherEndsAProbationNorStretchesItWhileItsAuthorsAreAway) {
  SteppingMesh mesh(GetParam(), kThreeQuickCuts + ", {at_s: 30, crash: [x, c], for_s: 35}, {at_s: 30, crash: [z]}");
  mesh.run.run_until(100s);
  ASSERT_TRUE(mesh.verdict_left_at("a"));
  EXPECT_THAT(*mesh.verdict_left_at("x"), testing::AllOf(testing::Gt(515), testing::Le(600)));
}

TEST_P(AStepOfTheMesh, HasNoRouterShowMoreTimeLeftThanThereIs) {
  SteppingMesh mesh(GetParam(), kThreeQuickCuts);
  mesh.run.run_until(100s);
  EXPECT_NEAR(mesh.verdict_left_at("x").value(), 520, 3);
  EXPECT_LE(mesh.verdict_left_at("a").value(), 523);
}

TEST_P(AStepOfTheMesh, KeepsNoPardonFromEndingAnOlderVerdictWhoseAuthorsHaveLostTheirDisks) {
  SteppingMesh mesh(GetParam(), kThreeQuickCuts + ", {at_s: 65, crash: [c], for_s: 15, disk: empty}");
  mesh.run.run_until(70s);
  const MeshTime now(static_cast<int64_t>(mesh.status("b").mesh_time()) * 1s);
  ASSERT_EQ(mesh.run.router("b")->submit_pardon(mesh.run.plan().pardon(mesh.map["x"], 2, now, {})), "");
  mesh.run.run_until(140s);
  EXPECT_FALSE(mesh.verdict_left_at("a"));
}

TEST_P(AStepOfTheMesh, KeepsNoClearFromEndingAnOlderVerdictWhoseAuthorsHaveLostTheirDisks) {
  SteppingMesh mesh(GetParam(), kThreeQuickCuts + ", {at_s: 65, crash: [x, c], for_s: 15, disk: empty}");
  mesh.run.run_until(70s);
  ASSERT_EQ(mesh.hand(mesh.order(pb::Order::CLEAR, "x", 10min)), "");
  mesh.run.run_until(130s);
  EXPECT_FALSE(mesh.verdict_left_at("a"));
}

TEST_P(AStepOfTheMesh, KeepsNoLaterOrderFromRoutersThatWereCutOff) {
  SteppingMesh mesh(GetParam(), "{at_s: 5, partition: [c, z], for_s: 60}, {at_s: 5, crash: [y]}");
  ASSERT_EQ(mesh.hand(mesh.order(pb::Order::AVOID, "x", 5h)), "");
  mesh.run.run_until(20s);
  ASSERT_EQ(mesh.hand(mesh.order(pb::Order::AVOID, "x", 0s)), "");
  mesh.run.run_until(85s);
  for (const char* router : {"c", "z"}) EXPECT_EQ(mesh.order_left_at(router), 0) << router;
}

INSTANTIATE_TEST_SUITE_P(BySeconds, AStepOfTheMesh, testing::Values(-3600, -150, -30, 30, 3600));

TEST(AStepAheadAndBack, KeepsNoOrderOfTheTimeBetweenFromRoutersThatWereCutOff) {
  SteppingMesh mesh(3600,
                    "{at_s: 65, partition: [c, z], for_s: 60},"
                    "{at_s: 85, clock_step: {routers: [a, b, x, y, c, z], by_ms: -3600000}}");
  ASSERT_EQ(mesh.hand(mesh.order(pb::Order::AVOID, "x", 5h)), "");
  mesh.run.run_until(75s);
  ASSERT_EQ(mesh.hand(mesh.order(pb::Order::AVOID, "x", 0s)), "");
  mesh.run.run_until(145s);
  for (const char* router : {"c", "z"}) EXPECT_EQ(mesh.order_left_at(router), 0) << router;
}

TEST(AStepAheadAndBack, LeavesAnOrderItsLengthAtAnIngressThatSawOnlyTheFirst) {
  SteppingMesh mesh(100,
                    "{at_s: 65, crash: [a], for_s: 65},"
                    "{at_s: 85, clock_step: {routers: [a, b, x, y, c, z], by_ms: -100000}}");
  ASSERT_EQ(mesh.hand(mesh.order(pb::Order::AVOID, "x", 200s)), "");
  mesh.run.run_until(152s);
  EXPECT_NEAR(mesh.order_left_at("a"), 50, 1.5);
}

// The others boot with a wrong time, and step back to the one that the ingress has kept. It then takes only their
// shift.
TEST(AStepThatUndoesABoot, LeavesAnOrderItsLengthAtAnIngressThatWasCutOff) {
  for (const int by_s : {3600, -3600}) {
    SteppingMesh mesh(0, fmt::format("{{at_s: 30, clock_step: {{routers: [b, x, y, c, z], by_ms: {}000}}, for_s: 20}},"
                                     "{{at_s: 30, crash: [b, x, y, c, z], for_s: 1, reboot: true}},"
                                     "{{at_s: 29, partition: [a], for_s: 70}}",
                                     by_s));
    ASSERT_EQ(mesh.hand(mesh.order(pb::Order::AVOID, "x", 200s)), "");
    mesh.run.run_until(122s);
    for (const char* router : {"a", "z"}) EXPECT_NEAR(mesh.order_left_at(router), 80, 1.5) << router << by_s;
    EXPECT_FALSE(mesh.uses_x());
    mesh.run.run_until(205s);
    EXPECT_EQ(mesh.order_left_at("a"), 0);
  }
}

// All boot 90 s ahead, and are resumed. NTP returns to all but z, once they have sealed the seconds that are to come.
TEST(AStepBack, TakesAHostWithoutNtpAlongForGood) {
  Sketch map;
  sim::Simulation run(map.line({"a", "b", "z", "c", "a"}).scenario(1, R"(
duration_s: 160
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: z, pps: 100}]}
events:
  - {at_s: 1, clock_step: {routers: [a, b, c], by_ms: 90000}, for_s: 110}
  - {at_s: 1, clock_step: {routers: [z], by_ms: 90000}}
  - {at_s: 1, crash: [a, b, c, z], for_s: 1, reboot: true})"));
  run.run_until(6s);
  for (const char* router : {"a", "b"}) ASSERT_EQ(run.router(router)->resume(false), "");
  const double began = run.router("z")->status(Router::Detail::kBrief).mesh_time();
  run.run_until(156s);
  EXPECT_NEAR(run.router("z")->status(Router::Detail::kBrief).mesh_time() - began, 150 - 90, 1);
  const Outcome outcome(run.finish());
  EXPECT_EQ(outcome.loss_since(20), 0);
  for (const auto& [t, event] : outcome.events("stalled"))
    EXPECT_THAT(event.detail(), testing::Not(testing::HasSubstr("past seconds")));
}

TEST(AStepOfTwoDaysAndBack, CostsAnIngressThatRestartsMeanwhileNoneOfItsHarm) {
  Sketch map;
  map.line({"a", "b", "x", "c", "z"}).line({"b", "y", "c"}, "cost: 50, delay_ms: 5");
  scenario::Scenario scenario = map.scenario(1, R"(
duration_s: 150
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 50}]}
events:
  - {at_s: 4, attack: {routers: [x], action: drop, rate: 0.2, cover: none}, for_s: 10}
  - {at_s: 25, crash: [a], for_s: 1}
  - {at_s: 30, clock_step: {routers: [a, b, x, y, c, z], by_ms: 1}, for_s: 60}
  - {at_s: 80, crash: [a], for_s: 1})");
  std::ranges::find(scenario.events, scenario::Event::Kind::kClockStep, &scenario::Event::kind)->step = 48h;
  sim::Simulation run(scenario, {.has_wrong_time_servers = true});
  const auto dropped_by = [&](Duration time) {
    run.run_until(time);
    const pb::Status status = run.router("a")->status(Router::Detail::kFull);
    return std::ranges::count_if(status.harm(), [](const pb::Harm& harm) { return harm.dropped() > 0; });
  };
  const auto before = dropped_by(29s);
  ASSERT_GT(before, 0);
  EXPECT_EQ(dropped_by(149s), before);
}

TEST(AStepBack, LetsAnOrderBeUndoneForGoodByOneOfTheRankThatTheRefusalNames) {
  SteppingMesh mesh(-150, "{at_s: 70, crash: [a], for_s: 1, disk: empty}");
  const pb::Order avoid = mesh.order(pb::Order::AVOID, "x", 1h);
  ASSERT_EQ(mesh.hand(avoid), "");
  mesh.run.run_until(SteppingMesh::kStepped);
  pb::Order undo = mesh.order(pb::Order::AVOID, "x", 0s);
  ASSERT_THAT(mesh.hand(undo), testing::EndsWith(fmt::format("--rank {}", avoid.issued_ms() + 1)));
  undo.set_rank_ms(avoid.issued_ms() + 1);
  ASSERT_EQ(mesh.hand(undo), "");
  mesh.run.run_until(200s);
  EXPECT_THAT(mesh.run.router("a")->submit_order(wire::sign(avoid, mesh.run.plan().operator_key())),
              testing::HasSubstr("replaced"));
  EXPECT_TRUE(mesh.uses_x());
}

}  // namespace
}  // namespace tallymesh::attack
