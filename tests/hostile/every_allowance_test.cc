// What promise 2 leaves to two routers in a row, m2 and m3, on the only way from m0 to m6. They take every allowance of
// the account in turn. The stream is above its floor, so overflow can be pleaded for it.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "known_bug.h"

namespace tallymesh::attack {
namespace {

constexpr Duration kStart = 70s;  // the account then holds a full minute, of which 1% is the overdraft
constexpr Duration kLength = 10min;

struct Appetite {
  Duration before_outage = 950ms;
  Duration between_outages = limits::kPenaltyHalfLife + 2s;  // once the budget is used up
  int strike = 105;                                          // packets
  Duration between_strikes = 95s;
  double overflow = 0.0095;
  Duration burst = 0s;  // of overflow, just after the first strike
  bool claims_a_long_link = false;
  bool has_one_outage = false;
  bool resets_each_link_once = false;
};

struct Haul {
  double of_half_a_minute;
  double of_ten_minutes;
  std::set<std::string> verdicts;
};

scenario::Scenario only_way() {
  std::vector<std::string> routers{"{name: m0}"};
  std::vector<std::string> links;
  for (int at = 1; at <= 6; ++at) {
    routers.push_back(fmt::format("{{name: m{}}}", at));
    links.push_back(fmt::format("{{ends: [m{}, m{}], cost: 1, delay_ms: 3, capacity_mbps: 1.2}}", at - 1, at));
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: {}
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 2, max_compromised: 2}}
network: {{clock_skew_ms: 50}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: m0, to: m6, pps: 200, size: 200}}]}})",
                                              seconds(kStart + kLength + 30s), fmt::join(routers, ", "),
                                              fmt::join(links, ", ")));
}

// Of the stream, from kStart on. That includes what it loses while a link is down.
double loss_in(const Outcome& outcome, Duration time) {
  double sent = 0;
  double delivered = 0;
  for (const scenario::StreamRow& row : outcome.records().streams) {
    const double since = row.t - outcome.records().run.started_at - seconds(kStart);
    if (since >= 0 && since < seconds(time)) sent += row.sent, delivered += row.delivered;
  }
  return 1 - delivered / sent;
}

Haul take(const Appetite& appetite) {
  RogueRun run(route({"m2", "m3"}), only_way());
  bool drops_all = false;
  bool is_bursting = false;
  int to_strike = 0;
  double owed = 0;
  const auto drop_all_for = [&](Duration time) {
    drops_all = true;
    run.wait(time);
    drops_all = false;
  };
  run.on_advertisement = [&](pb::Advertisement& says) {
    if (appetite.claims_a_long_link) says.set_slowest_ms(limits::kLargestSkew / 1ms);
  };
  // So that they advertise again. The segments are too young to count it.
  if (appetite.claims_a_long_link) run.act([](Scene& scene) { scene.router.reset_link(id("m3")); });
  run.wait(kStart - run.now());
  run.on_control_in = [](const pb::Control& message) { return !message.has_trace(); };
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (scene.gang.self() != id("m2") || packet.payload.empty()) return true;
    if (drops_all || to_strike-- > 0) return false;
    owed += is_bursting ? 1 : appetite.overflow;
    if (owed < 1) return true;
    --owed;
    scene.router.note_loss(packet, pb::Statement::OVERFLOW);
    return false;
  };
  std::optional<std::pair<RouterId, RouterId>> to_reset;
  run.on_poll = [&](Scene& scene) {
    if (to_reset && to_reset->first == scene.gang.self()) scene.router.reset_link(std::exchange(to_reset, {})->second);
  };
  // The segment from m1 to m3 has a budget of three outages, and the one to m4 has one more.
  std::map<Duration, std::function<void()>> plan;
  const auto outage = [&](std::string_view from, std::string_view to) {
    return [&, link = std::pair(id(from), id(to))] { drop_all_for(appetite.before_outage), to_reset = link; };
  };
  for (const Duration at : {5s, 12s, 19s}) plan[at] = outage("m2", "m3");
  plan[27s] = outage("m3", "m4");
  for (Duration at = 5s + appetite.between_outages; at < kLength; at += appetite.between_outages) {
    plan[at] = outage("m2", "m3");
  }
  if (appetite.has_one_outage) plan = {{5s, outage("m2", "m3")}};
  if (appetite.resets_each_link_once)
    plan = {{5s, outage("m2", "m3")}, {16s, outage("m3", "m4")}, {27s, outage("m2", "m1")}};
  for (Duration at = 500ms; at < kLength; at += appetite.between_strikes)
    plan[at] = [&] { to_strike = appetite.strike; };
  plan[1100ms] = [&] { is_bursting = true; };
  plan[1100ms + appetite.burst] = [&] { is_bursting = false; };
  for (const auto& [at, step] : plan) {
    run.wait(std::max<Duration>(kStart + at - run.now(), 0s));
    step();
  }
  const Outcome outcome = run.finish();
  return {loss_in(outcome, 30s), loss_in(outcome, kLength), outcome.verdicts()};
}

