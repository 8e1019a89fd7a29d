// A wire with no certified capacity is measured when it fills. That must hide neither a bad wire nor a dropper.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::IsEmpty;

// From second 8 on, the wire from p to q is as `impairment` says.
scenario::Scenario wire_that(const std::string& impairment, int pps, double for_s, const std::string& more = "") {
  return Sketch()
      .line({"a", "p", "q", "y"}, "cost: 1, delay_ms: 2")
      .line({"b", "p"}, "cost: 1, delay_ms: 2")
      .scenario(1, fmt::format(R"(
duration_s: {}
protocol: {{k: 1, max_compromised: 1}}
traffic:
  pps_per_router: 0
  streams:
    - {{name: bulk, customer: bulk, from: b, to: y, pps: {}, size: 1200}}
    - {{name: acme, customer: acme, from: a, to: y, pps: 20, size: 200}}
events: [{{at_s: 8, impair: {{links: [[p, q]], {}}}, for_s: {}}}, {}])",
                               for_s + 20, pps, impairment, for_s, more));
}

TEST(AMeasuredWire, GivesNoVerdictForAShortDeepDip) {
  EXPECT_THAT(sound_exclusions(play(wire_that("capacity_mbps: 2", 1200, 0.6))), IsEmpty());
}

TEST(AMeasuredWire, CarriesEverythingAgainOnceItHasRoom) {
  EXPECT_LT(play(wire_that("capacity_mbps: 3", 600, 5)).loss_since(16), 0.001);
}

TEST(AMeasuredWire, IsNotSlowedForAWayThatHasBecomeLonger) {
  EXPECT_LT(play(wire_that("delay_ms: 150", 600, 5)).loss_since(0), 0.001);
}

TEST(AMeasuredWire, IsKeptBusyAlthoughItsDelayVaries) {
  scenario::Scenario scenario = wire_that("capacity_mbps: 5", 600, 20);
  scenario.network.jitter = 25ms;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    const Outcome outcome = play(scenario);
    EXPECT_THAT(sound_exclusions(outcome), IsEmpty()) << scenario.seed;
    EXPECT_LT(outcome.loss_since(0), 0.2) << "it lacks a fifth, for half of the run; seed " << scenario.seed;
  }
}

// As where other traffic fills a queue on the way, and empties it, again and again. It may overflow when it is longest.
double loss_beside_a_queue_of(int most_ms, double wire_loss = 0) {
  std::string swings;
  for (int step = 0; step < 100; ++step) {
    swings += fmt::format("{{at_s: {}, impair: {{links: [[p, q]], delay_ms: {}, wire_loss: {}}}, for_s: 0.1}}, ",
                          9 + 0.1 * step, most_ms / 40.0 * (1 + step % 20), step % 20 < 15 ? 0 : wire_loss);
  }
  scenario::Scenario scenario = wire_that("delay_ms: 2", 300, 0.5, swings);
  if (wire_loss > 0) scenario.network.datagram_bytes = 1472;  // or a round has too few to show it
  return play(scenario).loss_since(0);
}

TEST(AMeasuredWire, IsNotSlowedForAQueueThatIsNotItsOwn) {
  EXPECT_LT(loss_beside_a_queue_of(200), 0.001);
  EXPECT_LT(loss_beside_a_queue_of(400), 0.001);
}

TEST(AMeasuredWire, IsNotSlowedForAQueueThatOtherTrafficOverflows) {
  EXPECT_LT(loss_beside_a_queue_of(100, 0.2), 0.001);
}

TEST(AMeasuredWire, IsNotSlowedWhileOtherTrafficCrowdsItOut) {
  const double loss = loss_beside_a_queue_of(100, 0.5);
  known_bug("pace-yields", [&] { EXPECT_LT(loss, 0.001); });
}

TEST(AMeasuredWire, IsNotSlowedForLossThatRepairMakesGood) {
  EXPECT_LT(play(wire_that("wire_loss: 0.4", 600, 10), kNoGroundlessVerdict).loss_since(0), 0.001);
}

// The dropper itself makes its wire seem slow.
TEST(AMeasuredWire, DoesNotExcuseTheLossOfAHeavyVictim) {
  const Outcome outcome = play(wire_that("capacity_mbps: 1.5", 200, 60,
                                         "{at_s: 12, attack: {routers: [p], action: drop, customer: bulk, rate: 0.3, "
                                         "cover: congestion, ballast: false, "
                                         "declare: true}}"),
                               kDetection);
  known_bug("congestion-excuse", [&] { EXPECT_LT(time_to_a_verdict_at(outcome, "b"), kMinute); });
}

TEST(AMeasuredWire, IsStillFoundIfItIsBad) {
  EXPECT_THAT(play(wire_that("capacity_mbps: 3, wire_loss: 0.2", 600, 25)).verdicts(), Contains("lossy:p:q"));
}

TEST(AMeasuredWire, DoesNotExcuseTheLossOfAThinVictim) {
  const Outcome outcome = play(wire_that(
      "capacity_mbps: 3", 600, 50,
      "{at_s: 12, attack: {routers: [p], action: drop, customer: acme, rate: 1, cover: congestion, ballast: false, "
      "declare: true}}"));
  EXPECT_LT(time_to_a_verdict_at(outcome, "a"), kMinute);
}

