#include <gtest/gtest.h>

#include <set>

#include "dataplane/count/received_runs.h"

namespace tallymesh::count {
namespace {

TEST(TheAbsent, AreExactlyThoseOfTheGapsAndEachComesOnce) {
  crypto::Random random({1});
  Absent absent;
  std::set<uint32_t> model;
  for (uint32_t next = 0; next < 100'000;) {
    const uint32_t from = next + random.below(200);
    next = from + 1 + random.below(150);
    absent.add(from, next);
    for (uint32_t number = from; number < next; ++number) model.insert(number);
    for (int tries = 0; tries < 100; ++tries) {
      const uint32_t number = next + 100 - random.below(std::min(next + 100, 2000U));
      ASSERT_EQ(absent.remove(number), model.erase(number) == 1) << number;
    }
  }
}

TEST(TheAbsent, OutliveOneAgeingButNotTwo) {
  Absent absent;
  absent.add(10, 1000);
  absent.age();
  absent.add(1001, 2000);
  EXPECT_TRUE(absent.remove(10));
  absent.age();
  EXPECT_FALSE(absent.remove(11));
  EXPECT_TRUE(absent.remove(1001));
}

// A forgotten number reads as a duplicate, which is not delivered.
TEST(TheAbsent, AreForgottenBeyondWhatCouldStillBeOnItsWay) {
  Absent absent;
  absent.add(0, wire::kSequences - 1);
  EXPECT_FALSE(absent.remove(0));
  EXPECT_TRUE(absent.remove(wire::kSequences - limits::kMostOvertaken));
}

}  // namespace
}  // namespace tallymesh::count
