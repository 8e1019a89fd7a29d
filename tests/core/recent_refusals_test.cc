#include "manage/recent_refusals.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

TEST(RecentRefusals, LeaveOutStraysAndEndWithTheOutage) {
  RecentRefusals refused;
  const Instant start(100s);
  refused.follow(start, 2);
  EXPECT_EQ(refused.packets(), 0);
  refused.follow(start + 1s, 1002);
  EXPECT_GT(refused.packets(), 1000);
  refused.follow(start + 11s, 1002);
  EXPECT_EQ(refused.packets(), 0);
}

}  // namespace
}  // namespace tallymesh
