#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "core/chain.h"

namespace tallymesh::count {
namespace {

TEST(CounterCache, GrowEachTimeTheyWereFullButOnlyUpToABound) {
  CounterCache cached_counters(1);
  Segment segment{.outages{1, 1}};
  size_t held = 0;
  for (int round = 0; round < 20; ++round) {
    for (held = 0; !cached_counters.is_full(); ++held)
      cached_counters.add({.key = held, .heading = 7, .segment = &segment});
    for (SegmentKey key = 0; key < held; ++key) {
      ASSERT_TRUE(cached_counters.find(key, 7) && cached_counters.find(key, 7)->key == key);
      ASSERT_FALSE(cached_counters.find(key, 8));
    }
    cached_counters.clear();
    ASSERT_FALSE(cached_counters.find(0, 7));
  }
  EXPECT_EQ(held, CounterCache::kMost);
}

class ASegmentCountersWithCachedCounters : public testing::TestWithParam<int> {
 protected:
  pb::Summary summary_at(const Route& segment) {
    SegmentCounters& segment_counters = chain_[number(segment.front())].tallies.segment_counters;
    return segment_counters.summarise(*segment_counters.find(segment), {interval_, interval_ + 1});
  }

  audit::Chain chain_{3};
  Interval interval_ = chain_.interval();
};

// Promise 1. The upstream end counts all on a cached counter, and the other end counts the late ones in the entry
// itself.
TEST_P(ASegmentCountersWithCachedCounters, AgreesWithAnEndAtWhichSomePacketsCameLate) {
  std::vector<Buffer> late;
  for (int packet = 0; packet < GetParam(); ++packet) {
    Buffer frame = chain_.packet();
    frame.resize(100 + packet % 100);
    chain_.carry(frame, 0, 0);
    packet % 3 == 0 ? late.push_back(frame) : chain_.carry(frame, 2, 2);
  }
  chain_.wait(limits::kLate + 100ms);
  for (const Buffer& frame : late) chain_.carry(frame, 2, 2);
  chain_.send(50, 2);
  const pb::Summary::Count sent = summary_at(audit::route({0, 1, 2})).sent();
  EXPECT_EQ(sent.by_interval(0), GetParam() + 50);
  EXPECT_EQ(sent.DebugString(), summary_at(audit::route({2, 1, 0})).arrived().DebugString());
}

// All are summed; the last 50 make a share too large; the late ones do; and more come than a cached counter can count.
INSTANTIATE_TEST_SUITE_P(Packets, ASegmentCountersWithCachedCounters, testing::Values(100, 320, 450, 100'000));

// Promise 1. Routers 0 to 2 remember where their cached counters are and the others search, or the other way round.
class ASegmentCountersWithPlaces : public testing::TestWithParam<bool> {
 protected:
  void carry(Bytes frame) {
    const wire::Packet packet = wire::Packet::parse(frame).value();
    wire::FrameMetadata metadata;
    for (size_t at = 0; at < kRouters; ++at) {
      if ((at < 3) == GetParam()) places_[at] = {};
      SegmentCounters& segment_counters = chain_[at].tallies.segment_counters;
      if (at > 0) segment_counters.on_arrival(packet, at, metadata, places_[at]);
      if (at + 1 < kRouters)
        segment_counters.on_departure(packet, at, /*is_barred=*/random_() % 20 == 0, metadata, places_[at]);
    }
  }
  pb::Summary summary_at(const Route& segment, Span span) {
    SegmentCounters& segment_counters = chain_[number(segment.front())].tallies.segment_counters;
    return segment_counters.summarise(*segment_counters.find(segment), span);
  }

  static constexpr size_t kRouters = 7;
  audit::Chain chain_{kRouters, 3};
  std::array<CachedCounterPlaces, kRouters> places_;
  std::mt19937 random_{1};
};

TEST_P(ASegmentCountersWithPlaces, AgreesWithOneThatSearchesThroughClassesIntervalsAndWipes) {
  const Interval first = chain_.interval();
  chain_.wait(1s);
  int packets = 0;
  for (uint32_t classes = 0; chain_.interval() < first + 2; classes += random_() % 20 == 0) {
    const auto of = static_cast<wire::Class>(classes % 3);
    chain_.send(1, kRouters - 1,
                static_cast<wire::Class>((classes + 1) % 3));  // after a wipe, on the same cached counters
    ++packets;
    const Duration age = random_() % 8 * 50ms;
    for (uint32_t run = random_() % 10; run > 0; --run, ++packets) {
      Buffer frame = chain_.packet(of, age);
      if (random_() % 20 == 0) frame.resize(wire::packet_overhead(kRouters));  // a probe
      carry(frame);
    }
    if (random_() % 4 == 0) chain_.wait(audit::Chain::kStep);
  }
  for (const Route& segment : {audit::route({1, 2, 3}), audit::route({2, 3, 4, 5}), audit::route({0, 1, 2, 3, 4})}) {
    const pb::Summary::Count sent = summary_at(segment, {first, first + 3}).sent();
    EXPECT_EQ(std::reduce(sent.by_interval().begin(), sent.by_interval().end()), packets);
    pb::Summary::Count arrived = summary_at(reversed(segment), {first, first + 3}).arrived();
    arrived.clear_protected_by_interval();  // only that end tells it
    EXPECT_EQ(sent.DebugString(), arrived.DebugString());
  }
}

INSTANTIATE_TEST_SUITE_P(Upstream, ASegmentCountersWithPlaces, testing::Bool());

}  // namespace
}  // namespace tallymesh::count
