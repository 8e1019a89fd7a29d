// Clocks that are near enough on every link, and far apart at the ends of a long route.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// A line of routers boots with each clock a step ahead of the one before. `lasting` goes into each clock's event.
scenario::Scenario stairs(const std::string& lasting, int routers = 18, int step_ms = 200) {
  Sketch map;
  std::string events;
  std::string all = "r0";
  for (int place = 1; place < routers; ++place) {
    map.line({fmt::format("r{}", place - 1), fmt::format("r{}", place)}, "cost: 1, delay_ms: 2");
    events +=
        fmt::format("{{at_s: 2, clock_step: {{routers: [r{}], by_ms: {}}}{}}}, ", place, step_ms * place, lasting);
    all += fmt::format(", r{}", place);
  }
  const std::string rest = fmt::format(R"(
duration_s: 90
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: across, from: r0, to: r{}, pps: 10}}]}}
events: [{}{{at_s: 5, crash: [{}], for_s: 0.1}}])",
                                       routers - 1, events, all);
  return map.scenario(1, rest);
}

double loss_at_the_end(const scenario::Scenario& scenario, sim::Options options = {}) {
  return play(scenario, kDelivery, std::move(options)).loss_since(80);
}

TEST(ALongLineWhoseClocksErrorsAddUp, DeliversOnceTheHostsAreSynchronised) {
  EXPECT_LT(loss_at_the_end(stairs(", for_s: 5"), {.operators_tolerance = 3s}), 0.02);
}

// A router that is 2.4 s from its synchronised host waits until it has slewed, unless the operator takes that for
// right.
TEST(ALongLineWhoseClocksErrorsAddUp, SealsThoughItsOperatorChecksTheTimeToTwoSeconds) {
  const Outcome outcome = play(stairs(", for_s: 5"), kAgreement);
  EXPECT_LT(outcome.loss_since(80), 0.02);
  known_bug("operators-word", [&] { EXPECT_TRUE(outcome.passes_every_check_but({})); });
}

TEST(ALongLineWhoseClocksErrorsAddUp, DeliversFromEndToEnd) {
  EXPECT_LT(loss_at_the_end(stairs("")), 0.02);
  EXPECT_LT(loss_at_the_end(stairs("", 30, 350)), 0.02);
}

// The server of all hosts of 20 but the first two is wrong. To save time the routers begin on stairs of 2.7 s.
double loss_with_a_server_ahead_by(int error_ms) {
  Sketch map;
  std::string events;
  std::string all = "r0";
  for (int place = 1; place < 20; ++place) {
    map.line({fmt::format("r{}", place - 1), fmt::format("r{}", place)}, "cost: 1, delay_ms: 2");
    all += fmt::format(", r{}", place);
    if (place == 1) continue;
    const int stair_ms = std::min(195 * (place - 1), 2700);
    for (const auto& [at_s, by_ms] : {std::pair(2, stair_ms), std::pair(12, error_ms - stair_ms)})
      events += fmt::format("{{at_s: {}, clock_step: {{routers: [r{}], by_ms: {}}}}}, ", at_s, place, by_ms);
  }
  const std::string rest = fmt::format(R"(
duration_s: 150
protocol: {{k: 1, max_compromised: 1}}
network: {{clock_skew_ms: 0}}
traffic: {{pps_per_router: 0, streams: [{{name: across, from: r0, to: r19, pps: 5}}]}}
events: [{}{{at_s: 5, crash: [{}], for_s: 0.1}}])",
                                       events, all);
  return Outcome(sim::Simulation(map.scenario(1, rest), {.has_wrong_time_servers = true}).finish()).loss_since(130);
}

TEST(ALongLineWithAWrongTimeServer, DeliversIfThatIsFarOff) {
  for (const int error_ms : {18'000, 180'000}) EXPECT_LT(loss_with_a_server_ahead_by(error_ms), 0.02);
}

TEST(ALongLineWithAWrongTimeServer, DeliversIfThatHasDriftedAway) {
  for (const int error_ms : {3700, 18'000}) EXPECT_LT(loss_with_a_server_ahead_by(error_ms), 0.02) << error_ms;
}

}  // namespace
}  // namespace tallymesh::attack
