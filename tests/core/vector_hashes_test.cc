// The two hashes that are our own code, against their fallbacks.
#include <gtest/gtest.h>

#include <set>

#include "crypto/ghash.h"
#include "crypto/private_hash.h"

namespace tallymesh::crypto {
namespace {

Buffer drawn_bytes(Random& random, size_t size) {
  Buffer bytes;
  while (bytes.size() < size) append(bytes, random.secret());
  bytes.resize(size);
  return bytes;
}

// Each is a copy, so that a sanitizer sees a read beyond either end.
Buffer drawn_part(Random& random, Bytes all, size_t size) {
  const Bytes part = all.subspan(random.below(all.size() - size + 1), size);
  return {part.begin(), part.end()};
}

TEST(OurOwnGhash, HasTheLibrarysValuesAtEveryLengthOfADatagramOrTrain) {
  if (!Ghash::is_supported()) GTEST_SKIP() << "this processor lacks AVX2 or VPCLMULQDQ";
  constexpr size_t kLongest = 1 << 16;
  Random random({1});
  const Buffer all = drawn_bytes(random, 2 * kLongest);
  for (size_t size = 0; size <= kLongest; ++size) {
    const Secret key = random.secret();
    const UniversalHash::Value before{random(), random()};
    const Buffer bytes = drawn_part(random, all, size);
    ASSERT_EQ(UniversalHash(key, UniversalHash::Code::kOwn)(bytes, before),
              UniversalHash(key, UniversalHash::Code::kLibrary)(bytes, before))
        << size;
  }
}

TEST(OurOwnGhash, HasTheLibrarysValuesUnderKeysOfOneBitAndAtAnyAlignment) {
  if (!Ghash::is_supported()) GTEST_SKIP() << "this processor lacks AVX2 or VPCLMULQDQ";
  const Buffer ones(700, 0xff);
  for (size_t bit = 0; bit < 128; ++bit) {
    Secret key{};
    key[bit / 8] = 1U << bit % 8;
    const Bytes bytes = Bytes(ones).subspan(bit);
    ASSERT_EQ(UniversalHash(key, UniversalHash::Code::kOwn)(bytes),
              UniversalHash(key, UniversalHash::Code::kLibrary)(bytes))
        << bit;
  }
}

TEST(APrivateHash, HasThePortableCodesValuesAtEveryLength) {
  if (PrivateHash::quickest() == PrivateHash::Code::kPortable) GTEST_SKIP() << "this processor lacks AVX2";
  Random random({2});
  const Buffer all = drawn_bytes(random, 1 << 16);
  for (size_t size = 0; size <= 2200; ++size) {
    const Secret key = random.secret();
    const Buffer bytes = drawn_part(random, all, size);
    ASSERT_EQ(PrivateHash(key)(bytes), PrivateHash(key, PrivateHash::Code::kPortable)(bytes)) << size;
  }
}

// The log keeps only the upper 56 bits of a packet's.
TEST(APrivateHash, TellsApartEveryFlippedBitAndEveryNumberOfZerosWithEitherCode) {
  for (const auto code : {PrivateHash::quickest(), PrivateHash::Code::kPortable}) {
    Random random({3});
    const PrivateHash hash(random.secret(), code);
    std::set<uint64_t> seen;
    for (size_t size = 0; size <= 2200; ++size) ASSERT_TRUE(seen.insert(hash(Buffer(size)) >> 8).second) << size;
    for (const size_t size : {24, 80, 81, 128, 129, 191, 1512, 2047, 2048, 2049}) {
      Buffer bytes = drawn_bytes(random, size);
      ASSERT_TRUE(seen.insert(hash(bytes) >> 8).second) << size;
      for (size_t bit = 0; bit < 8 * size; ++bit) {
        bytes[bit / 8] ^= 1U << bit % 8;
        ASSERT_TRUE(seen.insert(hash(bytes) >> 8).second) << size << ", bit " << bit;
        bytes[bit / 8] ^= 1U << bit % 8;
      }
    }
  }
}

// A sum of products would not, if two places had the same words of the key.
TEST(APrivateHash, NoticesAnyTwoPartsThatChangePlaces) {
  constexpr size_t kSize = 2048;
  constexpr size_t kPart = PrivateHash::kBlockBytes / 2;
  Random random({4});
  const PrivateHash hash(random.secret());
  const Buffer original = drawn_bytes(random, kSize);
  for (size_t first = 0; first < kSize; first += kPart) {
    for (size_t second = first + kPart; second < kSize; second += kPart) {
      Buffer bytes = original;
      std::swap_ranges(&bytes[first], &bytes[first + kPart], &bytes[second]);
      ASSERT_NE(hash(bytes), hash(original)) << first << " and " << second;
    }
  }
}

}  // namespace
}  // namespace tallymesh::crypto
