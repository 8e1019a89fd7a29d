// Routes that take longer to cross than the protocol's fixed waits allow.
#include "boundary/long_routes.h"

#include "control/routing/partitions.h"
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

Sketch long_line(int routers) {
  std::vector<std::string> names(routers);
  for (int at = 0; at < routers; ++at) names[at] = nth("r", at);
  return Sketch().line(names);
}

Sketch long_ring(int routers) { return long_line(routers).line({nth("r", routers - 1), "r0"}); }

// From r0 to r44, where each hop takes 20 ms.
scenario::Scenario slow_stream(const Sketch& map, int duration_s, const std::string& event = "") {
  return map.scenario(1, fmt::format(R"(
duration_s: {}
protocol: {{k: 2, max_compromised: 2}}
network: {{batch_ms: 20, clock_skew_ms: 50}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: r0, to: r44, pps: 200, size: 64}}]}}
events: [{}])",
                                     duration_s, event));
}

TEST(ASoundLongRoute, IsNeitherTracedNorLeft) {
  const Outcome outcome = play(slow_stream(long_ring(90), 12));
  EXPECT_THAT(outcome.events("traced"), IsEmpty());
  EXPECT_THAT(outcome.events("moved"), IsEmpty());
  EXPECT_EQ(outcome.loss_since(0), 0);
}

TEST(ASoundLongRoute, HasADetourOfTwiceItsLength) {
  sim::Simulation run(slow_stream(long_ring(128), 12, "{at_s: 2, cut: [[r1, r2]]}"));
  run.run_until(11s);
  EXPECT_EQ(run.route_of_stream("acme").size(), 85);
  const Outcome outcome(run.finish());
  EXPECT_EQ(loss_between(outcome, 3, 9), 0);
  EXPECT_THAT(outcome.verdicts(), IsEmpty());
}

TEST(ALiarFarAlongARoute, CostsOnlyThePacketsThatItDropsAndAFewSignatureChecksAtEachRouter) {
  const Outcome outcome =
      play(slow_stream(long_ring(90), 15, "{at_s: 6, attack: {routers: [r40], action: drop, rate: 0.02, cover: lie}}"));
  EXPECT_THAT(outcome.blame(), ElementsAre("accused:r40:r41"));
  EXPECT_NEAR(outcome.loss_since(0) * 15 * 200, static_cast<double>(outcome.packets_harmed()), 0.5);
  const size_t traces = outcome.events("traced").size();
  const auto checks_at = [&](const std::string& name) {
    return outcome.records().report.routers.at(name).signature_checks;
  };
  EXPECT_GT(checks_at("r2"), checks_at("r60"));
  EXPECT_LE(checks_at("r2"), checks_at("r60") + 6 * traces);
}

TEST(ALiarFarAlongARoute, MakesNoVictimOfAStreamThatItLeavesAlone) {
  const Outcome outcome = play(long_ring(90).line({"r39", "r42"}, "cost: 35, delay_ms: 5").scenario(1, R"(
duration_s: 13
network: {batch_ms: 20}
traffic:
  pps_per_router: 0
  streams: [{name: acme, from: r0, to: r44, pps: 500, size: 64}, {name: bank, from: r39, to: r42, pps: 200}]
events: [{at_s: 6, attack: {routers: [r40], action: drop, rate: 0.02, customer: bank, cover: lie}}])"));
  EXPECT_THAT(outcome.blame(), ElementsAre("accused:r40:r41"));
  for (const auto& row : outcome.records().events.at("r0")) EXPECT_NE(row.event.detail(), "a link on it was accused");
}

TEST(ADropperFarAlongARoute, IsNotExcusedByTheAgeThatAllPacketsHaveThere) {
  scenario::Scenario thin =
      slow_stream(long_line(45), 55, "{at_s: 6, attack: {routers: [r40], action: drop, rate: 0.003, cover: wire}}");
  thin.protocol.summaries_only = true;
  const Outcome outcome = play(thin);
  EXPECT_THAT(outcome.verdicts(), Not(IsEmpty()));
  EXPECT_THAT(sound_exclusions(outcome), IsEmpty());
}

TEST(ASilentDropperEarlyOnALongRoute, IsSentCopiesBeforeItsCaseIsForgotten) {
  const Outcome outcome = play(
      slow_stream(long_ring(90), 24, "{at_s: 6, attack: {routers: [r2], action: drop, rate: 0.02, cover: silence}}"));
  EXPECT_GT(outcome.records().report.routers.at("r0").copy_bytes, 0);
}

TEST(ARecordThatIsReleasedLateAtTheEndOfALongMap, SplitsNoEpoch) {
  constexpr int kRouters = 200;
  sim::Simulation run(long_line(kRouters).scenario(1, R"(
duration_s: 16
traffic: {pps_per_router: 0}
events: [{at_s: 8, attack: {routers: [r199], action: none, also: [late]}}])"));
  for (int at = 0; at < kRouters; ++at) run.slow_down_disk(nth("r", at), 15ms);
  const Outcome outcome(run.finish());
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), Not(IsEmpty()));
  EXPECT_GT(outcome.epochs_sealed_since(0), 0);
}

