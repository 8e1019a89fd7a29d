// How soon and how steadily routers seal, and whether they need a person for it. These limits were those of 0.3.0.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

constexpr double kLongestGapSeconds = 15;  // of rows 18 and 69 of the promises

scenario::Scenario ring(const std::string& events) {
  Sketch map;
  map.line({"a", "b", "c", "d", "a"});
  return map.scenario(1, fmt::format(R"(
duration_s: 90
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: c, pps: 20}}]}}
events: [{}])",
                                     events));
}

// The seconds in which it made them.
std::vector<double> seals_of(const Outcome& outcome, const std::string& router) {
  std::vector<double> times;
  for (const auto& [t, event] : outcome.records().events.at(router)) {
    if (event.event() == "epoch") times.push_back(second_of(outcome, t));
  }
  return times;
}

double time_to_a_seal(const Outcome& outcome, const std::string& router, double since) {
  const std::vector<double> times = seals_of(outcome, router);
  const auto next = std::ranges::upper_bound(times, since);
  return next == times.end() ? kNever : *next - since;
}

TEST(RoutersThatWereOnlyStopped, SealAgainAtOnce) {
  const Outcome outcome = play(ring("{at_s: 30, crash: [a, b, c, d], for_s: 5}"));
  double longest_s = 0;
  for (const std::string router : {"a", "b", "c", "d"})
    longest_s = std::max(longest_s, time_to_a_seal(outcome, router, 35));
  EXPECT_LE(longest_s, limits::kSealWait + limits::kDelta);
  known_bug("seal-gaps", [&] { EXPECT_LE(longest_s, kLongestGapSeconds); });
}

TEST(ARouterThatStallsNowAndThen, GoesOnSealing) {
  std::string stalls;
  for (int at = 25; at <= 55; at += 15) stalls += fmt::format("{{at_s: {}, pause: [d], for_s: 0.6}}, ", at);
  const Outcome outcome = play(ring(stalls));
  EXPECT_LE(time_to_a_seal(outcome, "d", 55.6), limits::kSealWait + limits::kDelta);
  known_bug("seal-gaps", [&] { EXPECT_LE(time_to_a_seal(outcome, "d", 25.6), kLongestGapSeconds); });
}

// Only sealed epochs are compared between routers.
TEST(ARouterThatCrashes, SealsEachEpochThatBeganDeltaBefore) {
  constexpr int kCrashAt = 40;
  const Outcome outcome = play(ring(fmt::format("{{at_s: {}, crash: [d], for_s: 1}}", kCrashAt)));
  std::set<int> unsealed_s;  // how long before the crash each began
  for (int before = limits::kDelta + 2; before < kCrashAt - 5; ++before) unsealed_s.insert(before);
  for (const auto& [t, event] : outcome.records().events.at("d")) {
    if (event.event() == "epoch") unsealed_s.erase(kCrashAt - std::lround(second_of(outcome, event.epoch())));
  }
  EXPECT_THAT(unsealed_s, testing::Each(testing::Le(limits::kSealWait + 1)));
  known_bug("seal-gaps", [&] { EXPECT_THAT(unsealed_s, testing::IsEmpty()); });
}

TEST(AHostWithoutNtpAmongSynchronisedOnes, SealsAfterARebootWithoutTheOperator) {
  const scenario::Scenario scenario =
      ring("{at_s: 10, clock_step: {routers: [d], by_ms: 100}}, {at_s: 20, crash: [d], for_s: 1, reboot: true}");
  ASSERT_LE(time_to_a_seal(play(scenario), "d", 21), 2 * limits::kSealWait) << "the control";
  const Outcome outcome = play(scenario, {}, {.has_operator = false});
  for (const std::string router : {"a", "b", "c"}) EXPECT_LE(time_to_a_seal(outcome, router, 80), 1);
  known_bug("operators-word", [&] { EXPECT_LE(time_to_a_seal(outcome, "d", 21), 2 * limits::kSealWait); });
}

}  // namespace
}  // namespace tallymesh::attack
