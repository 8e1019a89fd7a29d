#include <gtest/gtest.h>

#include <numeric>

#include "base/prefetch.h"

namespace tallymesh {
namespace {

TEST(APipeline, TakesAnyNumberOfItemsThroughEachStepOnceAndInOrder) {
  for (size_t size = 0; size < 20; ++size) {
    std::vector<size_t> items(size);
    std::iota(items.begin(), items.end(), 0);
    std::vector<size_t> done(3);
    const auto step = [&](size_t index) {
      return [&, index](size_t item) {
        EXPECT_EQ(done[index]++, item);
        EXPECT_TRUE(std::ranges::is_sorted(done, std::greater()));
      };
    };
    pipeline(std::span(items), step(0), step(1), step(2));
    EXPECT_EQ(done, std::vector(3, size));
  }
}

}  // namespace
}  // namespace tallymesh
