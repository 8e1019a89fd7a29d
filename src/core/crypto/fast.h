// The symmetric primitives on a packet's path, from intel-ipsec-mb (GHASH, GCM), libsodium (SipHash) and HighwayHash.
// Processors other than x86-64 have crypto/portable.h for the first.
#pragma once

#include <algorithm>
#include <bit>
#include <memory>

#include "crypto/keys.h"

struct gcm_key_data;

namespace tallymesh::crypto {

// Throws std::runtime_error unless this processor has the instructions for them, as does making a key.
void require_instructions();

// GHASH under a uniformly random, secret key: a universal hash. Inputs that differ collide with negligible probability,
// but only as long as no output is revealed: compare outputs privately, or pass them through a ShortMac.
class UniversalHash {
 public:
  using Value = std::array<uint64_t, 2>;
  // Both give the same values. Our own is crypto/ghash.h.
  enum class Code : uint8_t { kLibrary, kOwn };
  static Code quickest();

  explicit UniversalHash(const Secret& key, Code code = quickest());

  // GHASH pads with zeros, so the caller must bind the lengths. `before` continues an earlier hash.
  Value operator()(Bytes bytes, Value before = {}) const;
  // See base/prefetch.h.
  void prefetch(size_t bytes) const;
  bool is_copy_of(const UniversalHash& other) const { return key_ == other.key_; }

 private:
  std::shared_ptr<const void> key_;  // a gcm_key_data or a Ghash
  Code code_;
};

// SipHash-2-4.
class ShortMac {
 public:
  explicit ShortMac(const Secret& key) { std::copy_n(key.begin(), key_.size(), key_.begin()); }
  uint64_t operator()(Bytes bytes) const;

 private:
  std::array<uint8_t, 16> key_{};
};

// HighwayHash with 64 bits of output: a pseudorandom function like ShortMac, that is quick on long inputs. Its key is
// small enough to lie beside what it is used for. It has had less study: see journal/decisions/hashes.md before any new
// use.
class LongMac {
 public:
  LongMac() = default;  // only to be assigned to
  explicit LongMac(const Secret& key) : key_(std::bit_cast<Key>(key)) {}
  uint64_t operator()(Bytes bytes) const;

 private:
  using Key = std::array<uint64_t, 4>;

  Key key_{};
};

// SipHash-2-4 with 128 bits of output.
class WideMac {
 public:
  using Value = std::array<uint8_t, 16>;
  explicit WideMac(const Secret& key) : key_(key) {}
  Value operator()(Bytes bytes) const;

 private:
  Secret key_;
};

// AEAD_AES_128_GCM_12 of RFC 5282. A nonce must never be used twice under one key. `out` has room for the text.
class Gcm {
 public:
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 12>;
  explicit Gcm(const Secret& key);

  Tag seal(const Nonce& nonce, Bytes header, Bytes plaintext, uint8_t* out) const;
  // If this fails, what it has written must not be used.
  bool open(const Nonce& nonce, Bytes header, Bytes ciphertext, Bytes tag, uint8_t* out) const;
  // Fetches ahead as much of the key as a text of this length needs.
  void prefetch(size_t bytes) const;
  bool is_copy_of(const Gcm& other) const { return key_ == other.key_; }

 private:
  std::shared_ptr<gcm_key_data> key_;
};

// Compares in constant time.
bool same(Bytes a, Bytes b);

}  // namespace tallymesh::crypto
