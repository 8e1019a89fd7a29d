// The account that a keeps of a, b, c. The test hands it c's summaries and b's overflow reports; the exchange is cut
// off.
#include <gmock/gmock.h>

#include "core/chain.h"
#include "known_bug.h"

namespace tallymesh::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Class;

constexpr size_t kInner = 1;
constexpr size_t kFarEnd = 2;

class AnAccount : public testing::Test {
 protected:
  AnAccount() {
    chain_.on_control = [](RouterId, RouterId, pb::Control&) { return false; };
  }

  void send(int packets, int lost, Class traffic_class = Class::kOrdinary) {
    chain_.send(packets - lost, kFarEnd, traffic_class);
    chain_.send(lost, kInner, traffic_class);
  }
  // Waits until the interval that is next in turn has closed, and returns all of a's debits.
  int64_t compare(OverflowReports overflow_reports = {}) {
    while (chain_[0].tallies.segment_counters.closed() <= next_) chain_.wait(Chain::kStep);
    const count::Span span{next_, next_ + 1};
    count::SegmentCounters& far = chain_[kFarEnd].tallies.segment_counters;
    accounts_.close(segment());
    accounts_.compare(segment(), span, chain_[0].tallies.segment_counters.summarise(segment(), span),
                      far.summarise(*far.find_or_admit(route({2, 1, 0})), span), overflow_reports);
    if (is_settled()) next_ = chain_.interval();
    int64_t debits = 0;
    for (const count::Entry& entry : segment().entries) debits += entry.debit;
    return debits;
  }
  void use_up_the_burst() {
    send(1000, 100);
    compare({.undeclared = 100});
    chain_.wait(limits::kNormalLossTime);
    next_ = chain_.interval() + 1;
    while (chain_.interval() < next_) chain_.wait(Chain::kStep);
  }
  void carry_for_a_minute() {
    for (int interval = 0; interval < 8; ++interval) send(1000, 0), compare();
  }
  void fail_a_link(Duration time = 1s) {
    chain_.advertise(kInner, false);
    chain_.wait(time);
    chain_.advertise(kInner, true);
    chain_.wait(limits::kAccountTick);
  }
  // The first link is down for a while. Within one tick it returns and the second fails, or the other way round.
  void hand_over_an_outage(bool do_overlap) {
    send(10, 10);
    chain_.advertise(0, false);
    chain_.wait(1s);
    do_overlap ? chain_.advertise(kInner, false) : chain_.advertise(0, true);
    chain_.clock.advance(chain_.clock.now() + 1ms);
    do_overlap ? chain_.advertise(0, true) : chain_.advertise(kInner, false);
    send(10, 10);
    fail_a_link();
  }
  count::Segment& segment() { return *chain_[0].tallies.segment_counters.find(chain_.whole()); }
  bool is_settled() { return std::ranges::all_of(segment().entries, &count::Entry::is_settled); }
  std::vector<std::string> verdicts() {
    chain_.wait(Chain::kStep);
    return chain_[0].verdicts();
  }

  Chain chain_{3};
  Auditor& own_ = chain_[0].auditor;
  Accounts accounts_{own_.context, own_.penalty};
  count::Interval next_ = chain_.interval();
};

TEST_F(AnAccount, OwesNothingForWhatIsConfirmedOrWhatItsOwnQueueDropped) {
  send(100, 0);
  chain_.overflow(50, 0);
  EXPECT_EQ(compare(), 0);
  EXPECT_TRUE(is_settled());
}

