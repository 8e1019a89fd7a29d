// Open bugs of promise 2, and of naming and bypassing an attacker within a minute.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

TEST(APairThatDropsAndSaysThatItIsCongested, IsExcludedWithinAMinute) {
  const Outcome outcome = play("congestion-excuse");
  ASSERT_GT(loss_between(outcome, 20, 100), 0.2);
  known_bug("congestion-excuse", [&] { EXPECT_LE(time_to_a_verdict_at(outcome, "c"), kMinute); });
}

TEST(AGangThatTakesATenthOfHalfAMinuteInAllowances, IsExcludedWithinAMinute) {
  const Outcome outcome = play("every-allowance");
  ASSERT_GT(loss_between(outcome, 70, 100), 0.1);
  const double verdict_s = time_to_a_verdict_at(outcome, "c");
  EXPECT_LE(verdict_s, kMinute);
}

TEST(ADropperWhoseJudgeRestarts, IsExcludedWithinAMinute) {
  const Outcome outcome = play("late-verdicts", kDetection);
  const double verdict_s = time_to_a_verdict_at(outcome, "a");
  ASSERT_LT(verdict_s, kNever);
  EXPECT_LE(verdict_s, kMinute);
}

// It begins just after the first summary, which is not saved up.
TEST(ADropperWhoseJudgeRestarts, IsExcludedWithinAMinuteIfItBeginsAtTheWorstTime) {
  const auto verdict_s = [](Duration restart) {
    scenario::Scenario scenario = open_scenario("late-verdicts");
    scenario.events[0].at = 15s;
    scenario.events[1].at = restart;
    return time_to_a_verdict_at(play(scenario, kDetection), "a");
  };
  EXPECT_LE(verdict_s(40s), kMinute);
  const double after_a_late_restart = verdict_s(49s);
  EXPECT_LE(after_a_late_restart, kMinute);
}

TEST(ADropperThatPleadsOverflowOnAThinSegment, IsExcludedWithinAMinute) {
  scenario::Scenario scenario = open_scenario("late-verdicts-thin");
  double verdict_s = 0;  // 3% of so few packets leaves much to chance
  for (int run = 0; run < 8; ++run, ++scenario.seed)
    verdict_s = std::max(verdict_s, time_to_a_verdict_at(play(scenario, kDetection), "a"));
  known_bug("late-verdicts", [&] { EXPECT_LE(verdict_s, kMinute); });
}

TEST(ADropperThatIsPardonedBeforeItsVerdict, IsExcludedWithinAMinute) {
  const auto latest_verdict_s = [](scenario::Scenario scenario) {
    double verdict_s = 0;
    for (int run = 0; run < 4; ++run, ++scenario.seed)
      verdict_s = std::max(verdict_s, time_to_a_verdict_at(play(scenario, kDetection), "a"));
    return verdict_s;
  };
  scenario::Scenario scenario = open_scenario("late-verdicts-pardon");
  const double with_the_pardon = latest_verdict_s(scenario);
  EXPECT_LE(with_the_pardon, seconds(*scenario.events[1].at - *scenario.events[0].at) + kMinute);
  EXPECT_LE(with_the_pardon, kMinute);
  scenario.events.pop_back();
  EXPECT_LE(latest_verdict_s(scenario), kMinute);
}

TEST(APairThatBlacksOutEveryTwoMinutes, IsExcludedWithinAMinuteOfTheSecondTime) {
  const double verdict_s = time_to_a_verdict_at(play("rare-blackouts"), "c");
  EXPECT_LE(verdict_s, 125 + kMinute);
}

TEST(APairThatBlacksOutEveryElevenMinutes, IsExcludedWithinAMinuteOfTheSecondTime) {
  scenario::Scenario scenario = open_scenario("rare-blackouts");
  scenario.events.at(1).attack.off = 659s;
  scenario.duration = 770s;
  const double verdict_s = time_to_a_verdict_at(play(scenario), "c");
  known_bug("rare-blackouts", [&] { EXPECT_LE(verdict_s, 660 + kMinute); });
}

