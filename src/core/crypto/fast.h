// The symmetric primitives on a packet's path, from intel-ipsec-mb (GHASH, GMAC) and libsodium (SipHash).
#pragma once

#include <memory>

#include "crypto/keys.h"

struct gcm_key_data;

namespace tallymesh::crypto {

// GHASH under a uniformly random, secret key: a universal hash. Inputs that differ collide with negligible probability,
// but only as long as no output is revealed: compare outputs privately, or pass them through a ShortMac.
class UniversalHash {
 public:
  using Value = std::array<uint64_t, 2>;
  explicit UniversalHash(const Secret& key);

  // GHASH pads with zeros, so the caller must bind the lengths. `before` continues an earlier hash.
  Value operator()(Bytes bytes, Value before = {}) const;

 private:
  std::shared_ptr<gcm_key_data> key_;
};

// SipHash-2-4.
class ShortMac {
 public:
  explicit ShortMac(const Secret& key) : key_(key) {}
  uint64_t operator()(Bytes bytes) const;

 private:
  Secret key_;
};

// AES-128-GMAC. A nonce must never be used twice under one key.
class Gmac {
 public:
  using Tag = std::array<uint8_t, 12>;
  explicit Gmac(const Secret& key);

  Tag operator()(uint64_t nonce, Bytes bytes) const;
  bool check(uint64_t nonce, Bytes bytes, Bytes tag) const;

 private:
  std::shared_ptr<gcm_key_data> key_;
};

// Compares in constant time.
bool same(Bytes a, Bytes b);

}  // namespace tallymesh::crypto
