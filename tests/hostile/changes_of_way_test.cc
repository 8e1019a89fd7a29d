// Flows stay whole and in order through one fault or planned change, on ways of unequal delay.
#include <random>

#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// So many streams from a to z, each one flow of 200 packets a second.
std::string streams(int count, const std::string& events, int duration_s = 14) {
  std::vector<std::string> all;
  all.reserve(count);
  for (int at = 0; at < count; ++at)
    all.push_back(fmt::format("{{name: s{}, from: a, to: z, pps: 200, size: {}, stop_s: {}}}", at, at % 2 ? 1400 : 100,
                              duration_s - 1));
  return fmt::format("duration_s: {}\nevents: [{}]\ntraffic: {{pps_per_router: 0, streams: [{}]}}", duration_s, events,
                     fmt::join(all, ", "));
}

testing::AssertionResult is_unharmed(const Outcome& outcome) {
  scenario::StreamRow all;
  for (const scenario::StreamRow& row : outcome.records().streams) all += row;
  if (all.sent > 0 && all.delivered == all.sent && all.reordered == 0 && outcome.verdicts().empty())
    return outcome.passes_every_check_but({});
  return testing::AssertionFailure() << all.sent - all.delivered << " of " << all.sent << " lost, " << all.reordered
                                     << " reordered, " << outcome.verdicts().size() << " verdicts";
}

testing::AssertionResult is_unharmed(const Sketch& map, int count, const std::string& events) {
  return is_unharmed(Outcome(sim::Simulation(map.scenario(1, streams(count, events))).finish()));
}

Sketch two_ways(int route_ms, int backup_ms) {
  Sketch map;
  map.line({"a", "near", "far"}, "cost: 1, delay_ms: 1").line({"a", "r"}, "cost: 10, delay_ms: 1");
  map.line({"far", "z"}, fmt::format("cost: 1, delay_ms: {}", route_ms));
  return map.line({"r", "z"}, fmt::format("cost: 10, delay_ms: {}", backup_ms));
}

Sketch equal_ways(const std::vector<int>& delays_ms) {
  Sketch map;
  for (int way = 0; const int delay_ms : delays_ms) {
    map.line({"a", nth("w", way)}, "cost: 1, delay_ms: 1, capacity_mbps: 100");
    map.line({nth("w", way++), "z"}, fmt::format("cost: 1, delay_ms: {}, capacity_mbps: 100", delay_ms));
  }
  return map;
}

// The stalled route's flows share their backup with others, so their repeats leave holes among its numbers.
TEST(FlowsOnEqualRoutes, SurviveAStallOnOneAndThenTheDeathOfTheOther) {
  scenario::Scenario run =
      equal_ways({1, 40}).scenario(1, streams(64, "{at_s: 2, pause: [w0], for_s: 0.15}, {at_s: 5, crash: [w1]}", 7));
  for (auto& stream : run.traffic.streams) stream.pps = 190, stream.size = 100;
  EXPECT_TRUE(is_unharmed(Outcome(sim::Simulation(run).finish())));
}

TEST(FlowsOnEqualRoutes, StayOnThoseThatAreSound) {
  for (const std::string dead : {"w0", "w1", "w2"}) {
    sim::Simulation run(equal_ways({1, 20, 1}).scenario(1, streams(24, "{at_s: 3, crash: [" + dead + "], for_s: 4}")));
    run.run_until(2s);
    std::vector<Route> before(24);
    for (int at = 0; at < 24; ++at) before[at] = run.route_of_stream(nth("s", at));
    run.run_until(6s);
    for (int at = 0; at < 24; ++at) {
      const bool was_hit = before[at][1] == run.plan().topology().find(dead);
      EXPECT_EQ(run.route_of_stream(nth("s", at)) != before[at], was_hit) << dead << at;
    }
    EXPECT_TRUE(is_unharmed(Outcome(run.finish()))) << dead;
  }
}

TEST(ARouterThatDiesSomeSecondsAfterAStall, IsLeftAsQuicklyAsAnyAndCostsNoPacket) {
  sim::Simulation run(
      two_ways(1, 1).scenario(1, streams(5, "{at_s: 3, pause: [near], for_s: 0.22}, {at_s: 7, crash: [near]}")));
  run.run_until(7s);
  const uint64_t reroutes = run.router("a")->counters().reroutes();
  run.run_until(7075ms);
  EXPECT_GT(run.router("a")->counters().reroutes(), reroutes);
  EXPECT_TRUE(is_unharmed(Outcome(run.finish())));
}

