// The part of fast.cc that arm64 cannot share with x86-64.
#ifndef __x86_64__

#include <highwayhash/highwayhash_target.h>

#include <stdexcept>

#include "crypto/portable.h"

// The name is intel-ipsec-mb's.
struct gcm_key_data : tallymesh::crypto::PortableGcm {
  using PortableGcm::PortableGcm;
};

namespace tallymesh::crypto {

void require_instructions() {
  static const bool is_sound = has_true_long_mac();
  if (!is_sound) throw std::runtime_error("this host's libhighwayhash computes wrong values; install Debian's");
}

UniversalHash::Code UniversalHash::quickest() { return Code::kLibrary; }

UniversalHash::UniversalHash(const Secret& key, Code code) : key_(std::make_shared<PortableGhash>(key)), code_(code) {
  require_instructions();
}

void UniversalHash::prefetch(size_t /*bytes*/) const {}

UniversalHash::Value UniversalHash::operator()(Bytes bytes, Value before) const {
  return (*static_cast<const PortableGhash*>(key_.get()))(bytes, before);
}

uint64_t LongMac::operator()(Bytes bytes) const {
  const highwayhash::HHKey key{key_[0], key_[1], key_[2], key_[3]};
  uint64_t value = 0;
  highwayhash::HighwayHash<HH_TARGET_NEON>()(key, as_text(bytes).data(), bytes.size(), &value);
  return value;
}

Gcm::Gcm(const Secret& key) : key_(std::make_shared<gcm_key_data>(key)) {}

Gcm::Tag Gcm::seal(const Nonce& nonce, Bytes header, Bytes plaintext, uint8_t* out) const {
  return key_->encrypt(nonce, header, plaintext, out);
}

bool Gcm::open(const Nonce& nonce, Bytes header, Bytes ciphertext, Bytes tag, uint8_t* out) const {
  return same(key_->decrypt(nonce, header, ciphertext, out), tag);
}

void Gcm::prefetch(size_t /*bytes*/) const {}

}  // namespace tallymesh::crypto

#endif
