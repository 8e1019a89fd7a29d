#include "audit/strike.h"

#include <gtest/gtest.h>

namespace tallymesh::audit {
namespace {

pb::Summary::Count count(uint32_t packets, uint32_t reserved = 0) {
  pb::Summary::Count made;
  made.add_packets(packets - 1);
  made.add_packets(1);
  made.set_reserved(reserved);
  return made;
}

TEST(Strike, OnePacketThatNothingExplainsIsEnough) {
  EXPECT_FALSE(is_strike({count(100), count(100), 0, 0}));
  EXPECT_TRUE(is_strike({count(100), count(99), 0, 0}));
  EXPECT_FALSE(is_strike({count(100), count(90), 4, 6}));
  EXPECT_TRUE(is_strike({count(100), count(89), 4, 6}));
}

TEST(Strike, NoOverflowExplainsAReservedPacket) {
  EXPECT_FALSE(is_strike({count(100, 10), count(50, 10), 0, 50}));
  EXPECT_TRUE(is_strike({count(100, 10), count(50, 9), 0, UINT32_MAX}));
  EXPECT_FALSE(is_strike({count(100, 10), count(99, 9), 1, 0}));
}

}  // namespace
}  // namespace tallymesh::audit