TEST(ALinkThatIsDownBeforeItIsSilent, CostsNoPacket) {
  for (const std::string router : {"near", "far"}) {
    const std::string stalls = fmt::format("{{at_s: 5, pause: [{0}], for_s: 0.22}}, {{at_s: 6, crash: [{0}]}}", router);
    EXPECT_TRUE(is_unharmed(two_ways(1, 5), 5, stalls)) << router;
    EXPECT_TRUE(is_unharmed(two_ways(1, 5), 1, "{at_s: 6, crash: [" + router + "], for_s: 0.01}")) << router;
  }
}

TEST(ARouterThatDiesFarFromTheIngress, CostsNoPacket) {
  Sketch map;
  map.line({"a", "b", "c", "d", "e", "f", "g", "h", "z"}, "cost: 1, delay_ms: 30").line({"a", "r", "z"});
  EXPECT_TRUE(is_unharmed(map, 10, "{at_s: 6, crash: [h]}"));
}

TEST(RoutersOfOneRouteThatDieTogether, CostNoPacket) {
  for (const int delay_ms : {15, 30, 60}) {
    Sketch map;
    map.line({"a", "b", "c", "d", "e", "z"}, fmt::format("cost: 1, delay_ms: {}", delay_ms));
    map.line({"a", "r", "z"}, "cost: 10, delay_ms: 3");
    for (const std::string dead : {"b, c, d, e", "b, e", "c, d, e"})
      EXPECT_TRUE(is_unharmed(map, 5, "{at_s: 6, crash: [" + dead + "]}")) << dead << ", " << delay_ms << " ms";
  }
}

TEST(ADrain, ReordersNoFlowAsItBeginsOrEnds) {
  EXPECT_TRUE(is_unharmed(two_ways(60, 1), 5, "{at_s: 3, drain: [near], for_s: 4}"));
  EXPECT_TRUE(is_unharmed(two_ways(1, 60), 5, "{at_s: 3, drain: [near], for_s: 4}"));
}

// Both ways are 85% full when in use.
Outcome change_a_busy_way(std::string_view event, int ingresses, int way_ms, int detour_ms) {
  Sketch map;
  map.line({"m", "near", "z"}, fmt::format("cost: 1, delay_ms: {}, capacity_mbps: 25", way_ms / 2));
  map.line({"m", "r", "z"}, fmt::format("cost: 10, delay_ms: {}, capacity_mbps: 25", detour_ms / 2));
  std::vector<std::string> all;
  for (int at = 0; at < ingresses; ++at) {
    map.line({nth("a", at), "m"}, "cost: 1, delay_ms: 1, capacity_mbps: 100");
    all.push_back(
        fmt::format("{{name: s{0}, from: a{0}, to: z, pps: {1}, size: 1000, stop_s: 9}}", at, 2400 / ingresses));
  }
  constexpr auto kRest = R"(
duration_s: 10
events: [{}]
traffic: {{pps_per_router: 0, streams: [{}]}})";
  return Outcome(sim::Simulation(map.scenario(1, fmt::format(kRest, event, fmt::join(all, ", ")))).finish());
}

Outcome drain_a_busy_way(int ingresses, int way_ms, int detour_ms) {
  return change_a_busy_way("{at_s: 4, drain: [near], for_s: 3}", ingresses, way_ms, detour_ms);
}

// Resends would stand in the detour's queue for long enough to be taken for congestion.
TEST(ADrain, LosesNoPacketThoughItsDetourIsNearlyFull) {
  for (const int ingresses : {1, 6}) EXPECT_EQ(drain_a_busy_way(ingresses, 40, 50).loss_since(0), 0) << ingresses;
}

TEST(ALinkThatReturns, LosesNoPacketThoughItsWayIsThenNearlyFull) {
  const Outcome outcome = change_a_busy_way("{at_s: 1, cut: [[near, z]], for_s: 4}", 6, 40, 50);
  known_bug("resends-overflow", [&] { EXPECT_EQ(outcome.loss_since(4), 0); });
}

TEST(ADrain, ReordersNoFlowThoughItsDetourIsNearlyFull) {
  const Outcome outcome = drain_a_busy_way(1, 100, 10);
  known_bug("busy-ways-reorder", [&] { EXPECT_TRUE(is_unharmed(outcome)); });
}

// With a later certificate, which lacks the link to `without` and has so many prefixes more.
void reload(sim::Simulation& run, const std::string& name, int serials, const std::string& without, int prefixes = 0) {
  RouterConfig config = run.plan().config(run.plan().topology().find(name).value());
  pb::Certificate says = wire::peek<pb::Certificate>(config.certificate).value();
  says.set_serial(says.serial() + serials);
  auto& links = *says.mutable_links();
  if (!without.empty()) links.erase(std::ranges::find(links, without, &pb::Certificate::Link::name));
  for (int at = 0; at < prefixes; ++at)
    says.add_prefixes(fmt::format("{}.{}.{}.0/24", int{name[0]}, at / 256, at % 256));
  config.certificate = wire::certify(says, run.plan().operator_key());
  ASSERT_EQ(run.router(name)->reconfigure(config), "");
}

