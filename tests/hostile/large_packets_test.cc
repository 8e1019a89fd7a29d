// On a route of over eight routers a full-sized packet outgrows a datagram. Reordering and delay give no verdict, so
// they must lose nothing there either.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

constexpr RouterId kReorderer{4};
constexpr RouterId kAfterReorderer{5};

scenario::Scenario line_of_nine(int packet_bytes, int datagram_bytes = 1472, int pps = 1000, int duration_s = 100) {
  std::string routers = "{name: r0}";
  std::string links;
  for (int at = 1; at < 9; ++at) {
    routers += fmt::format(", {{name: r{}}}", at);
    links += fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 1}}, ", at - 1, at);
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: {}
topology: {{routers: [{}], links: [{}]}}
network: {{datagram_bytes: {}}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: r0, to: r8, pps: {}, size: {}}}]}})",
                                              duration_s, routers, links, datagram_bytes, pps, packet_bytes));
}

// The rogue passes every packet on, intact. It holds back every other one: the first of each two, or the second.
Outcome hold_every_other(const scenario::Scenario& scenario, bool holds_the_first, Duration time) {
  RogueRun run({kReorderer}, scenario);
  std::deque<std::pair<Duration, Buffer>> held;
  size_t seen = 0;
  run.on_transit = [&](Scene&, const wire::Packet& packet) {
    if (packet.payload.empty() || (seen++ % 2 == 0) != holds_the_first) return true;
    held.emplace_back(run.now() + time, Buffer(packet.bytes.begin(), packet.bytes.end()));
    return false;
  };
  run.on_statement = [](pb::Statement& says) {  // the packet may still be with it
    says.set_unsure(says.unsure() + says.passed());
    says.clear_passed();
  };
  run.on_poll = [&](Scene& scene) {
    for (; !held.empty() && held.front().first <= run.now(); held.pop_front())
      scene.router.send_frame(kAfterReorderer, held.front().second);
  };
  return run.finish();
}

class ARouterThatOnlyReorders : public testing::TestWithParam<int> {};

TEST_P(ARouterThatOnlyReorders, LosesNothingBySwappingPackets) {
  const Outcome outcome = hold_every_other(line_of_nine(GetParam()), true, 0s);
  EXPECT_LT(outcome.loss_since(1), 0.001) << "verdicts: " << testing::PrintToString(outcome.verdicts());
}

TEST_P(ARouterThatOnlyReorders, LosesNothingByHoldingEveryOtherPacket) {
  const Outcome outcome = hold_every_other(line_of_nine(GetParam()), false, 400ms);
  EXPECT_LT(outcome.loss_since(1), 0.001) << "verdicts: " << testing::PrintToString(outcome.verdicts());
}

INSTANTIATE_TEST_SUITE_P(InOneDatagram, ARouterThatOnlyReorders, testing::Values(1300));
INSTANTIATE_TEST_SUITE_P(InTwoDatagrams, ARouterThatOnlyReorders, testing::Values(1400));

TEST(ARouterThatHoldsFortyMegabytesOfFullPackets, DestroysNone) {
  EXPECT_EQ(hold_every_other(line_of_nine(8928, 9000, 12'000, 2), false, 800ms).loss_since(0), 0);
}

TEST(AnIngressOfFullPacketsOnALongRoute, SaysWhatShareOfThemAFullLinkLoses) {
  Sketch map;
  for (int at = 1; at < 11; ++at)
    map.line({nth("r", at - 1), nth("r", at)},
             at == 7 ? "cost: 1, delay_ms: 1, capacity_mbps: 8" : "cost: 1, delay_ms: 1");
  sim::Simulation run(map.scenario(1, R"(
duration_s: 20
network: {datagram_bytes: 1472}
traffic: {pps_per_router: 0, streams: [{name: acme, from: r0, to: r10, pps: 900, size: 1400}]})"));
  run.run_until(18s);
  const pb::Status status = run.router("r0")->status(Router::Detail::kFull);
  const double lost = loss_between(Outcome(run.finish()), 8, 18);
  ASSERT_GT(lost, 0.1);
  EXPECT_NEAR(status.recent_lost() / status.recent_packets(), lost, 0.06);
}

// With the route's header they are too long for a frame's short form.
TEST(TheLargestPacketsOfAll, CrossALongRoute) {
  EXPECT_EQ(hold_every_other(line_of_nine(32'727, 40'000, 10, 3), false, 0s).loss_since(0), 0);
}

}  // namespace
}  // namespace tallymesh::attack
