// Packets are sealed for one boot of their egress, so an ingress must learn of a new one at once, whatever the map
// says.
#include "hostile/sketch.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

using testing::IsEmpty;

// The way is a, b, c, e. The egress has other links too, which make it hold its first advertisement back.
Sketch way_to_a_hub(int links) {
  Sketch map;
  map.line({"a", "b", "c", "e"});
  for (int spoke = 1; spoke < links; ++spoke)
    map.line({"e", nth("s", spoke)}).line({nth("s", spoke), "b"}, "cost: 99, delay_ms: 5");
  return map;
}

scenario::Scenario stream_through(const Sketch& map, const std::string& events) {
  return map.scenario(1, fmt::format(R"(
duration_s: 20
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: e, pps: 1000}}]}}
events: [{}])",
                                     events));
}

uint64_t lost_in(const Outcome& outcome) {
  uint64_t lost = 0;
  for (const auto& row : outcome.records().streams) lost += row.sent - row.delivered;
  return lost;
}

uint64_t dropped_by_the_egress(const Outcome& outcome, const std::string& reason) {
  const auto& drops = outcome.records().statuses.at("e").counters().drops();
  return drops.contains(reason) ? drops.at(reason) : 0;
}

struct Hub {
  int links;
  bool do_links_return_in_turn;
};

class AnEgressThatRestarts : public testing::TestWithParam<Hub> {};

TEST_P(AnEgressThatRestarts, RefusesOnlyARoundTripOfPacketsAndCallsNoneForged) {
  const auto [links, in_turn] = GetParam();
  std::string events = "{at_s: 8, crash: [e], for_s: 1}";
  for (int spoke = 1; in_turn && spoke < links; ++spoke)
    events += fmt::format(", {{at_s: 8.5, cut: [[e, s{}]], for_s: {}}}", spoke, 0.5 + 0.35 * spoke);
  const Outcome outcome(sim::Simulation(stream_through(way_to_a_hub(links), events)).finish());
  std::cout << "lost " << lost_in(outcome) << ", refused " << dropped_by_the_egress(outcome, "maybe_replayed") << "\n";
  EXPECT_LE(dropped_by_the_egress(outcome, "maybe_replayed"), 50);  // the round trip is 30 ms
  EXPECT_EQ(dropped_by_the_egress(outcome, "forged"), 0);
  EXPECT_LE(lost_in(outcome), 1600);  // it is down for 1,000, and a link takes a moment to come up
  EXPECT_THAT(outcome.verdicts(), IsEmpty());
  EXPECT_THAT(outcome.records().statuses.at("a").harm(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, AnEgressThatRestarts,
                         testing::Values(Hub{1, false}, Hub{12, false}, Hub{12, true}, Hub{28, false}, Hub{28, true}),
                         [](const auto& hub) {
                           return nth("With", hub.param.links) + (hub.param.do_links_return_in_turn ? "InTurn" : "");
                         });

TEST(ARouterThatAltersEveryPacketSinceItsEgressRestarted, IsBlamedThoughNoneHasEverOpened) {
  const Outcome outcome(sim::Simulation(stream_through(way_to_a_hub(1), R"(
    {at_s: 2, crash: [e], for_s: 1},
    {at_s: 2.5, attack: {routers: [b], action: alter, rate: 1, cover: lie}})"))
                            .finish());
  EXPECT_THAT(sound_exclusions(outcome), IsEmpty());
  EXPECT_LT(outcome.time_to({"accused", "convicted"}), 5);
}

}  // namespace
}  // namespace tallymesh::attack
