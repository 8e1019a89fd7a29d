#include "crypto/box.h"

#include <sodium.h>

namespace tallymesh::crypto {
namespace {

constexpr size_t kBoxNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr size_t kBoxOverhead = kBoxNonceBytes + crypto_aead_xchacha20poly1305_ietf_ABYTES;

}  // namespace

std::string Box::encrypt(Bytes text) const {
  Buffer box(text.size() + kBoxOverhead);
  crypto_generichash(box.data(), kBoxNonceBytes, text.data(), text.size(), nonce_key_.data(), nonce_key_.size());
  crypto_aead_xchacha20poly1305_ietf_encrypt(&box[kBoxNonceBytes], nullptr, text.data(), text.size(), nullptr, 0,
                                             nullptr, box.data(), key_.data());
  return std::string(as_text(box));
}

std::optional<std::string> Box::decrypt(Bytes box) const {
  if (box.size() < kBoxOverhead) return std::nullopt;
  Buffer text(box.size() - kBoxOverhead);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(text.data(), nullptr, nullptr, &box[kBoxNonceBytes],
                                                 box.size() - kBoxNonceBytes, nullptr, 0, box.data(), key_.data()) != 0)
    return std::nullopt;
  return std::string(as_text(text));
}

}  // namespace tallymesh::crypto
