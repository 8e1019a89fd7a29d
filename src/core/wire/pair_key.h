// What only two routers can compute, however far apart they are: seals on packets, and tags on reports.
#pragma once

#include "crypto/fast.h"
#include "wire/packet.h"

namespace tallymesh::wire {

// A cross-examination copy differs from a real packet in its seal alone, so only the egress can tell them apart.
enum class Sealed : uint8_t { kReal, kCopy, kForged };

class PairKey {
 public:
  // From SecretKey::shared_with.
  explicit PairKey(const crypto::Secret& shared);

  uint64_t seal(Bytes stamp, Bytes payload, Sealed as) const;
  Sealed check(const Packet& packet) const;
  uint64_t tag(Bytes bytes) const { return tag_(bytes); }

 private:
  uint64_t finish(const crypto::UniversalHash::Value& hash, size_t length, Sealed as) const;

  crypto::UniversalHash hash_;
  crypto::ShortMac seal_;
  crypto::ShortMac tag_;
};

}  // namespace tallymesh::wire
