#include "daemon/net/underlay.h"

#include <gtest/gtest.h>

#include <random>

namespace tallymesh {
namespace {

template <typename Arrives>
void probe(SizeSearch& search, int rounds, Arrives arrives) {
  for (int round = 0; round < rounds; ++round) {
    for (const size_t size : search.next_round()) {
      if (arrives(size)) search.on_answer(size);
    }
  }
}

TEST(SizeSearch, FindsEveryLimitExactlyAndNoticesWhenItIsGone) {
  for (size_t limit = 512; limit < 1472; ++limit) {
    SizeSearch search(1472);
    probe(search, 20, [&](size_t size) { return size <= limit; });
    ASSERT_EQ(search.limit(), limit);
    probe(search, 1, [](size_t) { return true; });
    ASSERT_FALSE(search.limit());
    ASSERT_TRUE(search.next_round().empty());
  }
}

TEST(SizeSearch, TakesNeitherLossNorSilenceForALimit) {
  std::mt19937 random(1);
  SizeSearch search(1472);
  probe(search, 100, [](size_t) { return false; });
  for (int round = 0; round < 3600; ++round) {
    ASSERT_FALSE(search.limit());
    search.doubt();
    probe(search, 1, [&](size_t) { return random() % 10 >= 3; });
  }
}

RateWatch watch_after(int count, const RateWatch::Second& second) {
  RateWatch watch;
  watch.on_second({.round_trip = 10ms});
  for (int i = 0; i < count; ++i) watch.on_second(second);
  return watch;
}

std::optional<double> after(int count, const RateWatch::Second& second) {
  return watch_after(count, second).full_at_bps();
}

TEST(RateWatch, NamesWhatALinkCarriesWhileItKeepsQueueingAndLosing) {
  for (const double capacity : {0.0, 100e6}) {
    EXPECT_EQ(after(5, {.capacity_bps = capacity, .sent_bps = 100e6, .repaired_share = 0.5, .round_trip = 60ms}), 50e6);
    EXPECT_EQ(after(5, {.capacity_bps = capacity, .sent_bps = 50e6, .round_trip = 60ms, .waited_in_kernel = true}),
              50e6);
  }
}

TEST(RateWatch, TellsOfALongerRoundTripAloneButCallsNoLinkFullForIt) {
  for (const double capacity : {0.0, 100e6}) {
    const RateWatch watch = watch_after(5, {.capacity_bps = capacity, .sent_bps = 50e6, .round_trip = 60ms});
    EXPECT_FALSE(watch.full_at_bps() || watch.loss());
    EXPECT_EQ(watch.delay().value().carried_bps, 50e6);
    EXPECT_EQ(watch.delay().value().round_trip, 60ms);
  }
}

TEST(RateWatch, TellsOfLossAloneButCallsNoLinkFullForIt) {
  for (const auto& [sent, lost] : {std::pair(100e6, 0.5), std::pair(4e6, 0.03)}) {
    const RateWatch watch =
        watch_after(5, {.capacity_bps = 100e6, .sent_bps = sent, .repaired_share = lost, .round_trip = 10ms});
    EXPECT_FALSE(watch.full_at_bps() || watch.delay());
    EXPECT_DOUBLE_EQ(watch.loss().value().carried_bps, sent * (1 - lost));
  }
}

TEST(RateWatch, TellsOfLossOnALinkWithoutACapacity) {
  const RateWatch watch = watch_after(5, {.sent_bps = 4e6, .repaired_share = 0.03, .round_trip = 10ms});
  EXPECT_TRUE(watch.loss());
}

TEST(RateWatch, ForgetsAfterTenMinutes) {
  RateWatch watch = watch_after(5, {.sent_bps = 50e6, .repaired_share = 0.1, .round_trip = 60ms});
  for (int second = 0; second < 600; ++second) {
    ASSERT_TRUE(watch.full_at_bps() && !watch.loss() && !watch.delay());
    watch.on_second({.round_trip = 10ms});
  }
  EXPECT_FALSE(watch.full_at_bps() || watch.loss() || watch.delay());
}

// After a minute at 3 Mbit/s and 2 ms.
RateWatch watch_after_a_change(const std::function<RateWatch::Second(int)>& second) {
  RateWatch watch;
  for (int i = 0; i < 60; ++i) watch.on_second({.capacity_bps = 1e9, .sent_bps = 3e6, .round_trip = 2ms});
  for (int i = 0; i < 60; ++i) watch.on_second(second(i));
  return watch;
}

std::optional<double> after_a_change(const std::function<RateWatch::Second(int)>& second) {
  return watch_after_a_change(second).full_at_bps();
}

TEST(RateWatch, TakesNoWayThatHasBecomeLongerForAQueue) {
  for (const double capacity : {0.0, 1e9}) {
    EXPECT_FALSE(after_a_change([&](int at) -> RateWatch::Second {
      return {.capacity_bps = capacity,
              .sent_bps = at < 10 ? 3e6 : 45e6,
              .round_trip = at == 0 ? 24ms : 30ms + at % 2 * 1ms};
    }));
  }
}

TEST(RateWatch, TakesNoLongerWayForAQueueThoughTheLoadRisesWithIt) {
  const auto full_at = after_a_change(
      [](int) -> RateWatch::Second { return {.capacity_bps = 1e9, .sent_bps = 6e6, .round_trip = 30ms}; });
  EXPECT_FALSE(full_at);
}

TEST(RateWatch, NamesAWireThatHasBecomeSlower) {
  const RateWatch swinging = watch_after_a_change([](int at) -> RateWatch::Second {
    return {.capacity_bps = 1e9, .sent_bps = 2e6, .round_trip = 30ms + at % 10 * 4ms};
  });
  EXPECT_TRUE(swinging.delay() && !swinging.full_at_bps());
  EXPECT_TRUE(after_a_change(
      [](int) -> RateWatch::Second { return {.sent_bps = 3e6, .repaired_share = 0.1, .round_trip = 30ms}; }));
  EXPECT_TRUE(after_a_change(
      [](int) -> RateWatch::Second { return {.sent_bps = 2e6, .round_trip = 30ms, .waited_in_kernel = true}; }));
}

TEST(RateWatch, SaysNothingOfABurstALinkAtItsCapacityOrAQueueTheOtherWay) {
  EXPECT_FALSE(after(4, {.capacity_bps = 100e6, .sent_bps = 50e6, .round_trip = 60ms}));
  EXPECT_FALSE(after(60, {.capacity_bps = 100e6, .sent_bps = 99e6, .round_trip = 60ms}));
  EXPECT_FALSE(after(60, {.capacity_bps = 100e6, .sent_bps = 3e6, .received_bps = 99e6, .round_trip = 60ms}));
  EXPECT_FALSE(after(60, {.capacity_bps = 100e6, .sent_bps = 50e6, .round_trip = 12ms}));
}

}  // namespace
}  // namespace tallymesh
