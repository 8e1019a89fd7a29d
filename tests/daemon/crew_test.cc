#include "daemon/loop/crew.h"

#include <gtest/gtest.h>

#include <numeric>

namespace tallymesh {
namespace {

TEST(ACrew, TakesBatchesThroughATurnstileInTheOrderOfTheirTicketsAndRestsBetweenShifts) {
  Turnstile reading;
  Turnstile routing;
  int allowed = 0;
  int read = 0;
  std::vector<int> routed;
  Crew crew([&](size_t) {
    std::optional<std::pair<int, uint32_t>> batch;
    reading.pass([&] {
      if (read < allowed) batch.emplace(read++, routing.draw());
    });
    if (!batch) return Crew::Outcome::kEnough;
    const int number = batch->first;
    if (number % 3 == 0) std::this_thread::yield();
    routing.pass(batch->second, [&] { routed.push_back(number); });
    return Crew::Outcome::kCarried;
  });
  ASSERT_EQ(crew.hire(4), 4);
  for (size_t shift = 0; shift < 8 || crew.helped_batches() < 20; ++shift) {
    allowed += 30;
    crew.work({.threads = 1 + shift % 4, .longest = 1h});
    ASSERT_EQ(routed.size(), allowed);
  }
  EXPECT_TRUE(std::ranges::is_sorted(routed));
}

TEST(ACrew, EndsItsShiftThoughTheInputNeverDoes) {
  std::atomic<int> carried = 0;
  Crew crew([&](size_t) { return ++carried, Crew::Outcome::kCarried; });
  crew.work({.threads = crew.hire(2), .longest = 0ms});
  EXPECT_GT(carried, 0);
}

class CrewSizes : public testing::Test {
 protected:
  // After a second in which there is work for so many cores, and each thread can do that share of a core's.
  size_t threads_for(double cores, double each = 0.95, size_t most = 4) {
    for (const Instant end = now_ + 1s; now_ < end;) {
      const double done = std::min(cores, each * static_cast<double>(size_.threads()));
      worked_ += std::chrono::duration_cast<Duration>(done * CrewSize::kPeriod);
      size_.measure(now_ += CrewSize::kPeriod, worked_, most);
    }
    return size_.threads();
  }

  CrewSize size_;
  Instant now_{1h};
  Duration worked_{};
};

TEST_F(CrewSizes, FollowTheLoadUpAndDown) {
  EXPECT_EQ(threads_for(0.8), 1);
  EXPECT_EQ(threads_for(1.2), 2);
  EXPECT_EQ(threads_for(9), 4);
  EXPECT_EQ(threads_for(1.2), 2);
  EXPECT_EQ(threads_for(0.1), 1);
}

TEST_F(CrewSizes, KeepToTheirBoundEvenIfThatIsLowered) {
  EXPECT_EQ(threads_for(9, 0.95, 3), 3);
  EXPECT_EQ(threads_for(9, 0.95, 1), 1);
}

TEST_F(CrewSizes, AreOneWhereOtherProgramsFillTheCores) {
  EXPECT_EQ(threads_for(9), 4);
  EXPECT_EQ(threads_for(9, 0.3), 1);
}

}  // namespace
}  // namespace tallymesh
