#include "dataplane/link/wire_loss.h"

#include <gtest/gtest.h>

#include <random>

namespace tallymesh::link {
namespace {

// Gilbert's two states.
int strikes(double loss, double burst, int per_second, int seconds) {
  std::mt19937_64 random(1);
  const double recovery = std::min(1 / burst, 1 - loss);
  const auto stay = static_cast<uint64_t>((1 - recovery) * 0x1p63);
  const auto begin = static_cast<uint64_t>(recovery * loss / (1 - loss) * 0x1p63);
  WireLoss meter;
  int strikes = 0;
  uint64_t advance = 0;
  bool is_losing = false;
  for (int second = 0; second < seconds; ++second) {
    for (int datagram = 0; datagram < per_second; ++datagram) {
      ++advance;
      is_losing = random() / 2 < (is_losing ? stay : begin);
      if (!is_losing) meter.on_arrival(std::exchange(advance, 0));
    }
    strikes += meter.judge();
  }
  return strikes;
}

TEST(AWire, ThatLosesOnePercentInBurstsOfFiveGetsNoStrike) {
  for (const int per_second : {10, 1000, 100'000}) EXPECT_EQ(strikes(0.01, 5, per_second, 10'000'000 / per_second), 0);
}

TEST(AWire, ThatLosesTwoPercentKeepsGettingStrikes) {
  for (const double burst : {1, 5, 20}) EXPECT_GE(strikes(0.02, burst, 8000, 60), 15) << burst;
}

TEST(AWire, ThatOnlyReordersIsNotSuspected) {
  WireLoss meter;
  meter.on_arrival(1000);
  for (int overtaken = 0; overtaken < 999; ++overtaken) meter.on_arrival(0);
  EXPECT_FALSE(meter.judge() || meter.is_suspect());
}

TEST(AWire, GetsOneStrikeForABlackoutHoweverMuchItLostAndIsThenCleared) {
  WireLoss meter;
  meter.on_arrival(100'000);
  EXPECT_TRUE(meter.judge());
  EXPECT_FALSE(meter.judge());
  EXPECT_TRUE(meter.is_suspect());
  for (int probe = 0; probe < 4000; ++probe) meter.on_arrival(1);
  EXPECT_FALSE(meter.judge() || meter.is_suspect());
}

TEST(AWire, IsNotBlamedForWhatOurOwnSocketDropped) {
  WireLoss meter;
  meter.on_arrival(100'000);
  meter.excuse();
  EXPECT_FALSE(meter.judge() || meter.is_suspect());
}

}  // namespace
}  // namespace tallymesh::link
