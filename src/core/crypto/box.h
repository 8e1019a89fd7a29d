// Encrypts what its owner alone will read again, with XChaCha20-Poly1305. The nonce is a keyed hash of the text, so no
// counter and no randomness can repeat after a restore. Equal texts give equal boxes, and that is all that they show.
#pragma once

#include "crypto/keys.h"

namespace tallymesh::crypto {

class Box {
 public:
  explicit Box(const Secret& secret) : key_(derive(secret, "box key")), nonce_key_(derive(secret, "box nonce")) {}

  std::string encrypt(Bytes text) const;
  // Empty unless encrypt() made it, with this secret.
  std::optional<std::string> decrypt(Bytes box) const;

 private:
  Secret key_;
  Secret nonce_key_;
};

}  // namespace tallymesh::crypto
