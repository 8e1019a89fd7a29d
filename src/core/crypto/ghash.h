// GHASH (NIST SP 800-38D) on 256-bit registers. It has the values of intel-ipsec-mb's, which takes twice as long
// unless the processor has AVX-512. See journal/packet-pipeline.md.
#pragma once

#include "base/prefetch.h"
#include "crypto/keys.h"

namespace tallymesh::crypto {

class Ghash {
 public:
  using Value = std::array<uint64_t, 2>;

  // By this processor. If not, none may be made.
  static bool is_supported();
  // The hash key is its first 16 bytes.
  explicit Ghash(const Secret& key);

  Value operator()(Bytes bytes, Value before) const;
  void expect(size_t bytes) const {
    const auto needed = std::span(powers_).last(std::min(bytes / sizeof(Value) + 1, powers_.size()));
    prefetch(needed.data(), needed.size_bytes());
  }

 private:
  alignas(kCacheLine) std::array<Value, 16> powers_{};  // of the key, the highest first
};

}  // namespace tallymesh::crypto
