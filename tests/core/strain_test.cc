#include "link/strain.h"

#include <gtest/gtest.h>

namespace tallymesh::link {
namespace {

constexpr size_t kF = 2;

class AStrain : public testing::Test {
 protected:
  void poll_after(Duration lag, Strain::Heard heard = {}) {
    clock_.advance(clock_.now() + lag);
    strain_.on_poll(heard, kF, offered_ += offered_per_poll_);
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
  EXPECT_EQ(strain_.load(), wire::Load::kEasy);
}

TEST_F(AStrain, ShedsNothingForALagThatNoCustomerCaused) {
  offered_per_poll_ = 0;
  for (int poll = 0; poll < 100; ++poll) poll_after(100ms);
  EXPECT_EQ(strain_.share(), 1);
  EXPECT_EQ(strain_.load(), wire::Load::kLagging);
}

TEST_F(AStrain, BelievesItsOnlyNeighbourAboutAnOverloadOnlyIfItLagsItself) {
  for (int poll = 0; poll < 10; ++poll) poll_after(5ms, {.lagging = 1, .strained = 1});
  for (int poll = 0; poll < 10; ++poll) poll_after(500ms, {.strained = 1, .easy = 1});
  EXPECT_FALSE(strain_.is_overloaded());
  poll_after(500ms, {.strained = 1});
  EXPECT_TRUE(strain_.is_overloaded());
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

TEST_F(AStrain, BelievesInAnOverloadOnlyOnTheWordOfMoreThanF) {
  poll_after(20ms, {.lagging = kF, .strained = kF});
  EXPECT_FALSE(strain_.is_overloaded());
  poll_after(20ms, {.lagging = kF + 1, .strained = kF + 1});
  EXPECT_TRUE(strain_.is_overloaded());
  EXPECT_EQ(strain_.load(), wire::Load::kSeesOverload);
}

TEST_F(AStrain, DoesNotPassOnHearsay) {
  poll_after(20ms, {.lagging = 0, .strained = kF + 1});
  EXPECT_TRUE(strain_.is_overloaded());
  EXPECT_EQ(strain_.load(), wire::Load::kEasy);
}

}  // namespace
}  // namespace tallymesh::link
