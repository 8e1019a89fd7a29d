// What an ingress keeps of its latest packets, and how it packs their repeats.
#include "dataplane/forward/resends.h"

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
  EXPECT_TRUE(clock_.now() - 250ms > recent_.has_all_after());
  EXPECT_FALSE(clock_.now() - 500ms > recent_.has_all_after());
  const std::vector<RecentPackets::Kept*> kept = recent_.all_for(kEgress);
  const auto resends = RecentPackets::pack(std::span(kept).last(100), 2100);
  ASSERT_EQ(resends.size(), 50);
  EXPECT_EQ(resends.front().first.sequence, 1900);
  EXPECT_TRUE(recent_.all_for(RouterId{3}).empty());
}

TEST_F(TheRecentPackets, AreNotRepeatedAfterALongPause) {
  send_for(1s, 1);
  const Instant paused = clock_.now();
  clock_.advance(paused + 45s);
  EXPECT_FALSE(paused - 20ms > recent_.has_all_after());
  EXPECT_TRUE(recent_.all_for(kEgress).empty());
}

TEST_F(TheRecentPackets, AreNotCalledWholeWhileTheyComeTooFastForTheMemory) {
  send_for(500ms, 100);
  EXPECT_FALSE(clock_.now() - 20ms > recent_.has_all_after());
  send_for(2s, 1);
  EXPECT_TRUE(clock_.now() - 250ms > recent_.has_all_after());
}

class AnEgressThatGetsResends : public testing::Test {
 protected:
  size_t take(RouterId ingress, uint32_t sequence) {
    const Buffer packet(40, 0x45);
    const RecentPackets::Kept kept{.sent = {.sequence = sequence}, .when = {}, .packet = packet};
    return resent_.take(ingress, RecentPackets::pack(std::array{&kept}, 1400).at(0).payload).size();
  }

  Clock clock_{Instant{100s}, MeshTime{}};
  BootId boot_{};
  Counters counters_;
  Resent resent_{boot_, clock_, counters_, [](RouterId, wire::RunId) { return 0U; }};
};

TEST_F(AnEgressThatGetsResends, DeliversEachOnceHoweverManyHolesTheyLeave) {
  for (const size_t delivered : {1, 0}) {
    for (uint32_t sequence = 0; sequence < 10'000; sequence += 2) ASSERT_EQ(take(RouterId{1}, sequence), delivered);
  }
  EXPECT_TRUE(resent_.has(RouterId{1}, {}, 9998));
  EXPECT_FALSE(resent_.has(RouterId{1}, {}, 9997));
  EXPECT_FALSE(resent_.has(RouterId{2}, {}, 9998));
}

TEST_F(AnEgressThatGetsResends, CountsThoseForWhichOneIngressHasNoRoomLeftAndTakesTheOthers) {
  size_t delivered = 0;
  for (uint32_t at = 0; at < 20'000; ++at) delivered += take(RouterId{1}, 64 * at);
  EXPECT_LT(delivered, 20'000);
  EXPECT_EQ(counters_.drops[static_cast<size_t>(Drop::kMaybeReplayed)], 20'000 - delivered);
  EXPECT_EQ(take(RouterId{2}, 0), 1);
  clock_.advance(clock_.now() + 10min);
  resent_.poll();
  EXPECT_EQ(take(RouterId{1}, 64 * 20'000), 1);
}

}  // namespace
}  // namespace tallymesh::forward
