#include "crypto/noise.h"

#include <sodium.h>

#include "base/codec.h"

namespace tallymesh::crypto {
namespace {

using Nonce = std::array<uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES>;

Secret hmac(const Secret& key, Bytes data) {
  Secret tag;
  crypto_auth_hmacsha256(tag.data(), data.data(), data.size(), key.data());
  return tag;
}

std::pair<Secret, Secret> hkdf(const Secret& chaining_key, Bytes material) {
  const Secret key = hmac(chaining_key, material);
  const Secret first = hmac(key, Buffer{1});
  Buffer more(first.begin(), first.end());
  more.push_back(2);
  return {first, hmac(key, more)};
}

}  // namespace

NoiseKK::NoiseKK(Role role, Bytes prologue, const ExchangeSecret& own, const ExchangeKey& peer)
    : role_(role), s_(own), rs_(peer), h_(load<Digest>(as_bytes("Noise_KK_25519_ChaChaPoly_SHA256").data())), ck_(h_) {
  const bool is_initiator = role == Role::kInitiator;
  mix_hash(prologue);
  mix_hash(is_initiator ? s_.public_key() : rs_);
  mix_hash(is_initiator ? rs_ : s_.public_key());
}

void NoiseKK::mix_hash(Bytes data) {
  Buffer both(h_.begin(), h_.end());
  append(both, data);
  h_ = sha256(both);
}

bool NoiseKK::mix_key(const std::optional<ExchangeSecret>& own, const ExchangeKey& peer) {
  const auto point = own ? own->diffie_hellman(peer) : std::nullopt;
  if (point) std::tie(ck_, k_) = hkdf(ck_, *point);
  return point.has_value();
}

std::optional<Buffer> NoiseKK::write(Bytes payload, const Secret& ephemeral) {
  const ExchangeKey e = e_.emplace(ephemeral).public_key();
  mix_hash(e);
  if (!(role_ == Role::kInitiator ? mix_key(e_, rs_) && mix_key(s_, rs_) : mix_key(e_, re_) && mix_key(e_, rs_))) {
    return std::nullopt;
  }
  Buffer message(e.begin(), e.end());
  message.resize(e.size() + payload.size() + crypto_aead_chacha20poly1305_ietf_ABYTES);
  crypto_aead_chacha20poly1305_ietf_encrypt(&message[e.size()], nullptr, payload.data(), payload.size(), h_.data(),
                                            h_.size(), nullptr, Nonce().data(), k_.data());
  mix_hash(Bytes(message).subspan(e.size()));
  return message;
}

std::optional<Buffer> NoiseKK::read(Bytes message) {
  if (message.size() < re_.size() + crypto_aead_chacha20poly1305_ietf_ABYTES) return std::nullopt;
  re_ = load<ExchangeKey>(message.data());
  mix_hash(re_);
  if (!(role_ == Role::kResponder ? mix_key(s_, re_) && mix_key(s_, rs_) : mix_key(e_, re_) && mix_key(s_, re_))) {
    return std::nullopt;
  }
  const Bytes ciphertext = message.subspan(re_.size());
  Buffer payload(ciphertext.size() - crypto_aead_chacha20poly1305_ietf_ABYTES);
  if (crypto_aead_chacha20poly1305_ietf_decrypt(payload.data(), nullptr, nullptr, ciphertext.data(), ciphertext.size(),
                                                h_.data(), h_.size(), Nonce().data(), k_.data()) != 0) {
    return std::nullopt;
  }
  mix_hash(ciphertext);
  return payload;
}

NoiseKK::Keys NoiseKK::split() const {
  const auto [first, second] = hkdf(ck_, as_bytes(""));
  return role_ == Role::kInitiator ? Keys{first, second} : Keys{second, first};
}

}  // namespace tallymesh::crypto
