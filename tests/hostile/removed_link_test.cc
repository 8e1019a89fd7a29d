// The operator takes a link out of the map, and reloads the routers at its ends while traffic is crossing it.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

void reload_without(Router& router, const scenario::Plan& plan, const std::string& name, const std::string& neighbor) {
  RouterConfig config = plan.config(plan.topology().find(name).value());
  pb::Certificate says = wire::peek<pb::Certificate>(config.certificate).value();
  says.set_serial(says.serial() + 1);
  auto& links = *says.mutable_links();
  links.erase(std::ranges::find(links, neighbor, &pb::Certificate::Link::name));
  config.certificate = wire::certify(says, plan.operator_key());
  ASSERT_EQ(router.reconfigure(config), "");
}

// The certificate travels against the stream, so each router has it while the one before it is still sending.
class ALinkThatIsTakenOut : public testing::TestWithParam<int> {};

TEST_P(ALinkThatIsTakenOut, GetsNoSoundSegmentExcluded) {
  sim::Simulation run(scenario::parse_scenario(fmt::format(R"(
duration_s: 70
protocol: {{k: {0}, max_compromised: {0}}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: g, pps: 2000, size: 100}}]}}
topology:
  routers: [{{name: a}}, {{name: b}}, {{name: c}}, {{name: d}}, {{name: e}}, {{name: f}}, {{name: g}}, {{name: x}}]
  links:
    - {{ends: [a, b], cost: 1, delay_ms: 40}}
    - {{ends: [b, c], cost: 1, delay_ms: 40}}
    - {{ends: [c, d], cost: 1, delay_ms: 40}}
    - {{ends: [d, e], cost: 1, delay_ms: 40}}
    - {{ends: [e, f], cost: 1, delay_ms: 40}}
    - {{ends: [f, g], cost: 1, delay_ms: 2}}
    - {{ends: [a, x], cost: 50, delay_ms: 2}}
    - {{ends: [x, g], cost: 50, delay_ms: 2}})",
                                                           GetParam())));
  run.run_until(12s);
  reload_without(*run.router("f"), run.plan(), "f", "g");
  const Outcome outcome(run.finish());
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
  EXPECT_EQ(outcome.loss_since(15), 0);
}

INSTANTIATE_TEST_SUITE_P(WithK, ALinkThatIsTakenOut, testing::Values(1, 2));

TEST(ARouteOverALinkThatWasTakenOut, IsRefusedOnceEveryRouterHasHeard) {
  Sketch map;
  map.line({"rogue", "b", "c", "d"});
  const scenario::Scenario scenario = map.scenario(1, "duration_s: 20\ntraffic: {pps_per_router: 0}");
  RogueRun run({map["rogue"]}, scenario);
  reload_without(run.router("c"), scenario::Plan(scenario), "c", "d");
  for (const uint64_t refused : {0, 1}) {
    run.wait(2s);
    run.send_packet(map.route({"rogue", "b", "c", "d"}));
    EXPECT_EQ(run.drops("b", "bad_route"), refused);
  }
}

}  // namespace
}  // namespace tallymesh::attack
