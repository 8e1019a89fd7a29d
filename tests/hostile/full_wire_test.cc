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
  size_t verdicts = 0;
  double worst_loss = 0;
  bool flows = true;
  // Chance decides whether the link is excluded or only slowed too much.
  for (scenario.seed = 1; scenario.seed <= 20 && (verdicts == 0 || worst_loss < 0.2 || flows); ++scenario.seed) {
    const Outcome outcome = play(scenario, "traffic keeps flowing");
    flows &= static_cast<bool>(outcome.passes_every_check_but({}));
    verdicts += sound_exclusions(outcome).size();
    worst_loss = std::max(worst_loss, outcome.loss_since(0));
  }
  known_bug("uncertified-link", [&] { EXPECT_EQ(verdicts, 0); });
  known_bug("uncertified-link", [&] { EXPECT_TRUE(flows); });
  // It lacks a fifth, for half of the run.
  known_bug("uncertified-link", [&] { EXPECT_LT(worst_loss, 0.2); });
}

// As where other traffic fills a queue on the way, and empties it, again and again. The wire drops nothing.
double loss_beside_a_queue_of(int most_ms) {
  std::string swings;
  for (int step = 0; step < 100; ++step) {
    swings += fmt::format("{{at_s: {}, impair: {{links: [[p, q]], delay_ms: {}}}, for_s: 0.1}}, ", 9 + 0.1 * step,
                          most_ms / 40.0 * (1 + step % 20));
  }
  return play(wire_that("delay_ms: 2", 300, 0.5, swings)).loss_since(0);
}

TEST(AMeasuredWire, IsNotSlowedForAQueueThatIsNotItsOwn) {
  EXPECT_LT(loss_beside_a_queue_of(200), 0.001);
  const double loss = loss_beside_a_queue_of(400);
  known_bug("pace-yields", [&] { EXPECT_LT(loss, 0.001); });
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

}  // namespace
}  // namespace tallymesh::attack
