// NH adds a word of the key to each word of a block, multiplies those in pairs, and sums the products. The second pass
// takes the key from one block further on. In place of padding, the last block overlaps the one before.
#include "crypto/private_hash.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace tallymesh::crypto {
namespace {

using Passes = std::array<uint64_t, 2>;
constexpr size_t kNhBlock = PrivateHash::kBlockBytes;
constexpr size_t kNhWords = kNhBlock / sizeof(uint32_t);

Passes portable_passes(Bytes bytes, const uint32_t* key) {
  Passes sums{};
  for (size_t next = 0; next < bytes.size(); next += kNhBlock, key += kNhWords) {
    const auto words = load<std::array<uint32_t, kNhWords>>(&bytes[std::min(next, bytes.size() - kNhBlock)]);
    for (size_t pass = 0; pass < sums.size(); ++pass) {
      const auto term = [&](size_t word) -> uint64_t { return words[word] + key[pass * kNhWords + word]; };
      for (size_t word = 0; word < kNhWords / 2; ++word) sums[pass] += term(word) * term(word + kNhWords / 2);
    }
  }
  return sums;
}

#ifdef __x86_64__
[[gnu::target("avx2")]] __m256i eight_words_at(const void* at) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(at));
}

// Of one block, in four sums.
[[gnu::target("avx2")]] __m256i nh_products(const uint8_t* block, const uint32_t* key) {
  const __m256i a = _mm256_add_epi32(eight_words_at(block), eight_words_at(key));
  const __m256i b = _mm256_add_epi32(eight_words_at(block + kNhBlock / 2), eight_words_at(key + kNhWords / 2));
  return _mm256_add_epi64(_mm256_mul_epu32(a, b), _mm256_mul_epu32(_mm256_srli_epi64(a, 32), _mm256_srli_epi64(b, 32)));
}

[[gnu::target("avx2"), gnu::flatten]] Passes avx2_passes(Bytes bytes, const uint32_t* key) {
  __m256i first{};
  __m256i second{};
  for (size_t next = 0; next < bytes.size(); next += kNhBlock, key += kNhWords) {
    const uint8_t* block = &bytes[std::min(next, bytes.size() - kNhBlock)];
    first = _mm256_add_epi64(first, nh_products(block, key));
    second = _mm256_add_epi64(second, nh_products(block, key + kNhWords));
  }
  const __m256i both = _mm256_add_epi64(_mm256_unpacklo_epi64(first, second), _mm256_unpackhi_epi64(first, second));
  return std::bit_cast<Passes>(_mm_add_epi64(_mm256_castsi256_si128(both), _mm256_extracti128_si256(both, 1)));
}
#endif

Passes nh_passes([[maybe_unused]] PrivateHash::Code code, Bytes bytes, const uint32_t* key) {
#ifdef __x86_64__
  if (code == PrivateHash::Code::kAvx2) return avx2_passes(bytes, key);
#endif
  return portable_passes(bytes, key);
}

}  // namespace

PrivateHash::Code PrivateHash::quickest() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return Code::kAvx2;
#endif
  return Code::kPortable;
}

PrivateHash::PrivateHash(const Secret& key, Code code)
    : code_(code), short_(derive(key, "short")), longest_(derive(key, "longest")) {
  Random random(derive(key, "long"));
  auto words = std::make_shared<NhKey>();
  for (uint32_t& word : *words) word = static_cast<uint32_t>(random());
  key_ = std::move(words);
}

uint64_t PrivateHash::of_long(Bytes bytes) const {
  const Passes shortened = bytes.size() <= kMostNhBytes ? nh_passes(code_, bytes, key_->data()) : longest_(bytes);
  return short_(std::bit_cast<std::array<uint8_t, sizeof shortened>>(shortened), static_cast<uint32_t>(bytes.size()));
}

}  // namespace tallymesh::crypto
