#include <gtest/gtest.h>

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
      ASSERT_TRUE(slates.find(key, 7).segment && slates.find(key, 7).key == key);
      ASSERT_FALSE(slates.find(key, 8).segment);
    }
    slates.clear();
    ASSERT_FALSE(slates.find(0, 7).segment);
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

}  // namespace
}  // namespace tallymesh::tally
