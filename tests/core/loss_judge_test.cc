// The judge alone, with no router around it. Each threshold is tried one packet below its edge, and at it.
#include "control/audit/loss_judge.h"

#include <gmock/gmock.h>

namespace tallymesh::audit {
namespace {

class ALossJudge : public testing::Test {
 protected:
  using Offences = std::vector<Offence>;

  // One interval's packets.
  struct Traffic {
    uint32_t sent = 10'000;
    uint32_t lost = 0;  // for whatever reason, the following included
    uint32_t in_own_queue = 0;
    uint32_t in_outage = 0;
    OverflowReports overflow_reports{};
    uint32_t guaranteed = 0;  // of the lost ones
    Shortage shortage{};
    std::array<bool, 2> stood_still{};  // this end, and the other
  };

  LossJudge next(const Traffic& traffic) {
    count::Entry& entry = segment_.entries.emplace_back();
    entry.interval = interval_++;
    entry.sent.shares = {{traffic.sent, 0}};
    entry.overflowed.all = traffic.in_own_queue;
    entry.credit.all = traffic.in_outage;
    entry.promised = traffic.guaranteed;
    return again(traffic.shortage);
  }
  LossJudge again(Shortage shortage = {}) { return {segment_, {interval_ - 1, interval_}, shortage}; }
  static Offences compare(LossJudge judge, const Traffic& traffic) {
    pb::Summary ours;
    pb::Summary theirs;
    ours.set_stood_still(traffic.stood_still[0]);
    theirs.set_stood_still(traffic.stood_still[1]);
    ours.mutable_sent()->add_packets(traffic.sent);
    theirs.mutable_arrived()->add_packets(traffic.sent - traffic.lost);
    theirs.mutable_arrived()->add_by_interval(traffic.sent - traffic.lost);
    return offences_in(std::move(judge).on_summaries(ours, theirs, traffic.overflow_reports));
  }
  Offences judge(const Traffic& traffic) { return compare(next(traffic), traffic); }
  // On a new segment, the offences of the last of so many like intervals and one more.
  Offences judge_after(int intervals, const Traffic& usual, const Traffic& last) {
    segment_.entries.clear();
    segment_.burst = segment_.losing_spans = 0;
    for (int interval = 0; interval < intervals; ++interval) judge(usual);
    return judge(last);
  }
  Offences judge_alone(const Traffic& traffic) { return judge_after(0, traffic, traffic); }
  static Offences offences_in(const Judgement& judgement) {
    Offences all;
    for (const Judgement::Charge& charge : judgement.charges) all.push_back(charge.offence);
    return all;
  }
  static bool never(count::Interval) { return false; }
  count::Entry& last() { return segment_.entries.back(); }

