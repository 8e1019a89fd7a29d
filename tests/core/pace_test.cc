#include "dataplane/link/pace.h"

#include <gtest/gtest.h>

#include <deque>

namespace tallymesh::link {
namespace {

constexpr size_t kBytes = 1250;

struct Shares {
  double lost;  // of what was sent
  double used;  // of the wire
  Duration last_round_trip;
};

// A wire carries so many datagrams in each millisecond, is offered two, and has a buffer for so many. Like most shapers
// it lets a burst through, so its queue shows late. What it loses is sent again. The first two seconds do not count.
Shares overfill(size_t buffer, double rate = 1) {
  constexpr int kSettled = 2000, kEnd = 20'000, kBurst = 13;
  struct Sent {
    Instant first;
    Instant last;
  };
  Pace pace;
  std::deque<Sent> waiting, missing;
  double tokens = 0, credit = 0, lost = 0, arrived = 0;
  Duration round_trip{};
  for (int ms = 0; ms < kEnd; ++ms) {
    const Instant now = Instant(1h) + ms * 1ms;
    const auto tell = [&](Progress progress) {
      progress.waiting_bytes = (waiting.size() + missing.size()) * kBytes;
      for (const Sent& one : missing) progress.oldest_wait = std::max(progress.oldest_wait, now - one.first);
      pace.on_ack(now, progress);
    };
    const auto send = [&](Instant first) {
      const bool fits = waiting.size() < buffer;
      (fits ? waiting : missing).push_back({first, now});
      if (!fits && first == now) tell({.lost = 1});
      lost += !fits && ms >= kSettled;
    };
    const double limit = pace.bytes_per_second() / 1000 / kBytes;
    pace.poll(now, limit > 0 && limit < 2);
    credit += limit > 0 ? std::min(limit, 2.0) : 2;
    std::erase_if(missing, [&](const Sent& one) { return now - one.first > limits::kRepairTime; });
    while (!missing.empty() && now - missing.front().last > round_trip + 5ms && (limit == 0 || credit >= 1)) {
      const Sent again = missing.front();
      missing.pop_front();
      pace.on_repair(kBytes, again.first == again.last);
      send(again.first);
      credit -= limit > 0;
    }
    for (; credit >= 1; --credit) send(now);
    for (tokens = std::min<double>(tokens + rate, kBurst); tokens >= 1 && !waiting.empty(); --tokens) {
      round_trip = now - waiting.front().last;
      waiting.pop_front();
      arrived += ms >= kSettled;
      tell({.arrived = 1, .arrived_bytes = kBytes, .largest_arrived = kBytes, .round_trip = round_trip});
    }
  }
  return {lost / (lost + arrived), arrived / rate / (kEnd - kSettled), round_trip};
}

// Of a link that sends one datagram in each millisecond.
Progress arrival_after(Duration round_trip) {
  return {.arrived = 1,
          .arrived_bytes = kBytes,
          .largest_arrived = kBytes,
          .round_trip = round_trip,
          .waiting_bytes = (round_trip + limits::kAckDelay) / 1ms * kBytes};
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
    pace.on_ack(Instant(1h) + ms * 1ms, arrival_after(way + noise));
    ASSERT_EQ(pace.bytes_per_second(), 0) << ms;
  }
}

TEST(Pace, SetsNoLimitForALongerWayWhoseDelaySwings) {
  Pace pace;
  bool was_limited = false;
  for (int ms = 0; ms < 10'000; ++ms) {
    const Duration way = ms < 2000 ? 2ms : 300ms + ms % 2000 / 50 * 1ms;
    pace.on_ack(Instant(1h) + ms * 1ms, arrival_after(way));
    was_limited |= pace.bytes_per_second() > 0;
  }
  EXPECT_FALSE(was_limited);
}

// Or it would still be there when traffic next needs what the certificate promises.
TEST(Pace, RisesOnACalmCertifiedWireThoughNothingWaitsForIt) {
  for (const bool is_certified : {false, true}) {
    Pace pace;
    pace.set_certified(is_certified);
    pace.on_told(Instant(1h), 2e6);
    for (int ms = 0; ms < 2000; ++ms) pace.on_ack(Instant(1h) + ms * 1ms, arrival_after(2ms));
    EXPECT_EQ(pace.bytes_per_second() > 2e7, is_certified);
  }
}

// For a second 300 kB arrive in datagrams of one size, and `repairs` times that is sent again, mostly in large ones.
bool begins_amid_repairs(size_t arriving, size_t repairs, size_t smallest_repair, size_t pieces = 0) {
  constexpr size_t kBytesPerTurn = 3000;
  Pace pace(Instant(1h), 2ms);
  for (int turn = 1; turn <= 100; ++turn) {
    pace.on_repair(smallest_repair, /*is_first=*/false);
    for (size_t sent = 0; sent < repairs * kBytesPerTurn; sent += 1500) pace.on_repair(1500, /*is_first=*/false);
    const auto arrived = static_cast<int64_t>(kBytesPerTurn / arriving);
    pace.on_ack(Instant(1h) + turn * 10ms, {.arrived = arrived,
                                            .arrived_bytes = kBytesPerTurn,
                                            .largest_arrived = arriving,
                                            .lost = 3 * arrived,
                                            .round_trip = 2ms,
                                            .received_bytes = kBytesPerTurn + pieces,
                                            .received_in = 10ms});
  }
  return pace.bytes_per_second() > 0;
}

TEST(Pace, SetsNoLimitBehindAFilterOfLargeDatagrams) {
  EXPECT_FALSE(begins_amid_repairs(750, 10, 1500)) << "all that is lost is larger than all that arrives";
  EXPECT_FALSE(begins_amid_repairs(200, 1000, 200)) << "a small one is lost too, but only scraps arrive";
}

TEST(Pace, TakesNoPolicerForAFilter) {
  EXPECT_TRUE(begins_amid_repairs(1500, 1000, 1500)) << "large ones arrive";
  EXPECT_TRUE(begins_amid_repairs(200, 10, 200)) << "small ones are lost, and the repairs are not so many";
  EXPECT_TRUE(begins_amid_repairs(200, 1000, 1500, 12'000)) << "pieces of trains arrive";
}

TEST(Pace, FindsTheRateOfAWireThatNeverDrops) {
  const Shares shares = overfill(100'000, 1.5);
  EXPECT_GT(shares.used, 0.9);
  EXPECT_LT(shares.last_round_trip, 100ms);
}

TEST(Pace, FindsTheRateOfAWireWithASmallBuffer) {
  const Shares shares = overfill(10);
  EXPECT_LT(shares.lost, limits::kSoundWireLoss);
  EXPECT_GT(shares.used, 0.9);
}

}  // namespace
}  // namespace tallymesh::link
