// The part of crypto/fast.h that is the same on every processor.
#include <sodium.h>

#include "base/codec.h"
#include "crypto/fast.h"

namespace tallymesh::crypto {

uint64_t ShortMac::operator()(Bytes bytes) const {
  std::array<uint8_t, crypto_shorthash_BYTES> tag;
  crypto_shorthash(tag.data(), bytes.data(), bytes.size(), key_.data());
  return load<uint64_t>(tag.data());
}

WideMac::Value WideMac::operator()(Bytes bytes) const {
  Value tag;
  crypto_shorthash_siphashx24(tag.data(), bytes.data(), bytes.size(), key_.data());
  return tag;
}

bool same(Bytes a, Bytes b) {
  if (a.size() != b.size()) return false;
  if (a.size() != sizeof(Gcm::Tag)) return sodium_memcmp(a.data(), b.data(), a.size()) == 0;  // goes byte by byte
  return ((load<uint64_t>(a.data()) ^ load<uint64_t>(b.data())) | (load<uint32_t>(&a[8]) ^ load<uint32_t>(&b[8]))) == 0;
}

}  // namespace tallymesh::crypto
