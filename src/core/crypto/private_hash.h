// A universal hash of whole packets, for fingerprints whose key and values never leave the router.
//
// Two inputs that differ, and were chosen without sight of any value, agree in any n bits with a chance of at most
// 2^-n + 2^-64. So does one value with another XOR a constant. An input is first shortened to 128 bits:
//
//   up to 80 bytes      by ShortHash's own NH, on 64-bit words                        2^-64
//   up to 2,048 bytes   by two passes of NH on 32-bit words, as in UMAC (RFC 4418)    2^-64
//   up to 64 KiB        by GHASH                                                      2^-116
//
// The figures bound a collision between inputs of one length. ShortHash's multiply-shift, which is strongly universal,
// then takes those bits and the length. journal/decisions/vector-hashes.md has the argument.
#pragma once

#include "base/prefetch.h"
#include "crypto/fast.h"
#include "crypto/short_hash.h"

namespace tallymesh::crypto {

class PrivateHash {
 public:
  // Both give the same values.
  enum class Code : uint8_t { kPortable, kAvx2 };
  static Code quickest();

  explicit PrivateHash(const Secret& key, Code code = quickest());

  uint64_t operator()(Bytes bytes) const { return bytes.size() <= kShortBytes ? short_(bytes) : of_long(bytes); }

  static constexpr size_t kBlockBytes = 64;

 private:
  static constexpr size_t kShortBytes = 80;
  static constexpr size_t kMostNhBytes = 2048;

  uint64_t of_long(Bytes bytes) const;

  struct alignas(kCacheLine) NhKey : std::array<uint32_t, (kMostNhBytes + kBlockBytes) / sizeof(uint32_t)> {};

  Code code_;
  std::shared_ptr<const NhKey> key_;  // apart, so that it does not lie between its owner's busy fields
  ShortHash<kShortBytes> short_;
  UniversalHash longest_;
};

}  // namespace tallymesh::crypto
