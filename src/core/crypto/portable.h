// What crypto/fast.h rests on where the processor is not x86-64: GCM and GHASH from Nettle, which uses arm64's
// instructions for them. They give the same bytes as the code for x86-64, where only the test that compares them
// includes this. See journal/decisions/arm64.md.
#pragma once

#include <nettle/gcm.h>
#include <sodium.h>

#include "base/codec.h"
#include "crypto/fast.h"

namespace tallymesh::crypto {

// As UniversalHash.
class PortableGhash {
 public:
  // GCM's hash key is what its cipher makes of zeros. So the "cipher" here only copies out the key.
  explicit PortableGhash(const Secret& key) {
    gcm_set_key(&key_, key.data(),
                [](const void* from, size_t size, uint8_t* to, const uint8_t*) { std::memcpy(to, from, size); });
  }

  UniversalHash::Value operator()(Bytes bytes, UniversalHash::Value before) const {
    gcm_ctx context{};
    store(context.x.b, before);
    gcm_update(&context, &key_, bytes.size(), bytes.data());
    return load<UniversalHash::Value>(context.x.b);
  }

 private:
  gcm_key key_{};
};

// As Gcm. Each call has its own state, so threads may share one.
class PortableGcm {
 public:
  explicit PortableGcm(const Secret& key) {
    aes128_set_encrypt_key(&aes_, key.data());
    gcm_set_key(&key_, &aes_, encrypt_blocks);
  }
  PortableGcm(const PortableGcm&) = delete;
  ~PortableGcm() {
    sodium_memzero(&aes_, sizeof aes_);
    sodium_memzero(&key_, sizeof key_);
  }

  // Both return the tag that the ciphertext should have.
  Gcm::Tag encrypt(const Gcm::Nonce& nonce, Bytes header, Bytes text, uint8_t* out) const {
    return run(gcm_encrypt, nonce, header, text, out);
  }
  Gcm::Tag decrypt(const Gcm::Nonce& nonce, Bytes header, Bytes text, uint8_t* out) const {
    return run(gcm_decrypt, nonce, header, text, out);
  }

 private:
  static void encrypt_blocks(const void* aes, size_t size, uint8_t* to, const uint8_t* from) {
    aes128_encrypt(static_cast<const aes128_ctx*>(aes), size, to, from);
  }
  Gcm::Tag run(decltype(&gcm_encrypt) crypt, const Gcm::Nonce& nonce, Bytes header, Bytes text, uint8_t* out) const {
    gcm_ctx context{};
    gcm_set_iv(&context, &key_, nonce.size(), nonce.data());
    gcm_update(&context, &key_, header.size(), header.data());
    crypt(&context, &key_, &aes_, encrypt_blocks, text.size(), out, text.data());
    Gcm::Tag tag{};
    gcm_digest(&context, &key_, &aes_, encrypt_blocks, tag.size(), tag.data());
    return tag;
  }

  aes128_ctx aes_{};
  gcm_key key_{};
};

// Whether this host's HighwayHash gives the values that x86-64 does. Debian 12's plain C++ one does not, and a router
// with other sums would be blamed for its summaries.
inline bool has_true_long_mac() {
  Buffer text;
  Secret key{1};
  while (text.size() <= 128) {
    store(&key.at(text.size() % 4 * sizeof(uint64_t)), LongMac(key)(text));
    text.push_back(key.front());
  }
  return LongMac(key)(text) == 0xbccbe06e568ebf3fU;
}

}  // namespace tallymesh::crypto
