#include "dataplane/link/wire_figures.h"

#include <gtest/gtest.h>

#include <random>

#include "dataplane/link/wire_loss.h"

namespace tallymesh::link {
namespace {

TEST(AWiresDelay, IsHalfTheRoundTripWhateverTheClocksDifferBy) {
  WireDelay wire;
  for (int second = 0; second < 30; ++second) wire.on_time(40ms + 300ms, 40ms - 300ms);
  EXPECT_EQ(wire.delay(), 40ms);
  EXPECT_EQ(wire.jitter(), 0ms);
}

TEST(AWiresJitter, IsOfWhatArrivesAndNotOfTheOtherDirection) {
  WireDelay swinging;
  WireDelay steady;
  for (int second = 0; second < 200; ++second) {
    swinging.on_time(10ms + second % 2 * 6ms, 10ms);
    steady.on_time(10ms, 10ms + second % 2 * 6ms);
  }
  EXPECT_NEAR(seconds(swinging.jitter()), 0.006, 0.0001);
  EXPECT_EQ(steady.jitter(), 0ms);
}

TEST(AWiresLoss, LeavesOutWhatWasOvertakenAndWhatOurOwnSocketDropped) {
  LossCount count;
  EXPECT_FALSE(count.ratio());
  count.on_arrival(3);
  count.on_arrival(0);
  count.settle();
  EXPECT_EQ(count.lost(), 1);
  count.on_arrival(0);
  count.settle();
  count.on_arrival(2);
  count.settle();
  EXPECT_EQ(count.lost(), 1);
  count.on_arrival(500);
  count.excuse();
  count.settle();
  EXPECT_EQ(count.lost(), 1);
  EXPECT_EQ(count.arrived(), 5);
  EXPECT_NEAR(count.ratio().value_or(0), 1.0 / 6, 0.01);
}

// Nothing but hellos crosses it.
WireLoss idle_wire(uint64_t seed, double loss, Duration hello_period, Duration time, bool* was_suspect = nullptr) {
  std::mt19937_64 random(seed);
  WireLoss wire;
  uint64_t advance = 0;
  for (Duration now{}; now < time; now += 50ms) {
    const bool is_hello_due = now % hello_period == 0s;
    advance += is_hello_due;
    if (is_hello_due && static_cast<double>(random()) >= loss * 0x1p64) wire.on_arrival(std::exchange(advance, 0));
    if (now % 1s == 0s) wire.judge();
    if (was_suspect) *was_suspect |= wire.is_suspect();
  }
  return wire;
}

TEST(AnIdleWire, ThatLosesATenthIsSuspectedInTimeToBeJudgedWithinFiveMinutes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    bool was_suspect = false;
    idle_wire(seed, 0.1, limits::kHelloPeriod, 270s, &was_suspect);
    EXPECT_TRUE(was_suspect) << seed;
  }
}

// TallymeshLinkLosing goes by 5% of three minutes.
TEST(AnIdleWire, ThatLosesATenthPassesTheAlertsThresholdEvenWithTheRarestHellos) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const auto share_lost = [&](double loss) {
      const LossCount count = idle_wire(seed, loss, limits::kLongestHelloPeriod, 3min).count();
      return static_cast<double>(count.lost()) / static_cast<double>(count.lost() + count.arrived());
    };
    EXPECT_GT(share_lost(0.1), 0.05) << seed;
    EXPECT_LT(share_lost(0.01), 0.05) << seed;
  }
}

}  // namespace
}  // namespace tallymesh::link
