#include "boundary/overload.h"

#include <gtest/gtest.h>

#include "wire/certificate.h"

namespace tallymesh::link {
namespace {

class AnOverloadState : public testing::Test {
 protected:
  void poll_after(Duration lag) {
    clock_.advance(clock_.now() + lag);
    overload_.on_poll(offered_ += offered_per_poll_, shares_core_);
  }

  Clock clock_{Instant(1h), MeshTime()};
  Overload overload_{clock_};
  uint64_t offered_per_poll_ = 1;
  uint64_t offered_ = 0;
  bool shares_core_ = false;
};

TEST_F(AnOverloadState, GainsASymptomWithEachLongerGapBetweenPollsAndLosesThemAllAgain) {
  const std::pair<Duration, Symptoms> stages[] = {
      {20ms, kFit}, {40ms, kLagging}, {60ms, kLagging | kShedding}, {150ms, kBehind | kShedding}, {20ms, kFit}};
  const Instant began = clock_.now();
  for (const auto& [gap, symptoms] : stages) {
    for (Duration passed = 0s; passed < 5s; passed += gap) poll_after(gap);
    EXPECT_EQ(overload_.state(), symptoms) << gap / 1ms;
  }
  EXPECT_EQ(overload_.since(began), kBehind | kShedding);
  EXPECT_EQ(overload_.since(clock_.now() - 1s), kFit);
}

TEST_F(AnOverloadState, ShowsAPauseBeforeThePollThatEndsIt) {
  clock_.advance(clock_.now() + 1s);
  EXPECT_EQ(overload_.state(), kPaused);
}

TEST_F(AnOverloadState, RemembersWhenItStoodStillForWantOfCpu) {
  poll_after(2s);
  EXPECT_FALSE(overload_.stood_still({}, clock_.now()));
  for (int poll = 0; poll < 20; ++poll) poll_after(40ms);
  const Instant began = clock_.now();
  for (const Duration gap : {500ms, 500ms, 2000ms, 500ms, 500ms}) poll_after(gap);
  EXPECT_FALSE(overload_.stood_still(began, began + 900ms));
  EXPECT_TRUE(overload_.stood_still(began + 1500ms, began + 1600ms));
  EXPECT_FALSE(overload_.stood_still(began + 3100ms, clock_.now()));
}

TEST_F(AnOverloadState, HeedsStallsOnlyWhileMoreThanFNeighboursSeeAShortage) {
  constexpr size_t kF = 2;
  for (int neighbor = 0; neighbor <= int{kF}; ++neighbor) overload_.on_stall(wire::router_id(neighbor), 2s, kF);
  for (int witness = 0; witness <= int{kF}; ++witness) {
    EXPECT_EQ(overload_.longest_stall(), 0s);
    EXPECT_FALSE(overload_.is_amid_stalls());
    overload_.on_witness(wire::router_id(witness), kF);
  }
  EXPECT_EQ(overload_.longest_stall(), 2s);
  EXPECT_TRUE(overload_.is_amid_stalls());
  for (int poll = 0; poll < 300; ++poll) poll_after(20ms);
  EXPECT_FALSE(overload_.is_amid_stalls());
  for (int poll = 0; poll < 300; ++poll) poll_after(20ms);
  EXPECT_EQ(overload_.longest_stall(), 0s);
}

TEST_F(AnOverloadState, LetsTheStallsOfFNeighboursBearOnlyOnTheLinksToThem) {
  constexpr size_t kF = 2;
  const auto let_liars_stall = [&] {
    for (int witness = 0; witness <= int{kF}; ++witness) overload_.on_witness(wire::router_id(witness), kF);
    for (int liar = 0; liar < int{kF}; ++liar) overload_.on_stall(wire::router_id(liar), 3s, kF);
  };
  const RouterId correct = wire::router_id(kF);
  let_liars_stall();
  EXPECT_FALSE(overload_.is_amid_stalls());
  EXPECT_EQ(overload_.longest_stall(), 0s);
  EXPECT_EQ(overload_.longest_stall(correct), 0s);
  EXPECT_EQ(overload_.longest_stall(wire::router_id(0)), 3s);

  // They can neither lengthen a true stall, nor keep it fresh.
  overload_.on_stall(correct, 400ms, kF);
  EXPECT_TRUE(overload_.is_amid_stalls());
  EXPECT_EQ(overload_.longest_stall(), 400ms);
  for (int poll = 0; poll < 300; ++poll) poll_after(20ms), let_liars_stall();
  EXPECT_FALSE(overload_.is_amid_stalls());
  EXPECT_LT(overload_.longest_stall(), 300ms);

  poll_after(1s);
  EXPECT_TRUE(overload_.is_amid_stalls());
  EXPECT_EQ(overload_.longest_stall(correct), 1s);
}

TEST_F(AnOverloadState, ShedsNothingForTwoPauses) {
  poll_after(10s);
  poll_after(10s);
  EXPECT_EQ(overload_.admitted_fraction(), 1);
  EXPECT_FALSE(overload_.has(kLagging));
}

TEST_F(AnOverloadState, ShedsNothingForALagThatNoCustomerCaused) {
  offered_per_poll_ = 0;
  for (int poll = 0; poll < 100; ++poll) poll_after(100ms);
  EXPECT_EQ(overload_.admitted_fraction(), 1);
  EXPECT_TRUE(overload_.has(kLagging));
}

TEST_F(AnOverloadState, StopsLaggingSoonAfterItKeepsUp) {
  for (int poll = 0; poll < 100; ++poll) poll_after(100ms);
  for (int poll = 0; poll < 160; ++poll) poll_after(20ms);
  EXPECT_FALSE(overload_.has(kLagging));
  EXPECT_EQ(overload_.admitted_fraction(), 1);
}

TEST_F(AnOverloadState, WithACoreOfItsOwnTakesAllBackThoughItsHostStealsAThirdOfItsTime) {
  for (int poll = 0; poll < 10; ++poll) poll_after(150ms);
  ASSERT_LT(overload_.admitted_fraction(), 0.1);
  for (int poll = 0; poll < 200; ++poll) poll_after(poll % 7 == 0 ? 60ms : 20ms);
  EXPECT_EQ(overload_.admitted_fraction(), 1);
}

TEST_F(AnOverloadState, OnASharedCoreTakesAllBackThoughItsHostStealsAThirdOfItsTime) {
  shares_core_ = true;
  for (int poll = 0; poll < 10; ++poll) poll_after(150ms);
  ASSERT_LT(overload_.admitted_fraction(), 0.1);
  for (int poll = 0; poll < 400; ++poll) poll_after(poll % 7 == 0 ? 60ms : 20ms);
  EXPECT_EQ(overload_.admitted_fraction(), 1);
}

TEST_F(AnOverloadState, OnASharedCoreAmidAShortageShedsOnUntilUnderAQuarterOfItsTimePassesInLongWaits) {
  shares_core_ = true;
  const auto wait_long_every = [&](int short_polls) {
    for (int poll = 0; poll < 2000; ++poll) {
      overload_.on_witness(wire::router_id(poll % 2), 1);
      poll_after(poll % (short_polls + 1) == 0 ? 60ms : 20ms);
    }
    return overload_.admitted_fraction();
  };
  EXPECT_EQ(wait_long_every(6), 1);  // a third of the time does not begin it
  EXPECT_LT(wait_long_every(1), 0.1);
  EXPECT_LT(wait_long_every(6), 0.1);
  EXPECT_EQ(wait_long_every(12), 1);
}

TEST_F(AnOverloadState, StillLagsWhileItWaitsLongForItsNextPoll) {
  for (int poll = 0; poll < 100; ++poll) poll_after(100ms);
  clock_.advance(clock_.now() + 2 * limits::kLagMemory);
  EXPECT_TRUE(overload_.has(kLagging));
}

TEST_F(AnOverloadState, BelievesAShortageFromMoreThanFNeighboursAndDoesNotPassThatOn) {
  constexpr size_t kF = 2;
  for (int word = 0; word < 10; ++word) overload_.on_witness(wire::router_id(word % kF), kF);
  EXPECT_FALSE(overload_.has(kShortage));
  overload_.on_witness(wire::router_id(kF), kF);
  EXPECT_TRUE(overload_.has(kShortage));
  EXPECT_FALSE(overload_.is_witness());
  for (int poll = 0; poll < 550; ++poll) poll_after(20ms);
  EXPECT_FALSE(overload_.has(kShortage));
}

TEST_F(AnOverloadState, SeesNoStormInWhatOneAuthorMayKeepUp) {
  for (int item = 0; item < 300; ++item) {
    poll_after(333ms);
    overload_.on_news(640);
    ASSERT_FALSE(overload_.has(kStorm));
  }
}

TEST_F(AnOverloadState, SeesAStormInOneAuthorsSlotsOnlyIfTheMeshIsLargeAndNotForLong) {
  for (size_t slot = 0; slot < limits::kSlots; ++slot) overload_.on_news(40);
  EXPECT_FALSE(overload_.has(kStorm));
  for (size_t slot = 0; slot < limits::kSlots; ++slot) overload_.on_news(640);
  EXPECT_TRUE(overload_.has(kStorm));
  poll_after(limits::kLagMemory + 1ms);
  EXPECT_FALSE(overload_.has(kStorm));
}

TEST_F(AnOverloadState, SeesNoStormInTheSameNewsHoweverLargeTheMesh) {
  for (int item = 0; item < 300; ++item) {
    poll_after(100ms);
    overload_.on_news(10'000);
    ASSERT_FALSE(overload_.has(kStorm));
  }
}

TEST_F(AnOverloadState, IsOnlyAsPatientAsItsTurnsAndItsNeighborsHaveLatelyBeenSlow) {
  poll_after(5ms);
  EXPECT_EQ(overload_.patience(), 20ms);
  poll_after(40ms);
  EXPECT_EQ(overload_.patience(), 160ms);
  overload_.on_late_answer(50ms);
  poll_after(5ms);
  EXPECT_GT(overload_.patience(), 750ms);
  for (int poll = 0; poll < 12'000; ++poll) poll_after(5ms);
  EXPECT_EQ(overload_.patience(), 20ms);
}

// Three authors can make a storm in a large mesh every few seconds, for ever.
TEST_F(AnOverloadState, IsAmidStallsThroughAStormThatFollowsALagButNotForEver) {
  const auto storm_for = [&](Duration time) {
    for (const Instant end = clock_.now() + time; clock_.now() < end;) {
      for (int item = 0; item < 17; ++item) overload_.on_news(640);
      for (int poll = 0; poll < 200; ++poll) poll_after(20ms);
    }
    return overload_.had(kShortage, clock_.now() - 4s);
  };
  EXPECT_FALSE(storm_for(20s));
  for (int poll = 0; poll < 10; ++poll) poll_after(100ms);
  EXPECT_TRUE(storm_for(100s));
  EXPECT_FALSE(storm_for(32s));
}

// Each turn lasts as long as the work that came in during the one before.
TEST_F(AnOverloadState, SettlesAtWhatTheProcessorCanCarry) {
  constexpr double kOverload = 2;
  Duration lag = 20ms;
  double carried = 0;
  while (clock_.now() < Instant(1h + 60s)) {
    poll_after(lag);
    const double work = kOverload * overload_.admitted_fraction() * std::min(seconds(lag), 0.1);
    carried += work;
    lag = std::max<Duration>(20ms, Duration(static_cast<int64_t>(1e6 * work)));
    ASSERT_LT(lag, limits::kStall);
  }
  EXPECT_GT(carried, 0.85 * 60);
}

}  // namespace
}  // namespace tallymesh::link