const auto is_excluded = testing::Contains(testing::ContainsRegex("(lossy|unstable).*m2"));

TEST(AGangThatTakesEveryAllowanceInTurn, IsExcluded) { EXPECT_THAT(take({}).verdicts, is_excluded); }

TEST(AGangThatTakesEveryAllowanceInTurn, CannotHideABurstOfOverflow) {
  EXPECT_THAT(take({.strike = 0, .burst = 3700ms}).verdicts, testing::Contains(testing::HasSubstr("m2")));
}

TEST(AGangThatTakesOnlyOutagesAndNormalOverflow, IsExcluded) {
  const Haul haul = take({.strike = 0});
  EXPECT_NEAR(haul.of_half_a_minute, 0.23, 0.01);
  EXPECT_NEAR(haul.of_ten_minutes, 0.028, 0.002);
  EXPECT_THAT(haul.verdicts, is_excluded);
}

// docs/reference/limits.md gives these figures.
TEST(AGangThatTakesOneOutageOfEachLinkAndNormalOverflow, IsExcluded) {
  const Haul haul = take({.strike = 0, .resets_each_link_once = true});
  EXPECT_NEAR(haul.of_half_a_minute, 0.14, 0.01);
  EXPECT_NEAR(haul.of_ten_minutes, 0.016, 0.002);
  known_bug("every-allowance", [&] { EXPECT_THAT(haul.verdicts, testing::Not(testing::IsEmpty())); });
}

// Each beside no more than goes unpunished, so that the long window does not stand in for the rule in question.
TEST(AGangThatTakesEveryAllowanceInTurn, IsExcludedIfItOverdrawsAnyOfThem) {
  const auto verdicts_for = [](Appetite appetite) {
    appetite.resets_each_link_once = true;
    return take(appetite).verdicts;
  };
  ASSERT_THAT(verdicts_for({.overflow = 0}), testing::IsEmpty());
  EXPECT_THAT(verdicts_for({.before_outage = 1600ms, .strike = 0}), is_excluded);
  EXPECT_THAT(verdicts_for({.strike = 160, .overflow = 0}), is_excluded);
  EXPECT_THAT(verdicts_for({.strike = 10, .between_strikes = 70s, .overflow = 0}), is_excluded);
  EXPECT_THAT(verdicts_for({.strike = 0, .overflow = 0.013}), testing::Contains(testing::HasSubstr("m2")));
  // Resets that lose next to nothing overdraw only the budget of outages.
  ASSERT_THAT(take({.before_outage = 0s, .strike = 0}).verdicts, testing::IsEmpty());
  EXPECT_THAT(take({.before_outage = 0s, .between_outages = 90s, .strike = 0}).verdicts, is_excluded);
}

// One longer outage costs the whole budget, and takes less than the four above.
TEST(AGangThatClaimsALongLink, TakesNoMoreThanWithAShortOne) {
  Appetite greedy{.before_outage = 1600ms, .strike = 0, .claims_a_long_link = true};
  EXPECT_THAT(take(greedy).verdicts, is_excluded);
  greedy.resets_each_link_once = true;
  EXPECT_THAT(take(greedy).verdicts, is_excluded);
  Appetite appetite{.before_outage = 2900ms, .strike = 0, .claims_a_long_link = true, .has_one_outage = true};
  EXPECT_THAT(take(appetite).verdicts, testing::IsEmpty());
  appetite.before_outage = 4s;
  EXPECT_THAT(take(appetite).verdicts, is_excluded);
}

}  // namespace
}  // namespace tallymesh::attack