TEST_F(AnAccount, CountsAStrikeForOnePacketThatNothingExplainsAndIsLossyAtTheThird) {
  for (int strikes = 1; strikes <= 3; ++strikes) {
    EXPECT_THAT(verdicts(), IsEmpty());
    send(1000, 1);
    EXPECT_EQ(compare(), strikes);
  }
  EXPECT_THAT(verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST_F(AnAccount, IsLossyAtOnceAtOnePercent) {
  send(1000, 19);
  send(1000, 0);
  compare();
  EXPECT_THAT(verdicts(), IsEmpty());
  send(100, 2);
  compare();
  EXPECT_THAT(verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST_F(AnAccount, IsNotLossyAtOnceForFewerThanTenPackets) {
  send(9, 9);
  EXPECT_EQ(compare(), 9);
  EXPECT_THAT(verdicts(), IsEmpty());
}

TEST_F(AnAccount, DebitsAllOfASummaryWhoseCountsCannotBeTrue) {
  send(100, 0);
  chain_.carry(chain_.packet(), kFarEnd, kFarEnd);
  EXPECT_EQ(compare(), 100);
}

TEST_F(AnAccount, ExcusesDeclaredOverflowToThePacket) {
  send(100, 6);
  chain_.overflow(4, 0);
  EXPECT_EQ(compare({.declared = 6}), 0);
  send(100, 7);
  chain_.overflow(4, 0);
  EXPECT_EQ(compare({.declared = 6}), 1);
}

TEST_F(AnAccount, ExcusesUndeclaredOverflowOfOnePercentAndFourPacketsOnlyOnce) {
  use_up_the_burst();
  send(1000, 14);
  EXPECT_EQ(compare({.undeclared = 1000}), 0);
  EXPECT_TRUE(is_settled());
  send(1000, 11);
  compare({.undeclared = 1000});
  EXPECT_TRUE(segment().is_doubted());
}

TEST_F(AnAccount, ExcusesTheOverflowOfOneIntervalButNotOfTheNext) {
  send(1000, 900);
  EXPECT_EQ(compare({.undeclared = 899}), 1);
  EXPECT_TRUE(is_settled());
  send(1000, 20);
  compare({.undeclared = 20});
  EXPECT_TRUE(segment().is_doubted());
}

TEST_F(AnAccount, ExcusesNoMoreOverflowBecauseAProtectedPacketIsMissingToo) {
  use_up_the_burst();
  send(1000, 900);
  send(10, 1, Class::kProtected);
  EXPECT_EQ(compare({.undeclared = 901}), 1);
  EXPECT_TRUE(segment().is_doubted());
}

// The overflow is normal, and the debit is one strike and no overdraft.
TEST_F(AnAccount, IsLossyIfDebitsAndOverflowTogetherAreTwoPercentOfHalfAMinute) {
  carry_for_a_minute();
  for (int interval = 0; interval < 7; ++interval) send(1000, 9), compare({.undeclared = 9});
  EXPECT_FALSE(own_.penalty.is_on_probation(chain_.whole()));
  send(1000, 9 + 60);
  EXPECT_EQ(compare({.undeclared = 9}), 60);
  EXPECT_TRUE(own_.penalty.is_on_probation(chain_.whole()));
}

TEST_F(AnAccount, ExcusesNoBurstThatIsTwoPercentOfHalfAMinute) {
  carry_for_a_minute();
  send(1000, 130);
  compare({.undeclared = 130});
  EXPECT_TRUE(segment().is_doubted());
}

TEST_F(AnAccount, WaitsForADeclarationAndThenOwesNothing) {
  use_up_the_burst();
  send(1000, 100);
  EXPECT_EQ(compare({.undeclared = 100}), 0);
  EXPECT_FALSE(is_settled());
  EXPECT_EQ(compare({.declared = 100}), 0);
  EXPECT_TRUE(is_settled());
  EXPECT_FALSE(segment().is_doubted());
}

TEST_F(AnAccount, WaitsForADeclarationOnlyOnce) {
  use_up_the_burst();
  send(1000, 100);
  compare({.undeclared = 100});
  chain_.wait(limits::kObjections * limits::kSummaryRetry);
  EXPECT_EQ(compare({.undeclared = 100}), 86);
  send(1000, 100);
  EXPECT_EQ(compare({.undeclared = 100}), 86 + 90);
}

TEST_F(AnAccount, IsUnstableIfAnInnerRouterHasForgottenItsOverflow) {
  use_up_the_burst();
  send(1000, 100);
  const OverflowReports overflow_reports{.undeclared = count::kAnyNumber, .is_forgotten = true};
  compare(overflow_reports);
  chain_.wait(limits::kObjections * limits::kSummaryRetry);
  EXPECT_EQ(compare(overflow_reports), 0);
  EXPECT_THAT(own_.context.ledger.declared(),
              ElementsAre(testing::Field(&verdict::Declaration::verdict, verdict::Verdict::kUnstable)));
}

TEST_F(AnAccount, TakesNoOverflowForAProtectedPacketWithinItsFloor) {
  send(90, 50);
  send(10, 0, Class::kProtected);
  EXPECT_EQ(compare({.declared = 50}), 0);
  send(90, 50);
  send(10, 1, Class::kProtected);
  EXPECT_EQ(compare({.declared = UINT32_MAX}), 1);
  send(10, 10, Class::kProtected);
  EXPECT_EQ(compare({.undeclared = 10}), 1 + 10) << "nor is it a burst";
}

TEST_F(AnAccount, ExpectsNeitherAProtectedPacketThatItsOwnQueueDroppedNorAFlood) {
  send(9, 0, Class::kProtected);
  chain_.overflow(1, 0, Class::kProtected);
  EXPECT_EQ(compare(), 0);
  send(5000, 1000, Class::kProtected);
  EXPECT_EQ(compare({.declared = 1000}), 0);
}

TEST_F(AnAccount, TakesNoLatePacketForALostOne) {
  for (int junk = 0; junk < 500; ++junk) chain_.carry(chain_.packet(Class::kOrdinary, -600ms), 0, kFarEnd);
  send(100, 100);
  EXPECT_EQ(compare(), 100);
}

TEST_F(AnAccount, CountsStrikesForPacketsOfAnyClassHoweverMuchLateJunkGoesWithThem) {
  for (const Class victim : {Class::kOrdinary, Class::kProtected, Class::kOrdinary}) {
    EXPECT_THAT(verdicts(), IsEmpty());
    for (int junk = 0; junk < 1000; ++junk) chain_.carry(chain_.packet(Class::kOrdinary, -600ms), 0, kFarEnd);
    send(1, 1, victim);
    compare();
  }
  EXPECT_THAT(verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST_F(AnAccount, CreditsTheSecondBeforeAFailureAndNothingEarlier) {
  send(20, 20);
  chain_.wait(limits::kAccountTick);
  send(100, 100);
  chain_.wait(1s);
  fail_a_link();
  EXPECT_EQ(compare(), 20);
  EXPECT_THAT(verdicts(), ElementsAre("unstable:a:b:c")) << "the failure may only have become known late";
}

class AnAccountOfALongSegment : public AnAccount {
 protected:
  // What is sent so long before a link fails is lost. Returns all debits.
  int64_t lose_before_a_failure(Duration time) {
    for (const RouterId router : chain_.whole()) {
      pb::Advertisement says;
      says.set_up("\3");
      says.set_boot(1);
      says.set_slowest_ms(limits::kLargestSkew / 1ms);
      chain_.topology.install(chain_.clock.now(), chain_.topology.node(router).certificate, says, {});
    }
    for (const Instant end = chain_.clock.now() + time; chain_.clock.now() < end; chain_.wait(100ms)) send(10, 10);
    fail_a_link();
    return compare();
  }
  int outages_left() {
    int left = 0;
    while (segment().outages.take(chain_.clock.now())) ++left;
    return left;
  }
};

TEST_F(AnAccountOfALongSegment, PaysForNoCreditThatItDoesNotNeed) {
  EXPECT_EQ(lose_before_a_failure(900ms), 0);
  EXPECT_EQ(outages_left(), 2);
}

TEST_F(AnAccountOfALongSegment, PaysTheRestOfItsOutageBudgetForTwoSecondsMore) {
  EXPECT_EQ(lose_before_a_failure(2900ms), 0);
  EXPECT_EQ(outages_left(), 0);
}

TEST_F(AnAccountOfALongSegment, OwesWhatItLostEarlierStill) { EXPECT_GE(lose_before_a_failure(4s), 50); }

TEST_F(AnAccountOfALongSegment, HasTheUsualCreditForASecondFailure) {
  EXPECT_EQ(lose_before_a_failure(900ms), 0);
  EXPECT_GE(lose_before_a_failure(2900ms), 140);
}

TEST_F(AnAccount, WritesOffAStallOnlyWithAFailureAndOnlyOnce) {
  const auto excuses = [&] { return accounts_.excuse_stall(segment(), {next_, next_ + 1}, {next_, next_ + 1}); };
  send(100, 100);
  chain_.wait(2s);
  EXPECT_FALSE(excuses());
  send(1, 1);
  fail_a_link();
  EXPECT_TRUE(excuses());
  EXPECT_EQ(compare(), 0);
  send(100, 100);
  fail_a_link();
  EXPECT_FALSE(excuses());
}

TEST_F(AnAccount, TakesASummaryForStaleBeforeItForgetsTheFirstOfItsIntervals) {
  const count::Span span{next_, next_ + count::Segment::kLongestSpan};
  send(10, 0);
  compare();
  chain_.wait(25s);
  send(10, 0);
  EXPECT_FALSE(accounts_.is_stale(segment(), span));
  while (!accounts_.is_stale(segment(), span)) {
    chain_.wait(Chain::kStep);
    ASSERT_EQ(segment().entries.front().interval, span.first);
  }
  EXPECT_FALSE(accounts_.is_stale(segment(), {segment().entries.back().interval, span.end})) << "that one is open";
}

TEST_F(AnAccount, LetsNoCreditForOtherPacketsCoverAProtectedOneThatWasLostEarlier) {
  send(5, 5, Class::kProtected);
  chain_.wait(2s);
  send(100, 0);
  send(3, 3, Class::kProtected);
  fail_a_link();
  EXPECT_EQ(compare(), 5);
}

TEST_F(AnAccount, AllowsOneOutageForEachOfItsRouters) {
  for (int outage = 0; outage < 4; ++outage) {
    EXPECT_THAT(verdicts(), IsEmpty());
    send(10, 10);
    fail_a_link();
  }
  EXPECT_THAT(verdicts(), ElementsAre("unstable:a:b:c"));
}

TEST_F(AnAccount, LaysOnlySoManyOutagesToItsOwnPauses) {
  for (int outage = 0; outage < limits::kOutagesWhileBehind; ++outage) {
    EXPECT_THAT(verdicts(), IsEmpty());
    chain_.clock.advance(chain_.clock.now() + 2 * limits::kNoticeablePause);
    chain_[0].worker_links.measure_load();
    send(10, 10);
    fail_a_link();
  }
  EXPECT_THAT(verdicts(), ElementsAre("unstable:a:b:c"));
}

TEST_F(AnAccount, HasItsWholeOutageBudgetOfOutagesAgainAfterAPardon) {
  for (int outage = 0; outage < 6; ++outage) {
    if (outage == 3) accounts_.forgive(RouterId{kInner});
    send(10, 10);
    fail_a_link();
  }
  EXPECT_THAT(verdicts(), IsEmpty());
}

// As when two neighbours die together: the link between them is seen to fail only as the first of them comes back.
TEST_F(AnAccount, CountsOneOutageIfALinkFailsJustBeforeAnotherReturns) {
  for (int outage = 0; outage < 4; ++outage) {
    EXPECT_THAT(verdicts(), IsEmpty());
    hand_over_an_outage(true);
  }
  EXPECT_THAT(verdicts(), ElementsAre("unstable:a:b:c"));
}

TEST_F(AnAccount, CountsTwoOutagesIfItWasWholeBetweenThemHoweverBriefly) {
  for (int pair = 0; pair < 2; ++pair) {
    EXPECT_THAT(verdicts(), IsEmpty());
    hand_over_an_outage(false);
  }
  EXPECT_THAT(verdicts(), ElementsAre("unstable:a:b:c"));
}

TEST_F(AnAccount, StandsStillWhileALinkIsDown) {
  send(5000, 3);
  chain_.wait(2s);
  fail_a_link(5min);
  EXPECT_EQ(compare(), 3);
}

TEST_F(AnAccount, HoldsNothingAgainstALinkThatIsDownThoughAnIngressKeepsSendingToIt) {
  chain_.advertise(kInner, false);
  for (int tick = 0; tick < 60; ++tick, chain_.wait(limits::kAccountTick)) send(10, 10);
  EXPECT_THAT(verdicts(), IsEmpty());
}

TEST_F(AnAccount, IsUnstableIfPacketsKeepArrivingByALinkThatIsSaidToBeDown) {
  chain_.advertise(kInner, false);
  for (int tick = 0; tick < 22; ++tick, chain_.wait(limits::kAccountTick)) send(10, 5);
  EXPECT_THAT(verdicts(), ElementsAre("unstable:a:b:c"));
}

TEST_F(AnAccount, AsksNothingOfAFarEndForTheTimeBeforeItsRestart) {
  send(100, 0);
  chain_[kFarEnd].auditor.forget();
  EXPECT_EQ(compare(), 0);
  EXPECT_TRUE(is_settled());
}

// No question has gone unanswered yet, so it looks just like the case above.
TEST_F(AnAccount, IsNotClearedByADropperThatMakesTheFarEndForgetAtOnce) {
  send(100, 100);
  chain_[kFarEnd].auditor.forget();
  const int64_t debits = compare();
  known_bug("stepped-far-end", [&] { EXPECT_GT(debits, 0); });
}

}  // namespace
}  // namespace tallymesh::audit
