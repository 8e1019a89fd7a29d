#include "dataplane/link/liveness.h"

#include <gmock/gmock.h>

namespace tallymesh::link {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr Duration kDeadTime = 250ms;
constexpr Duration kRoundTrip = 10ms;

auto is_about(Duration time) { return AllOf(Ge(time), Le(time + 5ms)); }

class ANeighbour : public testing::Test {
 protected:
  ANeighbour() { liveness_.on_heard(now_, kRoundTrip); }

  // Polls each millisecond. Returns how long it took to be given up, or `most`.
  Duration stay_silent(Duration most = 10s) {
    for (Duration waited{}; waited < most; waited += 1ms, now_ += 1ms) {
      if (liveness_.has_expired(now_, kRoundTrip)) return waited;
      probes_ += liveness_.probes_due(now_, kRoundTrip);
    }
    return most;
  }
  bool answers_after(Duration wait) {
    liveness_.expect_answer(now_);
    const bool was_in_time = stay_silent(wait) == wait;
    liveness_.on_heard(now_, kRoundTrip);
    return was_in_time;
  }

  Instant now_{1h};
  Slowness slowness_;
  Liveness liveness_{now_, kDeadTime, slowness_};
  int probes_ = 0;
};

TEST_F(ANeighbour, ThatLeavesTrafficUnansweredIsProbedAndGivenUpAfterTheDeadTime) {
  liveness_.expect_answer(now_);
  EXPECT_THAT(stay_silent(), is_about(kDeadTime + kRoundTrip));
  EXPECT_GT(probes_, 30);
}

TEST_F(ANeighbour, OnAnIdleLinkHasLonger) { EXPECT_THAT(stay_silent(), is_about(limits::kIdleDeadTime)); }

TEST_F(ANeighbour, WithAnyLongerDeadTimeSendsFewerHellosButNeedNotBeProbed) {
  const Duration period = Liveness(now_, 1h, slowness_).hello_period();
  EXPECT_GT(period, liveness_.hello_period());
  stay_silent(period + 50ms);
  EXPECT_EQ(probes_, 0);
}

TEST_F(ANeighbour, ThatAnswersInTimeIsNotProbed) {
  for (int turn = 0; turn < 100; ++turn) ASSERT_TRUE(answers_after(kRoundTrip + limits::kAckDelay));
  EXPECT_EQ(probes_, 0);
  EXPECT_EQ(liveness_.dead_time(now_), kDeadTime);
}

TEST_F(ANeighbour, IsNotBlamedForOurOwnPause) {
  liveness_.expect_answer(now_);
  stay_silent(200ms);
  now_ += 8s;
  liveness_.on_pause(8s);
  EXPECT_THAT(stay_silent(), is_about(kDeadTime + kRoundTrip - 200ms));
}

TEST_F(ANeighbour, IsAskedBeforeItIsGivenUpHoweverLateWePoll) {
  liveness_.expect_answer(now_);
  now_ += kDeadTime + 50ms;
  EXPECT_THAT(stay_silent(), is_about(kDeadTime / 2 + kRoundTrip));
}

TEST_F(ANeighbour, ThatSlowsDownGetsLongerButNoMoreThanFourDeadTimes) {
  for (Duration wait = 200ms; wait <= 4 * kDeadTime; wait += 100ms) ASSERT_TRUE(answers_after(wait)) << wait.count();
  liveness_.expect_answer(now_);
  EXPECT_THAT(stay_silent(), is_about(4 * kDeadTime + kRoundTrip));
}

TEST_F(ANeighbour, ThatIsKnownToBeBusyGetsFourDeadTimesAtOnce) {
  liveness_.set_patience(10s);
  liveness_.expect_answer(now_);
  EXPECT_THAT(stay_silent(), is_about(4 * kDeadTime + kRoundTrip));
}

TEST_F(ANeighbour, ThatWasSlowAMinuteAgoGetsNoLongerNow) {
  ASSERT_TRUE(answers_after(kDeadTime));
  EXPECT_GT(liveness_.dead_time(now_), 2 * kDeadTime);
  EXPECT_THAT(liveness_.dead_time(now_ + 1min), is_about(kDeadTime));
}

}  // namespace
}  // namespace tallymesh::link
