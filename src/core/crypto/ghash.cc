// By way of POLYVAL, which is GHASH with each block's bytes reversed: RFC 8452, appendix A.
#include "crypto/ghash.h"

#include <immintrin.h>

#include "base/codec.h"

#define TALLYMESH_CARRYLESS [[gnu::target("avx2,pclmul,vpclmulqdq")]]

namespace tallymesh::crypto {
namespace {

using Block = __m128i;
using TwoBlocks = __m256i;
constexpr size_t kBlock = sizeof(Block);

// Reverses the last `count` bytes into the first places of a padded block.
TALLYMESH_CARRYLESS Block reversed(Block block, size_t count = kBlock) {
  static constexpr std::array<int8_t, 2 * kBlock> kOrder{-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1,
                                                         15, 14, 13, 12, 11, 10, 9,  8,  7,  6,  5,  4,  3,  2,  1,  0};
  return _mm_shuffle_epi8(block, load<Block>(reinterpret_cast<const uint8_t*>(&kOrder[count])));
}

// A sum of products that is not yet reduced. Each takes three multiplications, as Karatsuba's.
class Products {
 public:
  TALLYMESH_CARRYLESS void add(TwoBlocks a, TwoBlocks b) {
    low_ ^= _mm256_clmulepi64_epi128(a, b, 0x00);
    high_ ^= _mm256_clmulepi64_epi128(a, b, 0x11);
    mixed_ ^= _mm256_clmulepi64_epi128(a ^ _mm256_bsrli_epi128(a, 8), b ^ _mm256_bsrli_epi128(b, 8), 0x00);
  }
  TALLYMESH_CARRYLESS void add(Block a, const Ghash::Value& b) {
    add(_mm256_zextsi128_si256(a), _mm256_zextsi128_si256(std::bit_cast<Block>(b)));
  }

  // Times x^-128, modulo x^128 + x^127 + x^126 + x^121 + 1.
  TALLYMESH_CARRYLESS Block reduced() const {
    const TwoBlocks middle = mixed_ ^ low_ ^ high_;
    Block low = sum_of(low_ ^ _mm256_bslli_epi128(middle, 8));
    const Block polynomial = _mm_cvtsi64_si128(static_cast<int64_t>(0xc200'0000'0000'0000));
    for (int word = 0; word < 2; ++word)
      low = _mm_shuffle_epi32(low, 0x4e) ^ _mm_clmulepi64_si128(low, polynomial, 0x00);
    return low ^ sum_of(high_ ^ _mm256_bsrli_epi128(middle, 8));
  }

 private:
  TALLYMESH_CARRYLESS static Block sum_of(TwoBlocks two) {
    return _mm256_castsi256_si128(two) ^ _mm256_extracti128_si256(two, 1);
  }

  TwoBlocks low_{};
  TwoBlocks high_{};
  TwoBlocks mixed_{};
};

TALLYMESH_CARRYLESS void make_powers(const Secret& key, std::span<Ghash::Value> powers) {
  const auto hash_key = std::bit_cast<__uint128_t>(reversed(load<Block>(key.data())));
  const __uint128_t overflow = -(hash_key >> 127) & (__uint128_t{0xc2} << 120 | 1);
  powers.back() = std::bit_cast<Ghash::Value>(hash_key << 1 ^ overflow);
  for (size_t at = powers.size() - 1; at > 0; --at) {
    Products next;
    next.add(std::bit_cast<Block>(powers[at]), powers.back());
    powers[at - 1] = std::bit_cast<Ghash::Value>(next.reduced());
  }
}

// There is a power for each block. A whole block before the end must be readable.
TALLYMESH_CARRYLESS [[gnu::flatten]] inline Block hash_group(Block before, Bytes bytes, const Ghash::Value* power) {
  const TwoBlocks reversal =
      _mm256_broadcastsi128_si256(_mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
  Products sum;
  for (; bytes.size() >= 2 * kBlock; bytes = bytes.subspan(2 * kBlock), power += 2) {
    const TwoBlocks two =
        _mm256_shuffle_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(bytes.data())), reversal);
    sum.add(two ^ _mm256_zextsi128_si256(std::exchange(before, Block{})),
            _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(power)));
  }
  while (!bytes.empty()) {
    const size_t count = std::min(bytes.size(), kBlock);
    bytes = bytes.subspan(count);
    sum.add(reversed(load<Block>(bytes.data() - kBlock), count) ^ std::exchange(before, Block{}), *power++);
  }
  return sum.reduced();
}

TALLYMESH_CARRYLESS Ghash::Value hash_all(Ghash::Value before, Bytes bytes, std::span<const Ghash::Value> powers) {
  std::array<uint8_t, kBlock> only{};
  if (bytes.size() < kBlock) bytes = {std::copy_backward(bytes.begin(), bytes.end(), only.end()), only.end()};
  Block hash = reversed(_mm_set_epi64x(static_cast<int64_t>(before[1]), static_cast<int64_t>(before[0])));
  while (!bytes.empty()) {
    const Bytes group = bytes.first(std::min(bytes.size(), powers.size_bytes()));
    hash = hash_group(hash, group, powers.last((group.size() + kBlock - 1) / kBlock).data());
    bytes = bytes.subspan(group.size());
  }
  return std::bit_cast<Ghash::Value>(reversed(hash));
}

}  // namespace

bool Ghash::is_supported() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq"); }

Ghash::Ghash(const Secret& key) { make_powers(key, powers_); }

Ghash::Value Ghash::operator()(Bytes bytes, Value before) const { return hash_all(before, bytes, powers_); }

}  // namespace tallymesh::crypto
