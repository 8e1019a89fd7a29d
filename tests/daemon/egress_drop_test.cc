#include "daemon/egress_drop.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

class AnEgressDrop : public testing::Test {
 protected:
  static constexpr uint32_t kHeavy = 1;
  static constexpr uint32_t kThin = 2;

  // Reads once a millisecond, and returns how many packets of the thin flow were dropped.
  int read_for(Duration time, Duration wait) {
    int thin_drops = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      drop_.on_read(now_, wait);
      for (int packet = 0; packet < 100; ++packet) drop_.drops(kHeavy);
      thin_drops += drop_.drops(kThin);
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

TEST_F(AnEgressDrop, SparesAThinFlowUnlessThatDoesNotHelp) {
  EXPECT_EQ(read_for(100ms, 30ms), 0);
  EXPECT_GT(drop_.dropped(), 5000);
  EXPECT_GT(read_for(100ms, 30ms), 0);
}

TEST_F(AnEgressDrop, BeginsWithinOneReadIfTheHostIsSlow) {
  drop_.on_read(now_, 0s);
  for (Duration taken = 0ms; taken <= 80ms; taken += 10ms) drop_.on_time(now_ + taken);
  EXPECT_TRUE(drop_.drops(kHeavy));
}

TEST_F(AnEgressDrop, StopsAsSoonAsTheSocketIsReadInTime) {
  read_for(200ms, 30ms);
  const uint64_t dropped = drop_.dropped();
  read_for(200ms, 10ms);
  EXPECT_EQ(drop_.dropped(), dropped);
}

}  // namespace
}  // namespace tallymesh
