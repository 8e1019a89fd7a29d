// Noise_KK_25519_ChaChaPoly_SHA256, from revision 34 of the Noise Protocol Framework, over libsodium. Debian has no
// Noise library for C or C++. The names are the specification's.
//
//   -> e, es, ss
//   <- e, ee, se
#pragma once

#include "crypto/keys.h"

namespace tallymesh::crypto {

class NoiseKK {
 public:
  enum class Role : uint8_t { kInitiator, kResponder };
  struct Keys {
    Secret outgoing;
    Secret incoming;
  };

  NoiseKK(Role role, Bytes prologue, const ExchangeSecret& own, const ExchangeKey& peer);

  // The initiator writes and then reads, and the responder reads and then writes. Both are empty on failure, after
  // which the object is of no more use: read into a copy.
  std::optional<Buffer> write(Bytes payload, const Secret& ephemeral);
  std::optional<Buffer> read(Bytes message);

  // Once both messages have passed.
  Keys split() const;
  const Digest& hash() const { return h_; }

 private:
  void mix_hash(Bytes data);
  bool mix_key(const std::optional<ExchangeSecret>& own, const ExchangeKey& peer);

  Role role_;
  ExchangeSecret s_;
  std::optional<ExchangeSecret> e_;
  ExchangeKey rs_;
  ExchangeKey re_;
  Digest h_;
  Secret ck_;
  Secret k_{};  // each is used for one message, so its nonce is 0
};

}  // namespace tallymesh::crypto
