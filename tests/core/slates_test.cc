#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "core/chain.h"

namespace tallymesh::tally {
namespace {

TEST(Slates, GrowEachTimeTheyWereFullButOnlyUpToABound) {
  Slates slates(1);
  Segment segment{.outages{1, 1}};
  size_t held = 0;
  for (int round = 0; round < 20; ++round) {
    for (held = 0; !slates.is_full(); ++held) slates.add({.key = held, .heading = 7, .segment = &segment});
    for (SegmentKey key = 0; key < held; ++key) {
      ASSERT_TRUE(slates.find(key, 7) && slates.find(key, 7)->key == key);
      ASSERT_FALSE(slates.find(key, 8));
    }
    slates.clear();
    ASSERT_FALSE(slates.find(0, 7));
  }
  EXPECT_EQ(held, Slates::kMost);
}

class ACensusWithSlates : public testing::TestWithParam<int> {
 protected:
  pb::Summary summary_at(const Route& segment) {
    Census& census = chain_[number(segment.front())].auditor.census;
    return census.summarise(*census.find(segment), {interval_, interval_ + 1});
  }

  audit::Chain chain_{3};
  Interval interval_ = chain_.interval();
};

// Promise 1. The upstream end counts all on a slate, and the other end counts the late ones in the entry itself.
TEST_P(ACensusWithSlates, AgreesWithAnEndAtWhichSomePacketsCameLate) {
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

// All are summed; the last 50 make a share too large; the late ones do; and more come than a slate can count.
INSTANTIATE_TEST_SUITE_P(Packets, ACensusWithSlates, testing::Values(100, 320, 450, 100'000));

// Promise 1. Routers 0 to 2 remember where their slates are and the others search, or the other way round.
class ACensusWithPlaces : public testing::TestWithParam<bool> {
 protected:
  void carry(Bytes frame) {
    const wire::Packet packet = wire::Packet::parse(frame).value();
    wire::Marks marks;
    for (size_t at = 0; at < kRouters; ++at) {
      if ((at < 3) == GetParam()) places_[at] = {};
      Census& census = chain_[at].auditor.census;
      if (at > 0) census.on_arrival(packet, at, marks, places_[at]);
      if (at + 1 < kRouters) census.on_departure(packet, at, /*is_barred=*/random_() % 20 == 0, marks, places_[at]);
    }
  }
  pb::Summary summary_at(const Route& segment, Span span) {
    Census& census = chain_[number(segment.front())].auditor.census;
    return census.summarise(*census.find(segment), span);
  }

  static constexpr size_t kRouters = 7;
  audit::Chain chain_{kRouters, 3};
  std::array<SlatePlaces, kRouters> places_;
  std::mt19937 random_{1};
};

TEST_P(ACensusWithPlaces, AgreesWithOneThatSearchesThroughClassesIntervalsAndWipes) {
  const Interval first = chain_.interval();
  chain_.wait(1s);
  int packets = 0;
  for (uint32_t classes = 0; chain_.interval() < first + 2; classes += random_() % 20 == 0) {
    const auto of = static_cast<wire::Class>(classes % 3);
    chain_.send(1, kRouters - 1, static_cast<wire::Class>((classes + 1) % 3));  // after a wipe, on the same slates
    ++packets;
    const Duration age = random_() % 8 * 50ms;
    for (uint32_t run = random_() % 10; run > 0; --run, ++packets) {
      Buffer frame = chain_.packet(of, age);
      if (random_() % 20 == 0) frame.resize(wire::packet_overhead(kRouters));  // a marker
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

INSTANTIATE_TEST_SUITE_P(Upstream, ACensusWithPlaces, testing::Bool());

}  // namespace
}  // namespace tallymesh::tally
