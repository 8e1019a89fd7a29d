#include "crypto/ghash.h"

#include <gtest/gtest.h>

#include "crypto/fast.h"

namespace tallymesh::crypto {
namespace {

__uint128_t block_at_start_of(Bytes bytes) {
  __uint128_t block = 0;
  for (size_t at = 0; at < 16; ++at) block = block << 8 | (at < bytes.size() ? bytes[at] : 0);
  return block;
}

__uint128_t as_block(Ghash::Value value) { return block_at_start_of(std::bit_cast<std::array<uint8_t, 16>>(value)); }

// Algorithms 1 and 2 of NIST SP 800-38D.
__uint128_t ghash_bit_by_bit(const Secret& key, Bytes bytes, __uint128_t hash) {
  for (size_t at = 0; at < bytes.size(); at += 16) {
    const __uint128_t x = std::exchange(hash, 0) ^ block_at_start_of(bytes.subspan(at));
    __uint128_t v = block_at_start_of(key);
    for (int bit = 127; bit >= 0; --bit) {
      hash ^= (x >> bit & 1) * v;
      v = v >> 1 ^ (v & 1) * (__uint128_t{0xe1} << 120);
    }
  }
  return hash;
}

template <typename Hash>
void expect_the_standards_values() {
  Random random({1});
  for (size_t size = 0; size < 65000; size += size < 600 ? 1 : size / 3) {
    const Secret key = random.secret();
    const Ghash::Value before{random(), random()};
    Buffer bytes(size);
    std::ranges::generate(bytes, std::ref(random));
    ASSERT_EQ(as_block(Hash(key)(bytes, before)), ghash_bit_by_bit(key, bytes, as_block(before))) << size;
  }
}

TEST(TheUniversalHash, IsTheStandardsGhashForAnyLength) { expect_the_standards_values<UniversalHash>(); }

TEST(OurOwnGhash, IsTheStandardsForAnyLength) {
  if (!Ghash::is_supported()) GTEST_SKIP() << "this processor lacks VPCLMULQDQ";
  expect_the_standards_values<Ghash>();
}

}  // namespace
}  // namespace tallymesh::crypto
