#include "base/ranges.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tallymesh {
namespace {

TEST(Ranges, BehavesAsAPlainSetDoes) {
  std::mt19937 random(1);
  Ranges ranges;
  std::set<uint64_t> plain;
  for (int step = 0; step < 20000; ++step) {
    const uint64_t number = random() % 64;
    if (const auto choice = random() % 16; choice < 5) {
      const uint64_t to = number + random() % 4;
      ranges.add(number, to);
      for (uint64_t one = number; one < to; ++one) plain.insert(one);
    } else if (choice < 15) {
      ASSERT_EQ(ranges.remove(number), plain.erase(number) == 1);
    } else {
      ranges.remove_below(number / 4);
      plain.erase(plain.begin(), plain.lower_bound(number / 4));
    }
    for (uint64_t one = 0; one < 70; ++one) ASSERT_EQ(ranges.contains(one), plain.contains(one));
    for (size_t index = 1; index < ranges.size(); ++index) ASSERT_LT(ranges[index - 1].to, ranges[index].from);
  }
}

}  // namespace
}  // namespace tallymesh
