// What an ingress keeps of its latest packets, and how it packs their repeats.
#include "forward/repeats.h"

#include <gtest/gtest.h>

namespace tallymesh::forward {
namespace {

class TheRecentPackets : public testing::Test {
 protected:
  void send_for(Duration time, int each_ms) {
    const Buffer packet(1000, 0x45);
    for (const Instant end = clock_.now() + time; clock_.now() < end; clock_.advance(clock_.now() + 1ms)) {
      for (int i = 0; i < each_ms; ++i) recent_.keep(kEgress, {.sequence = sequence_++}, packet);
    }
  }

  static constexpr RouterId kEgress{7};
  Clock clock_{Instant{100s}, MeshTime{}};
  RecentPackets recent_{clock_, 1 << 20};
  uint32_t sequence_ = 0;
};

TEST_F(TheRecentPackets, ReachBackAQuarterOfASecondAndAreRepeatedOnlyForTheirOwnEgress) {
  send_for(2s, 1);
  EXPECT_TRUE(recent_.has_all_since(clock_.now() - 250ms));
  EXPECT_FALSE(recent_.has_all_since(clock_.now() - 500ms));
  const auto any = [](const RecentPackets::Sent&) { return true; };
  const auto repeats = recent_.repeat(kEgress, clock_.now() - 100ms, 2100, any);
  ASSERT_EQ(repeats.size(), 50);
  EXPECT_EQ(repeats.front().first.sequence, 1900);
  EXPECT_TRUE(recent_.repeat(RouterId{3}, clock_.now() - 100ms, 2100, any).empty());
}

TEST_F(TheRecentPackets, AreNotRepeatedAfterALongPause) {
  send_for(1s, 1);
  const Instant paused = clock_.now();
  clock_.advance(paused + 45s);
  EXPECT_FALSE(recent_.has_all_since(paused - 20ms));
}

TEST_F(TheRecentPackets, AreNotCalledWholeWhileTheyComeTooFastForTheMemory) {
  send_for(500ms, 100);
  EXPECT_FALSE(recent_.has_all_since(clock_.now() - 20ms));
  send_for(2s, 1);
  EXPECT_TRUE(recent_.has_all_since(clock_.now() - 250ms));
}

}  // namespace
}  // namespace tallymesh::forward
