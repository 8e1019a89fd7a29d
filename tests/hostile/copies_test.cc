// The copies of a copy test must not cost its victims their own packets.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

constexpr char kThin[] = "cost: 1, delay_ms: 1, capacity_mbps: 5";
constexpr char kWide[] = "cost: 1, delay_ms: 1, capacity_mbps: 100";

// One stream takes 85% of the thin link. A wire that is bad for a second begins a copy test only now and then,
// so c feigns one.
double loss_after_a_bad_spell(Sketch map) {
  const Outcome outcome(sim::Simulation(map.scenario(1, R"(
duration_s: 18
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: e, pps: 400, size: 1200}]}
events: [{at_s: 3, attack: {routers: [c], action: drop, customer: acme, rate: 0.02, cover: wire}, for_s: 1}])"))
                            .finish());
  return outcome.loss_since(7);
}

TEST(Copies, DoNotOverfillTheOnlyWay) {
  Sketch map;
  map.line({"a", "t"}, kThin).line({"t", "c", "e"}, kWide);
  EXPECT_LT(loss_after_a_bad_spell(map), 0.001);
}

TEST(Copies, DoNotOverfillALinkThatTheVictimsNewRouteShares) {
  Sketch map;
  map.line({"a", "t"}, kThin).line({"t", "c", "e"}, kWide).line({"t", "d", "g", "e"}, kWide);
  const double loss = loss_after_a_bad_spell(map);
  known_bug("copies-fill-the-link", [&] { EXPECT_LT(loss, 0.001); });
}

// x drops only short packets, and lies. The victim sends a few, and from then on only long ones, by x and r. So only
// copies of the harmed length can make x contradict r too.
std::set<std::string> verdicts_on_a_rare_length(int long_pps) {
  Sketch map;
  map.line({"a", "t"}, kThin).line({"t", "x", "q", "e"}, kWide).line({"x", "r", "s", "e"}, kWide);
  const std::string rest = fmt::format(R"(
duration_s: 70
protocol: {{k: 1, max_compromised: 1}}
traffic:
  pps_per_router: 0
  streams:
    - {{name: long, customer: acme, from: a, to: e, pps: {}, size: 1200}}
    - {{name: short, customer: acme, from: a, to: e, pps: 200, size: 100, start_s: 6, stop_s: 6.03}}
events: [{{at_s: 3, attack: {{routers: [x], action: drop, customer: acme, rate: 1, size: [50, 200], cover: lie}}}}])",
                                       long_pps);
  return Outcome(sim::Simulation(map.scenario(1, rest)).finish()).verdicts();
}

TEST(Copies, ConvictALiarThatDropsARareLengthBehindANearlyFullLink) {
  EXPECT_THAT(verdicts_on_a_rare_length(300), testing::Contains("convicted:x"));
  EXPECT_THAT(verdicts_on_a_rare_length(380), testing::Contains("convicted:x"));
}

// As in Harrowgate, the ways round the liar's usual neighbours are idle and thin.
double time_to_name_behind_thin_links(int seed) {
  constexpr char kIdle[] = "cost: 2, delay_ms: 1, capacity_mbps: 1.5";
  Sketch map;
  map.line({"a", "u", "x", "d", "e"}, kWide).line({"a", "p", "q", "r", "s", "t", "e"}, kWide);
  for (int way = 0; way < 10; ++way) map.line({"a", nth("u", way), "x", nth("d", way), "e"}, kIdle);
  const Outcome outcome(sim::Simulation(map.scenario(seed, R"(
duration_s: 6
protocol: {k: 1, max_compromised: 5}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: e, pps: 500}]}
events: [{at_s: 3, attack: {routers: [x], action: drop, customer: acme, rate: 0.02, cover: lie}}])"))
                            .finish());
  return outcome.records().report.figures.at("named_s");
}

// With f + 1 routes and 30% of each link, the mean is 0.55 s.
TEST(Copies, NameALiarBehindThinLinksInHalfASecondOnAverage) {
  constexpr int kSeeds = 16;
  double sum = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) sum += time_to_name_behind_thin_links(seed);
  EXPECT_LT(sum / kSeeds, 0.5);
}

}  // namespace
}  // namespace tallymesh::attack
