// Identities: an Ed25519 key to sign with, an X25519 key to agree on secrets with, and SHA-256. Thin over libsodium.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/types.h"

namespace tallymesh::crypto {

using Digest = std::array<uint8_t, 32>;
using Secret = std::array<uint8_t, 32>;
using PublicKey = std::array<uint8_t, 32>;
struct ExchangeKey : std::array<uint8_t, 32> {};

struct PublicKeys {
  PublicKey signing{};
  ExchangeKey exchange{};
};

Digest sha256(Bytes bytes);

// A secret for one purpose, from which neither `parent` nor its other children can be learned.
Secret derive(const Secret& parent, std::string_view purpose, Bytes salt = {});

class ExchangeSecret {
 public:
  explicit ExchangeSecret(const Secret& scalar);

  const ExchangeKey& public_key() const { return public_; }
  // Empty if `peer` is not a usable key.
  std::optional<Secret> diffie_hellman(const ExchangeKey& peer) const;

 private:
  Secret scalar_;
  ExchangeKey public_;
};

// Both keys come from one seed, so that the operator has one file to guard. Neither can be found from the other.
class SecretKey {
 public:
  explicit SecretKey(const Secret& seed);

  const PublicKey& public_key() const { return public_; }
  PublicKeys public_keys() const { return {public_, exchange_.public_key()}; }
  const ExchangeSecret& exchange() const { return exchange_; }
  std::string sign(Bytes message) const;

  // The same value at both ends. Empty if `peer` is not a usable key.
  std::optional<Secret> shared_with(const ExchangeKey& peer) const;

 private:
  PublicKey public_;
  std::array<uint8_t, 64> secret_;
  ExchangeSecret exchange_;
};

bool verify(const PublicKey& key, Bytes message, Bytes signature);

// A process with many routers may put a cache before the real check. Each call of verify() still counts as work.
using Check = bool (*)(const PublicKey& key, Bytes message, Bytes signature);
using CachedCheck = bool (*)(const PublicKey& key, Bytes message, Bytes signature, Check check);
void set_cached_check(CachedCheck cached);

// Public-key operations made by this thread so far. The simulator charges time for them.
struct Work {
  uint64_t signatures = 0;
  uint64_t verifications = 0;
  uint64_t key_exchanges = 0;
};
const Work& work();

// Unpredictable to anyone without the seed, and repeatable with it. Its state does not reveal the secrets that it
// gave before, as the keys of past sessions rest on those. Meets UniformRandomBitGenerator.
class Random {
 public:
  using result_type = uint64_t;
  explicit Random(const Secret& seed) : state_(seed) {}

  Secret secret();
  uint64_t operator()();
  uint64_t below(uint64_t bound) { return (*this)() % bound; }
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }

 private:
  Secret state_;
};

}  // namespace tallymesh::crypto
