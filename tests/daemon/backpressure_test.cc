#include "daemon/loop/backpressure.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

class ABacklog : public testing::Test {
 protected:
  ABacklog() { keep_up(1ms); }

  // Each neighbour's datagrams are read at so many Mbit/s.
  void read(Duration time, const std::vector<size_t>& mbps, bool is_too_long = true) {
    for (const Instant end = now_ + time; now_ < end;) {
      for (uint16_t n = 0; const size_t rate : mbps) pressure_.on_read(RouterId{n++}, rate * 125);
      pressure_.on_backlog(now_ += 1ms, wait_, [&] { return is_too_long; });
    }
  }
  void keep_up(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) pressure_.on_emptied(now_ += 1ms);
  }
  double limit_mbps() const { return static_cast<double>(pressure_.limit_bps()) / 1e6; }

  Backpressure pressure_;
  Instant now_{1h};
  Duration wait_{};
};

TEST_F(ABacklog, ThatStaysShortSetsNoLimit) {
  read(1s, {1000, 1000}, /*is_too_long=*/false);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(ABacklog, ThatIsTooLongLimitsTheHeavyLinksToLessThanIsRead) {
  read(20ms, {1000, 1000, 10, 1});
  EXPECT_NEAR(limit_mbps(), 800, 1);
}

TEST_F(ABacklog, ThatIsDeepGetsADeeperCutButNeverOneToNothing) {
  wait_ = 150ms;
  read(20ms, {1000});
  EXPECT_NEAR(limit_mbps(), 400, 1);
  wait_ = 10s;
  read(1s, {1000});
  EXPECT_NEAR(limit_mbps(), 200, 1);
}

TEST_F(ABacklog, FromANeighbourThatIgnoresTheLimitDoesNotLowerItForTheOthers) {
  read(20ms, {1000, 1000});
  read(5s, {1200, 800});
  EXPECT_NEAR(limit_mbps(), 800, 1);
}

TEST_F(ABacklog, IsNotMisjudgedForAPauseOfTheProcess) {
  read(20ms, {1000});
  now_ += 200ms;
  read(20ms, {1000});
  EXPECT_NEAR(limit_mbps(), 800, 1);
}

TEST_F(ABacklog, ThatALongPauseHasLeftSetsNoLimitHoweverSlowlyItIsRead) {
  const std::vector<size_t> probes(60, 1);
  now_ += wait_ = 10s;
  read(700ms, probes);
  wait_ = 700ms;  // these came meanwhile
  read(100ms, probes);
  EXPECT_TRUE(pressure_.begin_discarding([] { return 8 << 20; }).empty());
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(ABacklog, ThatAFloodKeepsUpAfterALongPauseSetsALimit) {
  now_ += 10s;
  read(Backpressure::kMostWork + 20ms, {1000});
  EXPECT_NEAR(limit_mbps(), 800, 1);
}

TEST_F(ABacklog, ThatComesOnceTheSocketHasBeenEmptiedAfterALongPauseSetsALimitAtOnce) {
  now_ += 10s;
  read(20ms, {1});
  keep_up(1ms);
  read(20ms, {1000});
  EXPECT_NEAR(limit_mbps(), 800, 1);
}

TEST_F(ABacklog, LeavesNoLimitTwoSecondsAfterItsEnd) {
  read(20ms, {1000});
  keep_up(300ms);
  EXPECT_NEAR(limit_mbps(), 1050, 50);
  keep_up(1700ms);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(ABacklog, LeavesItsLimitWhileTurnsStayLong) {
  read(20ms, {1000});
  for (int turn = 0; turn < 100; ++turn) pressure_.on_emptied(now_ += 60ms);
  EXPECT_NEAR(limit_mbps(), 800, 1);
}

TEST_F(ABacklog, ThatIsSoonWorkedOffIsKeptHoweverOld) {
  wait_ = 10s;
  read(20ms, {1000});
  EXPECT_TRUE(pressure_.begin_discarding([] { return 8 << 20; }).empty());
  EXPECT_FALSE(pressure_.discards(RouterId{0}, 1400));
}

TEST_F(ABacklog, ThatHoldsSecondsOfWorkLosesOnlyTheHeavyLinksLargeDatagramsThatHaveCome) {
  wait_ = 200ms;
  read(20ms, {10, 1});
  EXPECT_EQ(pressure_.begin_discarding([] { return 8 << 20; }), std::vector<Backpressure::Source>{RouterId{0}});
  const double before = limit_mbps();
  read(20ms, {5000});
  EXPECT_TRUE(pressure_.discards(RouterId{0}, 1400));
  EXPECT_FALSE(pressure_.discards(RouterId{0}, 60));
  EXPECT_FALSE(pressure_.discards(RouterId{1}, 1400));
  wait_ = 0s;
  read(1ms, {10});
  EXPECT_FALSE(pressure_.discards(RouterId{0}, 1400));
  EXPECT_EQ(pressure_.discarded_datagrams(), 1);
  EXPECT_EQ(limit_mbps(), before);
}

class ABacklogThatWasDiscarded : public ABacklog {
 protected:
  // It held 3.4 s of work.
  void SetUp() override {
    read(20ms, {10});
    ASSERT_FALSE(pressure_.begin_discarding([] { return 4 << 20; }).empty());
  }
  void use_the_limit(Duration time) {
    for (const Instant end = now_ + time; now_ < end; keep_up(1ms))
      pressure_.on_read(RouterId{0}, pressure_.limit_bps() / 8000);
  }
};

TEST_F(ABacklogThatWasDiscarded, KeepsItsDeepCutUntilTheGapsAreClosed) {
  use_the_limit(limits::kRepairTime);
  EXPECT_NEAR(limit_mbps(), 2, 0.1);
}

TEST_F(ABacklogThatWasDiscarded, LeavesALimitNearTheRateForTenTimesItsWork) {
  keep_up(30s);
  EXPECT_NEAR(limit_mbps(), 8.2, 0.5);
  keep_up(6s);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(ABacklogThatWasDiscarded, LeavesItForAsLongAfterEachFurtherCut) {
  keep_up(30s);
  read(20ms, {10});
  keep_up(30s);
  EXPECT_NEAR(limit_mbps(), 8.2, 0.5);
}

TEST_F(ABacklogThatWasDiscarded, HasItsLimitRaisedSlowlyIfThatIsUsedWithEase) {
  use_the_limit(3s);
  EXPECT_NEAR(limit_mbps(), 10, 1);
  use_the_limit(10s);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(ABacklog, ThatIsDiscardedIsNotMisjudgedForASampleInWhichNothingWasSent) {
  read(1ms, {0});
  read(5ms, {100});
  pressure_.on_read(RouterId{0}, 62'500);
  pressure_.on_backlog(now_ += 95ms, 0s, [] { return true; });
  ASSERT_FALSE(pressure_.begin_discarding([] { return 8 << 20; }).empty());
  EXPECT_NEAR(limit_mbps(), 2, 0.1);
}

}  // namespace
}  // namespace tallymesh
