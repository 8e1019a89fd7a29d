// By way of POLYVAL, which is GHASH with each block's bytes reversed: RFC 8452, appendix A. No branch and no address
// depends on the key or the text.
#include "crypto/ghash.h"

#include <bit>
#include <utility>

#include "base/codec.h"
#include "base/invariant.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TALLYMESH_CARRYLESS [[gnu::target("avx2,pclmul,vpclmulqdq")]]

namespace tallymesh::crypto {
namespace {

using Block = __m128i;
using TwoBlocks = __m256i;
constexpr size_t kBlock = sizeof(Block);
constexpr size_t kGroup = Ghash::kPowers * kBlock;

// The 16 from place n on reverse a block's last n bytes, and pad them.
constexpr std::array<uint8_t, 2 * kBlock> kReversals{128, 128, 128, 128, 128, 128, 128, 128, 128, 128, 128,
                                                     128, 128, 128, 128, 128, 15,  14,  13,  12,  11,  10,
                                                     9,   8,   7,   6,   5,   4,   3,   2,   1,   0};

TALLYMESH_CARRYLESS Block block_at(const void* at) { return _mm_loadu_si128(static_cast<const __m128i_u*>(at)); }
TALLYMESH_CARRYLESS TwoBlocks two_at(const void* at) { return _mm256_loadu_si256(static_cast<const __m256i_u*>(at)); }

TALLYMESH_CARRYLESS Block reversed(Block block, size_t last_bytes = kBlock) {
  return _mm_shuffle_epi8(block, block_at(&kReversals[last_bytes]));
}

TALLYMESH_CARRYLESS TwoBlocks two_reversed(const uint8_t* at) {
  return _mm256_shuffle_epi8(two_at(at), _mm256_broadcastsi128_si256(block_at(&kReversals[kBlock])));
}

// A sum of products that is not yet reduced. Multiplications are what the processor is short of, so each product takes
// three, as Karatsuba's.
class Products {
 public:
  TALLYMESH_CARRYLESS void add(TwoBlocks a, TwoBlocks b) {
    low_ ^= _mm256_clmulepi64_epi128(a, b, 0x00);
    high_ ^= _mm256_clmulepi64_epi128(a, b, 0x11);
    mixed_ ^= _mm256_clmulepi64_epi128(a ^ _mm256_bsrli_epi128(a, 8), b ^ _mm256_bsrli_epi128(b, 8), 0x00);
    asm("" : "+x"(low_), "+x"(high_), "+x"(mixed_));  // or GCC puts the sums off, and runs out of registers
  }
  TALLYMESH_CARRYLESS void add(Block a, Block b) { add(_mm256_zextsi128_si256(a), _mm256_zextsi128_si256(b)); }

  // Times x^-128, modulo x^128 + x^127 + x^126 + x^121 + 1.
  TALLYMESH_CARRYLESS Block reduced() const {
    const TwoBlocks middle = mixed_ ^ low_ ^ high_;
    Block low = sum_of(low_ ^ _mm256_bslli_epi128(middle, 8));
    const Block polynomial = _mm_cvtsi64_si128(static_cast<int64_t>(0xc200'0000'0000'0000));
    low = _mm_shuffle_epi32(low, 0x4e) ^ _mm_clmulepi64_si128(low, polynomial, 0x00);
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
  const auto hash_key = std::bit_cast<__uint128_t>(reversed(block_at(key.data())));
  const __uint128_t overflow = -(hash_key >> 127) & (__uint128_t{0xc2} << 120 | 1);
  powers.back() = std::bit_cast<Ghash::Value>(hash_key << 1 ^ overflow);
  for (size_t at = powers.size() - 1; at > 0; --at) {
    Products next;
    next.add(block_at(&powers[at]), block_at(&powers.back()));
    powers[at - 1] = std::bit_cast<Ghash::Value>(next.reduced());
  }
}

// The hash so far comes in last, so the other products need not wait for it.
TALLYMESH_CARRYLESS Block hash_group(Block before, const uint8_t* group, const Ghash::Value* powers) {
  Products sum;
#pragma GCC unroll 8
  for (size_t at = 2; at < Ghash::kPowers; at += 2) sum.add(two_reversed(group + at * kBlock), two_at(powers + at));
  sum.add(two_reversed(group) ^ _mm256_zextsi128_si256(before), two_at(powers));
  return sum.reduced();
}

// Of less than a group, with a power for each block. The 16 bytes before its end must be readable.
TALLYMESH_CARRYLESS Block hash_rest(Block before, Bytes rest, const Ghash::Value* power) {
  Products sum;
  for (; rest.size() >= 2 * kBlock; rest = rest.subspan(2 * kBlock), power += 2)
    sum.add(two_reversed(rest.data()) ^ _mm256_zextsi128_si256(std::exchange(before, Block{})), two_at(power));
  while (!rest.empty()) {
    const size_t count = std::min(rest.size(), kBlock);
    rest = rest.subspan(count);
    sum.add(reversed(block_at(rest.data() - kBlock), count) ^ std::exchange(before, Block{}), block_at(power++));
  }
  return sum.reduced();
}

TALLYMESH_CARRYLESS [[gnu::flatten]] Ghash::Value hash_all(Ghash::Value before, Bytes bytes,
                                                           std::span<const Ghash::Value> powers) {
  std::array<uint8_t, kBlock> only{};
  if (bytes.size() < kBlock) bytes = {std::copy_backward(bytes.begin(), bytes.end(), only.end()), only.end()};
  Block hash = reversed(_mm_set_epi64x(static_cast<int64_t>(before[1]), static_cast<int64_t>(before[0])));
  for (; bytes.size() >= kGroup; bytes = bytes.subspan(kGroup)) hash = hash_group(hash, bytes.data(), powers.data());
  if (!bytes.empty()) hash = hash_rest(hash, bytes, powers.last((bytes.size() + kBlock - 1) / kBlock).data());
  return std::bit_cast<Ghash::Value>(reversed(hash));
}

}  // namespace

bool Ghash::is_supported() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq"); }

Ghash::Ghash(const Secret& key) {
  INVARIANT(is_supported());
  make_powers(key, powers_);
}

Ghash::Value Ghash::operator()(Bytes bytes, Value before) const { return hash_all(before, bytes, powers_); }

}  // namespace tallymesh::crypto

#else

namespace tallymesh::crypto {

bool Ghash::is_supported() { return false; }
Ghash::Ghash(const Secret&) { INVARIANT(is_supported()); }
Ghash::Value Ghash::operator()(Bytes, Value before) const { return before; }

}  // namespace tallymesh::crypto

#endif
