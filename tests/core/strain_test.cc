#include "link/strain.h"

#include <gtest/gtest.h>

#include "wire/certificate.h"

namespace tallymesh::link {
namespace {

class AStrain : public testing::Test {
 protected:
  void poll_after(Duration lag) {
    clock_.advance(clock_.now() + lag);
    strain_.on_poll(offered_ += offered_per_poll_);
  }

  Clock clock_{Instant(1h), MeshTime()};
  Strain strain_{clock_};
  uint64_t offered_per_poll_ = 1;
  uint64_t offered_ = 0;
};

TEST_F(AStrain, ShedsNothingForTwoPauses) {
  poll_after(10s);
  poll_after(10s);
  EXPECT_EQ(strain_.share(), 1);
  EXPECT_FALSE(strain_.is_lagging());
}

TEST_F(AStrain, ShedsNothingForALagThatNoCustomerCaused) {
  offered_per_poll_ = 0;
  for (int poll = 0; poll < 100; ++poll) poll_after(100ms);
  EXPECT_EQ(strain_.share(), 1);
  EXPECT_TRUE(strain_.is_lagging());
}

TEST_F(AStrain, StopsLaggingSoonAfterItKeepsUp) {
  for (int poll = 0; poll < 100; ++poll) poll_after(100ms);
  for (int poll = 0; poll < 160; ++poll) poll_after(20ms);
  EXPECT_FALSE(strain_.is_lagging());
  EXPECT_EQ(strain_.share(), 1);
}

TEST_F(AStrain, StillLagsWhileItWaitsLongForItsNextPoll) {
  for (int poll = 0; poll < 100; ++poll) poll_after(100ms);
  clock_.advance(clock_.now() + 2 * limits::kLagMemory);
  EXPECT_TRUE(strain_.is_lagging());
}

TEST_F(AStrain, BelievesAShortageFromMoreThanFNeighboursAndDoesNotPassThatOn) {
  constexpr size_t kF = 2;
  for (int word = 0; word < 10; ++word) strain_.on_witness(wire::router_id(word % kF), kF);
  EXPECT_FALSE(strain_.is_amid_stalls());
  strain_.on_witness(wire::router_id(kF), kF);
  EXPECT_TRUE(strain_.is_amid_stalls());
  EXPECT_FALSE(strain_.sees_stalls());
  for (int poll = 0; poll < 550; ++poll) poll_after(20ms);
  EXPECT_FALSE(strain_.is_amid_stalls());
}

TEST_F(AStrain, SeesNoStormInWhatOneAuthorMayKeepUp) {
  for (int item = 0; item < 300; ++item) {
    poll_after(333ms);
    strain_.on_news(640);
    ASSERT_FALSE(strain_.is_in_storm());
  }
}

TEST_F(AStrain, SeesAStormInOneAuthorsSlotsOnlyIfTheMeshIsLargeAndNotForLong) {
  for (size_t slot = 0; slot < limits::kSlots; ++slot) strain_.on_news(40);
  EXPECT_FALSE(strain_.is_in_storm());
  for (size_t slot = 0; slot < limits::kSlots; ++slot) strain_.on_news(640);
  EXPECT_TRUE(strain_.is_in_storm());
  poll_after(limits::kLagMemory + 1ms);
  EXPECT_FALSE(strain_.is_in_storm());
}

TEST_F(AStrain, SeesNoStormInTheSameNewsHoweverLargeTheMesh) {
  for (int item = 0; item < 300; ++item) {
    poll_after(100ms);
    strain_.on_news(10'000);
    ASSERT_FALSE(strain_.is_in_storm());
  }
}

TEST_F(AStrain, IsOnlyAsPatientAsItsTurnsAndItsNeighborsHaveLatelyBeenSlow) {
  poll_after(5ms);
  EXPECT_EQ(strain_.patience(), 20ms);
  poll_after(40ms);
  EXPECT_EQ(strain_.patience(), 160ms);
  strain_.on_late_answer(50ms);
  poll_after(5ms);
  EXPECT_GT(strain_.patience(), 750ms);
  for (int poll = 0; poll < 12'000; ++poll) poll_after(5ms);
  EXPECT_EQ(strain_.patience(), 20ms);
}

// Three authors can make a storm in a large mesh every few seconds, for ever.
TEST_F(AStrain, IsAmidStallsThroughAStormThatFollowsALagButNotForEver) {
  const auto storm_for = [&](Duration time) {
    for (const Instant end = clock_.now() + time; clock_.now() < end;) {
      for (int item = 0; item < 17; ++item) strain_.on_news(640);
      for (int poll = 0; poll < 200; ++poll) poll_after(20ms);
    }
    return strain_.was_amid_stalls_since(clock_.now() - 4s);
  };
  EXPECT_FALSE(storm_for(20s));
  for (int poll = 0; poll < 10; ++poll) poll_after(100ms);
  EXPECT_TRUE(storm_for(100s));
  EXPECT_FALSE(storm_for(32s));
}

// Each turn lasts as long as the work that came in during the one before.
TEST_F(AStrain, SettlesAtWhatTheProcessorCanCarry) {
  constexpr double kOverload = 2;
  Duration lag = 20ms;
  double carried = 0;
  while (clock_.now() < Instant(1h + 60s)) {
    poll_after(lag);
    const double work = kOverload * strain_.share() * std::min(seconds(lag), 0.1);
    carried += work;
    lag = std::max<Duration>(20ms, Duration(static_cast<int64_t>(1e6 * work)));
    ASSERT_LT(lag, limits::kStall);
  }
  EXPECT_GT(carried, 0.85 * 60);
}

}  // namespace
}  // namespace tallymesh::link