// The scenario has the link a - c, so it is first taken out.
Outcome add_a_link(const std::string& terms, int prefixes) {
  Sketch map;
  map.line({"a", "b", "c", "d", "e", "f", "g", "h", "z"}, terms).line({"a", "c"}, terms);
  sim::Simulation run(map.scenario(1, R"(
duration_s: 50
traffic: {pps_per_router: 0, streams: [{name: s, from: a, to: z, pps: 150, size: 200, start_s: 6, stop_s: 48}]})"));
  reload(run, "a", 1, "c");
  reload(run, "c", 1, "a");
  run.run_until(10s);
  EXPECT_EQ(run.route_of_stream("s").size(), 9);
  reload(run, "a", 2, "", prefixes);
  reload(run, "c", 2, "");
  run.run_until(40s);
  EXPECT_EQ(run.route_of_stream("s").size(), 8);
  return Outcome(run.finish());
}

TEST(ALinkThatIsAdded, IsUsedAndCostsNoPacket) { EXPECT_TRUE(is_unharmed(add_a_link("cost: 1, delay_ms: 20", 0))); }

// The certificate itself fills each link for a second, and a full queue drops a packet or so.
TEST(ALinkThatIsAdded, IsRefusedNowhereThoughALargeCertificateMustCrossThinLinks) {
  const Outcome outcome = add_a_link("cost: 1, delay_ms: 1, capacity_mbps: 1", 6500);
  for (const auto& [name, status] : outcome.records().statuses)
    EXPECT_EQ(status.counters().drops().at("bad_route"), 0) << name;
  EXPECT_LT(outcome.loss_since(0), 0.005);
  EXPECT_TRUE(outcome.passes_every_check_but({}));
}

TEST(AHubThatRestarts, DrawsNoTransitUntilItHasTheCertificatesToForwardIt) {
  const std::string thin = "delay_ms: 1, capacity_mbps: 1, cost: ";
  Sketch map;
  map.line({"a", "hub", "z"}, thin + "1").line({"a", "y", "z"}, thin + "30");
  for (int leaf = 0; leaf < 6; ++leaf) map.line({"hub", nth("l", leaf)}, thin + "1");
  sim::Simulation run(map.scenario(1, R"(
duration_s: 30
traffic: {pps_per_router: 0, streams: [{name: s0, from: a, to: z, pps: 200, size: 100, start_s: 6, stop_s: 29}]}
events: [{at_s: 8, crash: [hub], for_s: 3}])"));
  for (const std::string edge : {"a", "z"}) reload(run, edge, 1, "", 6000);
  run.run_until(28s);
  EXPECT_EQ(run.route_of_stream("s0"), map.route({"a", "hub", "z"}));
  EXPECT_TRUE(is_unharmed(Outcome(run.finish())));
}

// Two to four ways from a to z, of up to eleven routers and often of equal cost, and one event on the first.
TEST(RandomWays, KeepEveryFlowWholeAndInOrderThroughOneFaultOrDrain) {
  for (int seed = 1; seed <= 24; ++seed) {
    std::mt19937 dice(seed);
    const auto one_of = [&]<typename T>(std::initializer_list<T> all) { return all.begin()[dice() % all.size()]; };
    Sketch map;
    const int hops = one_of({2, 3, 5, 10});
    std::vector<std::string> first;
    for (int way = one_of({1, 2, 3}); way >= 0; --way) {
      const int cost = way == 0 ? 1 : one_of({1, 1, 2});
      first = {"a"};
      for (int hop = 1; hop <= hops; ++hop) {
        first.push_back(hop == hops ? "z" : fmt::format("w{}h{}", way, hop));
        map.line({first[hop - 1], first[hop]},
                 fmt::format("cost: {}, delay_ms: {}, capacity_mbps: 100", cost, one_of({1, 1, 5, 20, 100 / hops})));
      }
    }
    const size_t at = 1 + dice() % (hops - 1);
    const std::string link = fmt::format("[[{}, {}]]", first[at], first[at + one_of({-1, 1})]);
    const std::string fault = one_of({"crash: [" + first[at] + "]", "pause: [" + first[at] + "]", "cut: " + link,
                                      "one_way: true, cut: " + link, "drain: [" + first[at] + "]"});
    const std::string event = fmt::format("{{at_s: {}, {}, for_s: {}}}", one_of({0.4, 2.0, 2.013}), fault,
                                          one_of({0.02, 0.06, 0.15, 0.3, 0.6, 1.1, 2.5}));
    EXPECT_TRUE(is_unharmed(Outcome(sim::Simulation(map.scenario(seed, streams(8, event, 8))).finish())))
        << "seed " << seed << ": " << event << " of " << hops << " hops";
  }
}

}  // namespace
}  // namespace tallymesh::attack
