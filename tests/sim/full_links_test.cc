// What ongoing flows get where links are too thin for all that is offered.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "known_bug.h"
#include "recorded_rate.h"
#include "scenario/addresses.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

// A stream of 0.46 Mbit/s on the wire from a to c: by b is the short way, and by d1 to d5 the long one.
scenario::Scenario ring(double short_mbps, double long_mbps, int background_pps, std::string_view events = "") {
  std::string links;
  const auto link = [&](std::string_view a, std::string_view b, double mbps) {
    links += fmt::format("{{ends: [{}, {}], cost: 1, delay_ms: 2, capacity_mbps: {}}},", a, b, mbps);
  };
  link("a", "b", short_mbps);
  link("b", "c", short_mbps);
  const std::array long_way{"a", "d1", "d2", "d3", "d4", "d5", "c"};
  for (size_t hop = 1; hop < long_way.size(); ++hop) link(long_way[hop - 1], long_way[hop], long_mbps);
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 15
topology:
  routers: [{{name: a}}, {{name: b}}, {{name: c}}, {{name: d1}}, {{name: d2}}, {{name: d3}}, {{name: d4}}, {{name: d5}}]
  links: [{}]
traffic:
  pps_per_router: {}
  zipf: 0
  streams: [{{name: s, customer: acme, from: a, to: c, pps: 100}}]
events: [{}]
)",
                                              links, background_pps, events));
}

uint64_t least_delivered_from(size_t second, const scenario::Records& records) {
  return std::ranges::min(std::span(records.streams).subspan(second), {}, &scenario::StreamRow::delivered).delivered;
}

TEST(AFlowThatItsRouteCannotCarry, IsOnARoomyOneWithinTwoSecondsAndStaysThere) {
  Simulation run(ring(0.1, 10, 0));
  run.run_until(14s);
  EXPECT_EQ(run.route_of_stream("s").size(), 7);
  EXPECT_GT(least_delivered_from(2, run.finish()), 75);
}

// Each link carries half of its packets, beside its own upkeep.
TEST(AFlowThatNoRouteCanCarry, IsSpreadOverTwo) {
  EXPECT_GT(least_delivered_from(3, Simulation(ring(0.21, 0.21, 0)).finish()), 75);
}

Duration longest_silence_on_a_full_detour(uint64_t seed, int background_pps = 2000) {
  const Simulation* running = nullptr;
  Duration last{};
  Duration longest{};
  const auto note = [&](RouterId, Bytes packet) {
    if (!running || !scenario::stream_of(packet)) return;
    longest = std::max(longest, running->now() - std::exchange(last, running->now()));
  };
  scenario::Scenario scenario = ring(100, 1, background_pps, "{at_s: 3, crash: [b]}");
  scenario.seed = seed;
  Simulation run(scenario, {.on_delivery = note});
  running = &run;
  EXPECT_GT(run.finish().report.figures.at("queue_loss"), 0.3);
  EXPECT_GT(last, 14s);
  return longest;
}

// One packet in eight gets through, so chance adds up to a quarter of a second, and one run shows little. Three runs
// in ten are silent for 500 ms, so it takes this many for a median that chance does not move over it.
TEST(AFlowWhoseTransitRouterCrashes, ReturnsInAboutHalfASecondThoughEveryLinkOfTheDetourIsFull) {
  constexpr int kSeeds = 72;
  std::vector<Duration> silences;
  for (int seed = 1; seed <= (has_sanitizers() ? kSeeds / 3 : kSeeds); ++seed)
    silences.push_back(longest_silence_on_a_full_detour(seed));
  EXPECT_LT(std::ranges::count_if(silences, [](Duration silence) { return silence >= 500ms; }), kSeeds / 2);
  EXPECT_TRUE(fails_no_more_often_than("silence-on-a-full-detour", {.failures = 1, .seeds = 100},
                                       [&](int seed) { return silences[seed - 1] < 700ms; }));
  if (const Duration longest = std::ranges::max(silences); longest >= 700ms)
    known_bug("silence-on-a-full-detour", [&] { EXPECT_LT(longest, 700ms); });
}

// The bug shows in one run of a hundred under the load above, and in one of ten under twice that.
TEST(AFlowWhoseTransitRouterCrashes, IsNeverSilentFor700MillisecondsOnAFullDetour) {
  Duration silence{};
  for (int seed = 1; seed <= 150 && silence < 700ms; ++seed) silence = longest_silence_on_a_full_detour(seed, 4000);
  known_bug("silence-on-a-full-detour", [&] { EXPECT_LT(silence, 700ms); });
}

TEST(AFlowWhoseTransitRouterCanNoLongerWrite, LosesNothing) {
  Simulation run(ring(100, 100, 0, "{at_s: 3, disk_full: [b]}"));
  run.run_until(14s);
  EXPECT_EQ(run.router("b")->status(Router::Detail::kBrief).state(), "failed");
  for (const scenario::StreamRow& row : run.finish().streams) EXPECT_EQ(row.delivered, row.sent) << row.t;
}

}  // namespace
}  // namespace tallymesh::sim
