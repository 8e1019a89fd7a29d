// OpenSSL's SHA-256, which uses the processor's instructions for it, as libsodium's does not.
#pragma once

#define OPENSSL_SUPPRESS_DEPRECATED  // the successors of these calls allocate for each message
#include <openssl/sha.h>

#include "crypto/keys.h"

namespace tallymesh::bench {

inline crypto::Digest fast_sha256(Bytes bytes) {
  crypto::Digest digest;
  SHA256_CTX state;
  SHA256_Init(&state);
  SHA256_Update(&state, bytes.data(), bytes.size());
  SHA256_Final(digest.data(), &state);
  return digest;
}

}  // namespace tallymesh::bench
