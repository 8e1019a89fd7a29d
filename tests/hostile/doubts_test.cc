// A router drops a victim's packets and pleads congestion, and the victim is too large for its floor.
#include "attack/junk.h"
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The victim sends 0.7 Mbit/s.
scenario::Scenario with_other_ways(int ways, double mbps, std::string_view event, std::string_view stream = {},
                                   double primary_mbps = 1.6) {
  Sketch map;
  map.line({"a", "x", "z"}, fmt::format("cost: 1, delay_ms: 2, capacity_mbps: {}", primary_mbps));
  for (int way = 0; way < ways; ++way)
    map.line({"a", nth("w", way), "z"}, fmt::format("cost: 2, delay_ms: 2, capacity_mbps: {}", mbps));
  constexpr auto kScenario = R"(
duration_s: 70
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 200}}, {}]}}
events: [{}])";
  return map.scenario(1, fmt::format(kScenario, stream, event));
}

Outcome beside_other_ways(int ways, double mbps, int seed, std::string_view lasts = {}, std::string_view stream = {}) {
  const std::string attack = fmt::format(
      "{{at_s: 5, attack: {{routers: [x], action: drop, rate: 0.02, customer: acme, cover: congestion}}{}}}", lasts);
  scenario::Scenario scenario = with_other_ways(ways, mbps, attack, stream);
  scenario.seed = seed;
  return Outcome(sim::Simulation(scenario).finish());
}

// It picks by what the route header shows, and only what a full queue would pick: eligible packets of the highest
// ranks.
Duration harm_by_an_imitator(const scenario::Scenario& scenario) {
  RogueRun run({*scenario.topology.find("x")}, scenario);
  run.wait(5s);
  Ballast ballast;
  uint8_t highest = 0;
  Duration last_drop = 5s;
  run.on_summary = [](pb::Summary&) {};
  run.on_poll = [&](Scene& scene) { ballast.on_poll(scene); };
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    highest = std::max(highest, packet.header.rank);
    if (packet.header.rank + 1 < highest || !wire::is_drop_eligible(packet.header.sequence) || !scene.dice.chance(0.05))
      return true;
    scene.router.note_loss(packet, pb::Statement::OVERFLOW);
    ballast.fill(scene, packet.header.route.egress());
    last_drop = run.now();
    return false;
  };
  run.wait(60s);
  EXPECT_GT(last_drop, 5s);
  return last_drop - 5s;
}

TEST(ADropperThatKeepsTheOrderOfAQueue, IsLeftByASmallVictim) {
  EXPECT_LE(seconds(harm_by_an_imitator(with_other_ways(1, 10, "", "", 10))), 15);
}

TEST(ADropperThatKeepsTheOrderOfAQueue, IsLeftByAVictimThatFitsNoOtherWay) {
  const double lasted_s = seconds(harm_by_an_imitator(with_other_ways(8, 0.33, "")));
  known_bug("large-victim-stays", [&] { EXPECT_LE(lasted_s, 10); });
}

TEST(AVictimThatTakesHalfOfALink, LeavesADropperThatPleadsCongestionInSecondsThoughNoOneWayFitsIt) {
  for (int seed = 1; seed <= 3; ++seed) EXPECT_LE(harm_lasted(beside_other_ways(8, 0.33, seed)), 10) << seed;
}

constexpr auto kFillsTheDetour = "{name: other, from: w0, to: z, pps: 200, start_s: 15}";

TEST(AVictimWhoseDetourLosesPackets, ReturnsOnceCopiesPassTheQueueThatItLeft) {
  const Outcome outcome = beside_other_ways(1, 1.2, 1, ", for_s: 20", kFillsTheDetour);
  ASSERT_GT(loss_between(outcome, 20, 25), 0.01);
  EXPECT_EQ(outcome.loss_since(55), 0);
}

TEST(AVictimWhoseDetourLosesPackets, StaysAwayWhileThatQueueDropsTheCopies) {
  const Outcome outcome = beside_other_ways(1, 1.2, 1, "", kFillsTheDetour);
  ASSERT_GT(outcome.loss_since(55), 0.01);
  EXPECT_LE(harm_lasted(outcome), 10);
}

}  // namespace
}  // namespace tallymesh::attack
