#include "crypto/short_hash.h"

#include <gtest/gtest.h>

#include <set>

namespace tallymesh::crypto {
namespace {

TEST(AShortHash, DependsOnEveryBitOfAnInputAndOnItsLengthLabelAndKey) {
  constexpr size_t kLongest = 70;
  const ShortHash<kLongest> hash(Secret{1});
  const ShortHash<kLongest> other(Secret{2});
  std::set<uint64_t> seen;
  const auto is_new = [&](uint64_t value) { return seen.insert(value >> 8).second; };  // as the packet log keeps it
  for (Buffer input; input.size() <= kLongest; input.push_back(0)) {
    ASSERT_TRUE(is_new(hash(input)) && is_new(hash(input, 1)) && is_new(other(input))) << input.size();
    for (size_t bit = 0; bit < 8 * input.size(); ++bit) {
      Buffer flipped = input;
      flipped[bit / 8] ^= 1U << bit % 8;
      ASSERT_TRUE(is_new(hash(flipped))) << input.size() << " " << bit;
    }
  }
}

}  // namespace
}  // namespace tallymesh::crypto