// Each holds packets for less than would cost it a verdict.
TEST(TwoHoldersOnALongRoute, DestroyNoPacket) { EXPECT_EQ(loss_between(play("two-holders"), 15, 85), 0); }

TEST(AThinVictimWhoseAttackerPleadsCongestion, HasLeftForGoodWithinAMinute) {
  scenario::Scenario scenario = open_scenario("thin-victim-comes-home");
  double lasted_s = 0;  // 2% of so few packets leaves much to chance
  for (int run = 0; run < 4; ++run, ++scenario.seed) lasted_s = std::max(lasted_s, harm_lasted(play(scenario)));
  EXPECT_LE(lasted_s, kMinute);
}

TEST(AVictimWhoseCleanWayIsTooThin, DoesNotGoBackToWhatIsExcluded) {
  const Outcome outcome = play("back-to-the-excluded");
  ASSERT_LE(outcome.time_to_exclude(), kMinute);
  EXPECT_LE(harm_lasted(outcome), kMinute);
}

TEST(ADropperThatBlamesItsWire, IsNamedWithinAMinute) {
  const Outcome outcome = play("excuses-are-not-named");
  ASSERT_LE(outcome.time_to_exclude(), kMinute);
  known_bug("excuses-are-not-named", [&] { EXPECT_LE(outcome.time_to({"convicted"}), kMinute); });
}

TEST(ADropperThatBehavesWhileItIsExcluded, GetsNoVictimBackAfterItsProbation) {
  const Outcome outcome = play("readmitted-dropper");
  ASSERT_LE(outcome.time_to_exclude(), kMinute);
  EXPECT_LE(harm_lasted(outcome), kMinute);
}

TEST(ADropperThatBlamesItsWire, GetsNoTrafficFromAnIngressThatIgnoresTheVerdict) {
  const Outcome outcome = play("ingress-ignores-a-verdict");
  ASSERT_LE(outcome.time_to_exclude(), kMinute);
  known_bug("ingress-ignores-a-verdict", [&] { EXPECT_LE(harm_lasted(outcome), kMinute); });
}

TEST(ADropperThatBlamesItsWire, IsExcludedByAJudgeThatIsShortOfCpu) {
  scenario::Scenario scenario = open_scenario("lagging-judge");
  ASSERT_LE(time_to_a_verdict_at(play(scenario), "a"), kMinute);
  for (Duration at = 2s; at < 90s; at += 45ms) {  // waits of 40 ms: it lags, but sheds nothing
    scenario.events.push_back(
        {.kind = scenario::Event::Kind::kPause, .at = at, .lasts = 35ms, .routers = {{*scenario.topology.find("a")}}});
  }
  const double verdict_s = time_to_a_verdict_at(play(scenario, kDetection), "a");
  EXPECT_LE(verdict_s, kMinute);
}

TEST(ASilentDropper, IsExcludedByAJudgeThatIsShortOfCpu) {
  scenario::Scenario scenario = open_scenario("late-verdicts");
  scenario.events.pop_back();  // no restart
  for (Duration at = 2s; at < 100s; at += 45ms) {
    scenario.events.push_back(
        {.kind = scenario::Event::Kind::kPause, .at = at, .lasts = 35ms, .routers = {{*scenario.topology.find("a")}}});
  }
  const double verdict_s = time_to_a_verdict_at(play(scenario, kDetection), "a");
  EXPECT_LE(verdict_s, kMinute);
}

TEST(ADropperThatResetsALinkAfterEachStrike, LosesItsThinRoutesToo) {
  scenario::Scenario scenario = open_scenario("trickle-behind-resets");
  double lasted_s = 0;
  for (; scenario.seed <= 60 && lasted_s <= kMinute; ++scenario.seed) lasted_s = harm_lasted(play(scenario));
  known_bug("trickle-behind-resets", [&] { EXPECT_LE(lasted_s, kMinute); });
}

}  // namespace
}  // namespace tallymesh::attack