TEST(AFullWire, GivesNoVerdictIfItIsFloodedWithTenTimesItsRate) {
  EXPECT_THAT(sound_exclusions(play(wire_that("capacity_mbps: 3", 3000, 20))), IsEmpty());
}

TEST(AFullWire, GivesNoVerdictIfItIsVeryThin) {
  const Outcome outcome = play(wire_that("capacity_mbps: 0.5", 100, 20));
  known_bug("uncertified-link", [&] { EXPECT_THAT(sound_exclusions(outcome), IsEmpty()); });
}

// Its segments do lose what the wire cannot carry, and are called so. But the link must not keep failing.
TEST(AWireThatIsCertifiedForTooMuch, StaysUpAndIsKeptBusy) {
  scenario::Scenario scenario = open_scenario("overcertified-link");
  scenario.network.datagram_bytes = 1472;
  const Outcome outcome = play(scenario);
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
  EXPECT_LT(loss_between(outcome, 11, 28), 0.6) << "3 Mbit/s carry 280 packets of the 600";
  EXPECT_EQ(loss_between(outcome, 33, 38), 0);
}

// From second 8 on, a token bucket before q drops whatever exceeds 3 Mbit/s, and queues nothing.
Outcome behind_a_policer(int pps, double bucket_bytes, const std::string& terms, Duration until = 60s) {
  Sketch map;
  map.line({"a", "p", "q", "y"}, "cost: 1, " + terms);
  const scenario::Scenario scenario = map.scenario(1, fmt::format(R"(
duration_s: 60
protocol: {{k: 1, max_compromised: 1}}
network: {{wire_loss: 0.005, datagram_bytes: 1472}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: y, pps: {}, size: 1200}}]}})",
                                                                  pps));
  std::optional<sim::Simulation> run;
  double tokens = 0;
  Duration filled{};
  const auto policer = [&](RouterId from, RouterId to, Bytes datagram) {
    if (!run || from != map["p"] || to != map["q"] || run->now() < 8s || run->now() > until) return true;
    tokens = std::min(bucket_bytes, tokens + 3e6 / 8 * seconds(run->now() - std::exchange(filled, run->now())));
    const auto cost = static_cast<double>(datagram.size() + wire::kUnderlayOverhead);
    return tokens >= cost && (tokens -= cost, true);
  };
  run.emplace(scenario, sim::Options{.on_datagram = policer});
  return Outcome(run->finish());
}

class AWireBehindAPolicer : public testing::TestWithParam<std::tuple<int, double, int>> {};
INSTANTIATE_TEST_SUITE_P(, AWireBehindAPolicer,
                         testing::Combine(testing::Values(330, 3000), testing::Values(15e3, 150e3),
                                          testing::Values(2, 40)));

TEST_P(AWireBehindAPolicer, GivesNoVerdictAndIsKeptBusy) {
  const auto [pps, bucket_bytes, delay_ms] = GetParam();
  const Outcome outcome = behind_a_policer(pps, bucket_bytes, fmt::format("delay_ms: {}", delay_ms));
  EXPECT_THAT(sound_exclusions(outcome), IsEmpty());
  EXPECT_GT((1 - loss_between(outcome, 12, 58)) * pps, 0.8 * 280) << "packets a second";
}

TEST(AWireWithoutACertifiedCapacity, CarriesEverythingSoonAfterAPolicerHasGone) {
  const Outcome outcome = behind_a_policer(600, 15e3, "delay_ms: 2", /*until=*/40s);
  known_bug("pace-outlasts-a-fault", [&] { EXPECT_LT(loss_between(outcome, 43, 58), 0.001); });
}

// The small packets that pass are over 1 Mbit/s, and all else is repaired in vain, as on a full wire.
TEST(AWireWithoutACertifiedCapacity, CarriesEverythingSoonAfterAFilterOfLargeDatagramsHasGone) {
  for (const auto& [pps, small] : {std::pair(5000, 100), {1000, 700}}) {
    Sketch map;
    map.line({"a", "p", "q", "y"}, "cost: 1, delay_ms: 5");
    const scenario::Scenario scenario = map.scenario(1, fmt::format(R"(
duration_s: 22
protocol: {{k: 1, max_compromised: 1}}
network: {{datagram_bytes: 1472}}
traffic: {{pps_per_router: 0, streams: [{{name: large, from: a, to: y, pps: {}, size: 1300}},
                                       {{name: small, from: a, to: y, pps: 300, size: {}}}]}})",
                                                                    pps, small));
    std::optional<sim::Simulation> run;
    const auto filter = [&](RouterId from, RouterId to, Bytes datagram) {
      return !run || from != map["p"] || to != map["q"] || run->now() < 8s || run->now() > 14s || datagram.size() < 900;
    };
    run.emplace(scenario, sim::Options{.on_datagram = filter});
    EXPECT_LT(loss_between(Outcome(run->finish()), 17, 21), 0.001) << small;
  }
}

TEST(ACertifiedWire, CarriesEverythingSoonAfterAPolicerHasGone) {
  const Outcome outcome = behind_a_policer(600, 15e3, "delay_ms: 2, capacity_mbps: 50", /*until=*/40s);
  EXPECT_LT(loss_between(outcome, 43, 58), 0.001);
}

}  // namespace
}  // namespace tallymesh::attack