  const Offences none_{};
  const Offences strike_{Offence::kSomeLoss};
  const Offences heavy_{Offence::kSomeLoss, Offence::kHeavyLoss};
  count::Segment segment_{.route = {RouterId{1}, RouterId{2}, RouterId{3}}, .outages = {0, 0}};
  count::Interval interval_ = 1000;
};

TEST_F(ALossJudge, GivesAStrikeForOnePacketThatNothingExplains) {
  Traffic traffic{.lost = 7, .in_own_queue = 1, .in_outage = 2, .overflow_reports = {.declared = 3, .undeclared = 1}};
  EXPECT_EQ(judge_alone(traffic), none_);
  ++traffic.lost;
  EXPECT_EQ(judge_alone(traffic), strike_);
}

TEST_F(ALossJudge, GivesAStrikeForUndatedPacketsThatOnlyOverflowCouldAccountFor) {
  const auto with_undated = [&](uint64_t packets) { return offences_in(again().on_undated(packets, 9000 + packets)); };
  const Traffic traffic{.lost = 1000, .in_own_queue = 500, .in_outage = 2, .overflow_reports = {.declared = 495}};
  std::ignore = next(traffic);
  EXPECT_EQ(with_undated(1000), none_);  // it is yet to be judged
  compare(again(), traffic);
  EXPECT_EQ(with_undated(5), none_);
  EXPECT_EQ(with_undated(6), strike_);
  EXPECT_EQ(with_undated(1010), Offences{Offence::kSurplus});
}

TEST_F(ALossJudge, TakesNoOverflowForAPacketWithinItsFloor) {
  EXPECT_EQ(judge({.lost = 1, .overflow_reports = {.declared = 9, .undeclared = 9}, .guaranteed = 1}), strike_);
  EXPECT_EQ(last().debit, 1);
}

TEST_F(ALossJudge, FindsHeavyLossAtOnePercentOfAMinuteAndTenPackets) {
  EXPECT_EQ(judge_after(3, {}, {.lost = 399}), strike_);
  EXPECT_EQ(judge_after(3, {}, {.lost = 400}), heavy_);
  EXPECT_EQ(judge_alone({.sent = 9, .lost = 9}), strike_);
  EXPECT_EQ(judge_alone({.sent = 10, .lost = 10}), heavy_);
}

TEST_F(ALossJudge, DoesNotLetPacketsThatAreYetToBeJudgedWaterTheRateDown) {
  next({});
  next({});
  EXPECT_EQ(offences_in(LossJudge(segment_, {interval_ - 2, interval_ - 1}, {}).on_loss(100)), heavy_);
  EXPECT_FALSE(last().is_settled);
}

TEST_F(ALossJudge, TakesHeavyLossNearAnOutageForAFailure) {
  EXPECT_EQ(judge({.lost = 101, .in_outage = 1}), (Offences{Offence::kSomeLoss, Offence::kHeavyLossNearOutage}));
}

// 1.7% of 70,000 are 1,190, and 700 of those are normal overflow.
TEST_F(ALossJudge, AddsUpDebitsAndOverflowOverHalfAMinuteWithoutAnOutage) {
  const Traffic full{.lost = 100, .overflow_reports = {.undeclared = 100}};
  EXPECT_EQ(judge_after(6, full, {.lost = 589, .overflow_reports = full.overflow_reports}), strike_);
  EXPECT_EQ(judge_after(6, full, {.lost = 590, .overflow_reports = full.overflow_reports}),
            (Offences{Offence::kSomeLoss, Offence::kLossWithOverflow}));
  EXPECT_EQ(judge_after(6, full, {.lost = 591, .in_outage = 1, .overflow_reports = full.overflow_reports}), strike_);
  EXPECT_EQ(judge_after(4, full, {.lost = 590, .overflow_reports = full.overflow_reports}), strike_);
}

TEST_F(ALossJudge, DebitsNothingInAShortageButFindsLossInNineSpansInARow) {
  const Traffic losing{.lost = 100, .shortage = {.touched_span = true}};
  EXPECT_EQ(judge_after(7, losing, losing), none_);
  EXPECT_EQ(last().debit, 0);
  EXPECT_EQ(judge({.lost = 1, .in_outage = 1}), none_);  // it neither counts nor helps
  EXPECT_EQ(judge(losing), Offences{Offence::kSteadyLoss});
  EXPECT_EQ(judge({.lost = 100, .shortage = {true, true}}), Offences{Offence::kSteadyLossInShortage});
  EXPECT_EQ(judge({.lost = 99, .shortage = losing.shortage}), none_);
  EXPECT_EQ(judge(losing), none_);
}

TEST_F(ALossJudge, CountsASavedUpSummaryForAsManyOfItsLastIntervalsAsHaveEachLost) {
  const auto counted = [&](const std::vector<uint32_t>& losses) {
    segment_.losing_spans = 0;
    const count::Interval first = interval_;
    pb::Summary ours;
    pb::Summary theirs;
    uint32_t arrived = 0;
    for (const uint32_t lost : losses) {
      next({.sent = 100});
      theirs.mutable_arrived()->add_by_interval(100 - lost);
      arrived += 100 - lost;
    }
    ours.mutable_sent()->add_packets(100 * losses.size());
    theirs.mutable_arrived()->add_packets(arrived);
    LossJudge judge(segment_, {first, interval_}, {.touched_span = true});
    EXPECT_EQ(offences_in(std::move(judge).on_summaries(ours, theirs, {})), none_);
    return segment_.losing_spans;
  };
  EXPECT_EQ(counted({1, 1, 1, 1}), 4);
  EXPECT_EQ(counted({9, 0, 1, 1}), 2);
  EXPECT_EQ(counted({0, 0, 0, 90}), 1);
  EXPECT_EQ(counted({90, 0, 0, 0}), 1);
}

TEST_F(ALossJudge, PassesOverLossInAShortageWhileEitherEndStoodStill) {
  const Traffic losing{.lost = 100, .shortage = {.touched_span = true}};
  for (const int end : {0, 1}) {
    Traffic stalled = losing;
    stalled.stood_still[end] = true;
    EXPECT_EQ(judge_after(20, stalled, stalled), none_);
    EXPECT_EQ(judge_after(8, losing, stalled), none_);
    EXPECT_EQ(judge(losing), Offences{Offence::kSteadyLoss});  // it has not helped a dropper either
  }
}

TEST_F(ALossJudge, PassesOverSilenceInAShortageOnlyWhileItStoodStill) {
  const auto hear_nothing = [&](bool stood_still) {
    return offences_in(next({.shortage = {.touched_span = true, .stood_still = stood_still}}).on_silence(never));
  };
  for (int span = 1; span < limits::kSteadySpans; ++span) EXPECT_EQ(hear_nothing(false), none_);
  for (int span = 0; span < 20; ++span) EXPECT_EQ(hear_nothing(true), none_);
  EXPECT_EQ(hear_nothing(false), Offences{Offence::kSteadyLoss});
}

TEST_F(ALossJudge, CompletesASteadyLossOnlyWithIntervalsThatItAskedAboutTwiceAndDidNotStandStillIn) {
  const auto offences_if_the_ninth = [&](uint8_t questions, bool stood_still) {
    const Traffic losing{.lost = 100, .shortage = {.touched_span = true}};
    judge_after(limits::kSteadySpans - 3, losing, losing);
    next({});
    last().questions = limits::kQuestions;
    next({});
    last().questions = questions;
    const count::Interval ninth = last().interval;
    const auto stood_still_in = [&](count::Interval interval) { return stood_still && interval == ninth; };
    return offences_in(LossJudge(segment_, {ninth - 1, ninth}, losing.shortage).on_silence(stood_still_in));
  };
  EXPECT_EQ(offences_if_the_ninth(2, false), Offences{Offence::kSteadyLoss});
  EXPECT_EQ(offences_if_the_ninth(1, false), none_);
  EXPECT_EQ(offences_if_the_ninth(2, true), none_);
}

TEST_F(ALossJudge, ThatIsNotShortOfCpuForgivesNothingOnTheFarEndsWordThatItStoodStill) {
  EXPECT_EQ(judge_alone({.lost = 1, .stood_still = {false, true}}), strike_);
  EXPECT_EQ(judge_alone({.lost = 200, .stood_still = {false, true}}), heavy_);
}

TEST_F(ALossJudge, CountsWhatItsOwnQueueDroppedInTheRateOfHeavyLossButNotOfSteadyLoss) {
  const Traffic traffic{.lost = 5050, .in_own_queue = 5000};
  EXPECT_EQ(judge_after(8, traffic, traffic), (Offences{Offence::kSomeLoss, Offence::kSteadyLoss}));
}

TEST_F(ALossJudge, ExcusesOneBurstObjectsToTheNextAndChargesItIfNobodyDeclaresIt) {
  const Traffic burst{.lost = 200, .overflow_reports = {.undeclared = 200}};
  EXPECT_EQ(judge(burst), none_);
  EXPECT_TRUE(last().is_settled);
  EXPECT_EQ(judge(burst), none_);
  last().questions = limits::kObjections - 1;
  EXPECT_EQ(compare(again(), burst), none_);
  EXPECT_FALSE(last().is_settled);
  ++last().questions;
  EXPECT_EQ(compare(again(), burst), (Offences{Offence::kSomeLoss, Offence::kUndeclaredCongestion}));
}

// A detour is often the way back of older traffic.
TEST_F(ALossJudge, LimitsABurstOnlyAfterSixIntervalsWithPacketsInItsOwnDirection) {
  const Traffic burst{.lost = 5000, .overflow_reports = {.undeclared = 5000}};
  for (const int with_packets : {5, 6}) {
    judge_after(7, {.sent = 0}, {.sent = 0});
    for (int interval = 1; interval < with_packets; ++interval) judge({});
    EXPECT_EQ(judge(burst), none_);
    EXPECT_EQ(last().is_settled, with_packets == 5);
  }
}

TEST_F(ALossJudge, DebitsBothWaysOfASpanThatGetsNoAnswer) {
  next({.sent = 4});
  last().arrived.shares = {{6, 0}};
  EXPECT_EQ(offences_in(again().on_silence(never)), heavy_);
}

TEST_F(ALossJudge, TakesSilenceBehindFailingLinksForAFailure) {
  EXPECT_EQ(offences_in(next({.sent = 9, .in_outage = 9}).on_unreachable()), none_);
  EXPECT_EQ(offences_in(next({.sent = 9}).on_unreachable()), Offences{Offence::kShortCut});
  EXPECT_EQ(offences_in(next({.sent = 10}).on_unreachable()), (Offences{Offence::kShortCut, Offence::kUnreachable}));
  EXPECT_EQ(last().debit, 0);
}

TEST_F(ALossJudge, HoldsLostCountsOnlyAgainstASegmentThatIgnoredAQuestion) {
  EXPECT_EQ(offences_in(next({}).on_counts_lost(false)), none_);
  EXPECT_EQ(offences_in(next({.sent = 9}).on_counts_lost(true)), none_);
  EXPECT_EQ(offences_in(next({.sent = 10}).on_counts_lost(true)), Offences{Offence::kCountsLost});
  EXPECT_TRUE(last().is_settled);
}

TEST_F(ALossJudge, JudgesNoSpanTwice) {
  EXPECT_EQ(judge({}), none_);
  EXPECT_EQ(compare(again(), {.lost = 5000}), none_);
  EXPECT_EQ(offences_in(again().on_silence(never)), none_);
  EXPECT_EQ(offences_in(again().on_unreachable()), none_);
  EXPECT_EQ(offences_in(again().on_counts_lost(true)), none_);
}

// Promise 2, after a sound half minute, however the loss is split between two of the six intervals that follow.
TEST_F(ALossJudge, FindsEverySegmentLossyThatLosesTwoPercentOfThirtySeconds) {
  const auto is_lossy_at_once = [](Offence offence) {
    return sanction_for(offence).weight == Weight::kDecisive &&
           sanction_for(offence).verdict == verdict::Verdict::kLossy;
  };
  for (size_t pair = 0; pair < 36; ++pair) {
    for (uint32_t part = 0; part <= 1200; part += 100) {
      std::array<uint32_t, 6> losses{};
      losses[pair / 6] += part;
      losses[pair % 6] += 1200 - part;
      judge_after(5, {}, {});
      bool is_lossy = false;
      for (const uint32_t lost : losses) is_lossy |= std::ranges::any_of(judge({.lost = lost}), is_lossy_at_once);
      EXPECT_TRUE(is_lossy) << testing::PrintToString(losses);
    }
  }
}

}  // namespace
}  // namespace tallymesh::audit
