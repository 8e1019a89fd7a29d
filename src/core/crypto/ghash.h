// GHASH (NIST SP 800-38D) on 256-bit registers. It has the values of intel-ipsec-mb's, which uses registers wider than
// 128 bits only together with AVX-512. Use it through UniversalHash, which chooses. See
// journal/decisions/vector-hashes.md.
#pragma once

#include "base/prefetch.h"
#include "crypto/keys.h"

namespace tallymesh::crypto {

class Ghash {
 public:
  using Value = std::array<uint64_t, 2>;
  // Four cache lines. Twice as many would save 4% of the multiplications, and a link's key is seldom in the cache.
  static constexpr size_t kPowers = 16;

  // By this processor. If not, none may be made.
  static bool is_supported();
  // The hash key is its first 16 bytes.
  explicit Ghash(const Secret& key);

  Value operator()(Bytes bytes, Value before) const;
  void prefetch(size_t bytes) const {
    const auto needed = std::span(powers_).last(std::min(bytes / sizeof(Value) + 1, kPowers));
    prefetch_memory(needed.data(), needed.size_bytes());
  }

 private:
  alignas(kCacheLine) std::array<Value, kPowers> powers_{};  // of the key, the highest first
};

}  // namespace tallymesh::crypto