// A line in which each router says that its slowest link takes so long.
routing::Topology line_that_advertises(const std::vector<uint32_t>& slowest_ms) {
  routing::Topology topology;
  for (size_t at = 0; at < slowest_ms.size(); ++at) {
    wire::Certificate certificate;
    certificate.id = wire::router_id(at);
    if (at > 0) certificate.links.push_back({wire::router_id(at - 1), 1});
    if (at + 1 < slowest_ms.size()) certificate.links.push_back({wire::router_id(at + 1), 1});
    pb::Advertisement says;
    says.set_up("\x03");
    says.set_slowest_ms(slowest_ms[at]);
    topology.install({}, std::make_shared<const wire::Certificate>(certificate), says, {});
  }
  return topology;
}

Duration extra_time_along(const std::vector<uint32_t>& slowest_ms) {
  Route route;
  while (route.size() < slowest_ms.size()) route.push_back(wire::router_id(route.size()));
  return routing::extra_time(line_that_advertises(slowest_ms), route);
}

TEST(TheExtraTimeOfARoute, IsNoneIfItIsShortAndBoundedIfItIsSlow) {
  EXPECT_EQ(extra_time_along(std::vector<uint32_t>(16, 700)), 0ms);
  EXPECT_EQ(extra_time_along(std::vector<uint32_t>(17, 700)), 16 * 30ms - 150ms);
  EXPECT_EQ(extra_time_along(std::vector<uint32_t>(128, 0)), 1120ms);
  EXPECT_EQ(extra_time_along(std::vector<uint32_t>(128, 700)), 1250ms);
}

TEST(TheExtraTimeOfARoute, IsNotStretchedByOneEndOfALinkNorIsARecordsCrossing) {
  std::vector<uint32_t> slowest_ms(101, 5);
  slowest_ms[50] = 700;
  EXPECT_EQ(extra_time_along(slowest_ms), 85 * 10ms);
  EXPECT_EQ(routing::crossing_time(line_that_advertises(slowest_ms), RouterId{0}), 100 * 5ms + 85 * 20ms);
}

// What `tally topology check` says. The stream's cheapest way is from the rim through the hub to the rim.
TEST(ADropperAtTheHubOfAWheel, IsNamedOnlyIfItHasTwoMoreSpokesThanF) {
  const auto blame_with = [](int spokes) {
    Sketch map = long_ring(spokes);
    for (int at = 0; at < spokes; ++at) map.line({"hub", nth("r", at)}, "cost: 1, delay_ms: 5");
    return play(map.scenario(1, R"(
duration_s: 30
protocol: {k: 1, max_compromised: 4}
traffic: {pps_per_router: 0, streams: [{name: acme, from: r0, to: r2, pps: 500}]}
events: [{at_s: 6, attack: {routers: [hub], action: drop, rate: 0.02, cover: lie}}])"))
        .blame();
  };
  EXPECT_THAT(blame_with(6), Contains("convicted:hub"));
  EXPECT_THAT(blame_with(5), testing::AllOf(Not(IsEmpty()), Not(Contains("convicted:hub"))));
}

}  // namespace
}  // namespace tallymesh::attack
