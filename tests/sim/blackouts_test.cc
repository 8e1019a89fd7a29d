// Repeated failures: which of them give a verdict, and which make an ingress suspect a router.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

//   p - a - b - x - z, and at times a longer way from a to z by w
scenario::Scenario chain_with(std::string_view events, bool has_another_way) {
  constexpr std::string_view kOtherWay = ", {ends: [w, z], cost: 9, delay_ms: 2}";
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 170
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 100}}]}}
events: [{}]
topology:
  routers: [{{name: p}}, {{name: a}}, {{name: b}}, {{name: x}}, {{name: z}}, {{name: w}}]
  links: [{{ends: [p, a], cost: 1, delay_ms: 2}}, {{ends: [a, b], cost: 1, delay_ms: 2}},
          {{ends: [b, x], cost: 1, delay_ms: 2}}, {{ends: [x, z], cost: 1, delay_ms: 2}},
          {{ends: [a, w], cost: 9, delay_ms: 2}}{}])",
                                              events, has_another_way ? kOtherWay : ""));
}

std::set<std::string> excluded_by_a(std::string_view events, bool has_another_way) {
  const scenario::Records records = Simulation(chain_with(events, has_another_way)).finish();
  std::set<std::string> ids;
  for (const scenario::EventRow& row : records.events.at("a")) {
    if (row.event.event() == "excluded") ids.insert(row.event.id());
  }
  return ids;
}

constexpr std::string_view kTwoBlackouts =
    "{at_s: 35, partition: [x], for_s: 4}, {at_s: 155, partition: [x], for_s: 4}";

TEST(ARouterOnTheOnlyWay, IsUnstableAtItsSecondBlackoutInTenMinutes) {
  EXPECT_THAT(excluded_by_a(kTwoBlackouts, false), testing::Contains("unstable:b:x"));
}

TEST(ARouterOnTheOnlyWay, GetsNoVerdictForOneOutageHoweverLong) {
  EXPECT_THAT(excluded_by_a("{at_s: 35, partition: [x], for_s: 90}", false), testing::IsEmpty());
}

TEST(ARouterOnTheOnlyWay, GetsNoVerdictForTheOutageOfItsNeighbourAndItsOwn) {
  EXPECT_THAT(excluded_by_a("{at_s: 35, pause: [x], for_s: 4}, {at_s: 155, pause: [b], for_s: 4}", false),
              testing::IsEmpty());
}

TEST(ARouterThatTrafficCanGoRound, GetsNoVerdictForTwoFailuresThatCostLittle) {
  EXPECT_THAT(excluded_by_a(kTwoBlackouts, true), testing::IsEmpty());
}

bool ends_on_its_shortest_route(std::string_view events) {
  Simulation simulation(chain_with(events, true));
  simulation.run_until(160s);
  return simulation.route_of_stream("acme").size() == 4;
}

TEST(ARouterWhoseLinksFailUnderTheTraffic, IsASuspect) {
  EXPECT_FALSE(ends_on_its_shortest_route("{at_s: 10, cut: [[b, x]], for_s: 1}, {at_s: 25, cut: [[x, z]], for_s: 1}"));
}

TEST(ARouterWhoseLinksFailUnderTheTraffic, IsNoSuspectIfTheSecondFailureIsACrash) {
  EXPECT_TRUE(ends_on_its_shortest_route("{at_s: 10, cut: [[x, z]], for_s: 1}, {at_s: 25, crash: [x], for_s: 3}"));
}

}  // namespace
}  // namespace tallymesh::sim
