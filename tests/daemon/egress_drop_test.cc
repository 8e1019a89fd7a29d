#include "daemon/net/egress_drop.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

class AnEgressDrop : public testing::Test {
 protected:
  static constexpr uint32_t kHeavy = 1;
  static constexpr uint32_t kThin = 2;

  // The host takes a millisecond over each packet.
  bool drops(uint32_t flow) {
    if (drop_.drops(flow)) return true;
    if (drop_.is_dropping()) drop_.on_written(1ms);
    return false;
  }

  // Reads once a millisecond, and returns how many packets of the thin flow were dropped.
  int read_for(Duration time, Duration wait) {
    int thin_drops = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      drop_.on_read(now_, wait);
      for (int packet = 0; packet < 100; ++packet) drops(kHeavy);
      thin_drops += drops(kThin);
    }
    return thin_drops;
  }

  Instant now_{1h};
  EgressDrop drop_;
};

TEST_F(AnEgressDrop, DropsNothingOfAShortQueueThatStands) {
  read_for(2s, 15ms);
  EXPECT_EQ(drop_.dropped(), 0);
}

TEST_F(AnEgressDrop, DropsNothingOfWhatCameDuringAPause) {
  for (int pause = 0; pause < 3; ++pause) {
    read_for(30ms, 400ms);
    read_for(1ms, 0ms);
  }
  EXPECT_EQ(drop_.dropped(), 0);
}

TEST_F(AnEgressDrop, DropsNothingWhileItCatchesUpAfterALongPause) {
  for (Duration wait = 200ms; wait > 0ms; wait -= 1ms) read_for(4ms, wait);
  EXPECT_EQ(drop_.dropped(), 0);
}

TEST_F(AnEgressDrop, DropsIfItHardlyGains) {
  for (Duration wait = 200ms; wait > 195ms; wait -= 1ms) read_for(20ms, wait);
  EXPECT_GT(drop_.dropped(), 5000);
}

TEST_F(AnEgressDrop, GoesOnDroppingWhileThatIsWhyItGains) {
  read_for(50ms, 200ms);
  for (Duration wait = 200ms; wait > 20ms; wait -= 10ms) read_for(1ms, wait);
  EXPECT_TRUE(drop_.drops(kHeavy));
}

TEST_F(AnEgressDrop, DropsNothingIfTheHostIsNotWhatKeepsItLate) {
  for (const Instant end = now_ + 5s; now_ < end; now_ += 20ms) {
    drop_.on_read(now_, 100ms);
    if (!drop_.drops(kThin)) drop_.on_written(now_ < Instant(1h + 1s) ? 12ms : 50us);  // at first, preempted
  }
  EXPECT_TRUE(drop_.is_dropping());
  EXPECT_EQ(drop_.dropped(), 0);
}

TEST_F(AnEgressDrop, SparesAThinFlowUnlessThatDoesNotHelp) {
  EXPECT_EQ(read_for(100ms, 30ms), 0);
  EXPECT_GT(drop_.dropped(), 5000);
  EXPECT_GT(read_for(100ms, 30ms), 0);
}

TEST_F(AnEgressDrop, SparesAThinFlowThroughAPauseAmidAFlood) {
  read_for(50ms, 30ms);
  now_ += 150ms;
  EXPECT_EQ(read_for(20ms, 180ms), 0);
  EXPECT_TRUE(drop_.is_dropping());
  EXPECT_GT(read_for(60ms, 180ms), 0);
}

TEST_F(AnEgressDrop, BeginsWithinOneReadIfTheHostIsSlow) {
  drop_.on_read(now_, 0s);
  for (Duration taken = 0ms; taken <= 80ms; taken += 10ms) drop_.on_time(now_ + taken);
  for (int packet = 0; packet < 10; ++packet) drops(kHeavy);
  EXPECT_GE(drop_.dropped(), 7);  // all but a burst of 2 ms
}

TEST_F(AnEgressDrop, GivesTheHostATenthOfTheTimeThatItRunsAndNotOfTheClocks) {
  static Duration ran;
  drop_ = EgressDrop([] { return ran; });
  read_for(200ms, 30ms);
  const uint64_t before = drop_.dropped();
  for (ran = 10s; ran < 10s + 100ms; ran += 1ms) read_for(10ms, 30ms);
  EXPECT_NEAR(101'000 - (drop_.dropped() - before), 12, 1);  // with a burst of 2 ms
}

TEST_F(AnEgressDrop, StopsAsSoonAsTheSocketIsReadInTime) {
  read_for(200ms, 30ms);
  const uint64_t dropped = drop_.dropped();
  read_for(200ms, 10ms);
  EXPECT_EQ(drop_.dropped(), dropped);
}

}  // namespace
}  // namespace tallymesh
