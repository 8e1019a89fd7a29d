#include "link/pace.h"

#include <gtest/gtest.h>

#include <deque>

#include "known_bug.h"

namespace tallymesh::link {
namespace {

struct Shares {
  double lost;  // of what was sent
  double used;  // of the wire
};

// A wire carries so many datagrams in each millisecond, is offered two, and has a buffer for so many. Like most shapers
// it lets a burst through, so its queue shows late. The first two seconds do not count.
Shares overfill(size_t buffer, double rate = 1) {
  constexpr size_t kBytes = 1250;
  constexpr int kSettled = 2000, kEnd = 20'000, kBurst = 13;
  Pace pace;
  std::deque<Instant> waiting;
  double tokens = 0, credit = 0, lost = 0, arrived = 0;
  for (int ms = 0; ms < kEnd; ++ms) {
    const Instant now = Instant(1h) + ms * 1ms;
    const double limit = pace.bytes_per_second() / 1000 / kBytes;
    pace.poll(now, limit > 0 && limit < 2);
    for (credit += limit > 0 ? std::min(limit, 2.0) : 2; credit >= 1; --credit) {
      const bool fits = waiting.size() < buffer;
      if (fits) waiting.push_back(now);
      if (!fits) pace.on_receipt(now, {.lost = 1});
      lost += !fits && ms >= kSettled;
    }
    for (tokens = std::min<double>(tokens + rate, kBurst); tokens >= 1 && !waiting.empty(); --tokens) {
      const Progress arrival{.arrived = 1, .arrived_bytes = kBytes, .round_trip = now - waiting.front()};
      waiting.pop_front();
      arrived += ms >= kSettled;
      pace.on_receipt(now, arrival);
    }
  }
  return {lost / (lost + arrived), arrived / rate / (kEnd - kSettled)};
}

// Or the far end would call the wire lossy.
TEST(Pace, TriesForMoreWithoutOverflowingTheWire) {
  for (const size_t buffer : {30, 50, 100}) {
    const Shares shares = overfill(buffer);
    EXPECT_LT(shares.lost, limits::kSoundWireLoss / 3) << buffer;
    EXPECT_GT(shares.used, 0.9) << buffer;
  }
}

// There a burst is long, so the first queue is deep, and so is the cut.
TEST(Pace, SettlesOnAThinWireWithADeepBuffer) {
  for (const auto& [buffer, rate] : {std::pair(30, 0.3), std::pair(80, 0.4)}) {
    const Shares shares = overfill(buffer, rate);
    EXPECT_LT(shares.lost, limits::kSoundWireLoss / 3) << buffer;
    EXPECT_GT(shares.used, 0.9) << buffer;
  }
}

TEST(Pace, SetsNoLimitForAWayThatHasBecomeMuchLonger) {
  Pace pace;
  for (int ms = 0; ms < 10'000; ++ms) {
    const Duration way = ms < 2000 ? 2ms : ms < 2150 ? 151ms : 300ms;
    const Duration noise = ms % 500 * 1us;
    pace.on_receipt(Instant(1h) + ms * 1ms, {.arrived = 1, .arrived_bytes = 1250, .round_trip = way + noise});
    ASSERT_EQ(pace.bytes_per_second(), 0) << ms;
  }
}

TEST(Pace, SetsNoLimitForALongerWayWhoseDelaySwings) {
  Pace pace;
  bool was_limited = false;
  for (int ms = 0; ms < 10'000; ++ms) {
    const Duration way = ms < 2000 ? 2ms : 300ms + ms % 2000 / 50 * 1ms;
    pace.on_receipt(Instant(1h) + ms * 1ms, {.arrived = 1, .arrived_bytes = 1250, .round_trip = way});
    was_limited |= pace.bytes_per_second() > 0;
  }
  known_bug("longer-way-is-paced", [&] { EXPECT_FALSE(was_limited); });
}

TEST(Pace, FindsTheRateOfAWireWithASmallBuffer) {
  known_bug("uncertified-link", [] { EXPECT_LT(overfill(10).lost, limits::kSoundWireLoss); });
}

}  // namespace
}  // namespace tallymesh::link
