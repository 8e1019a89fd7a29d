#include "crypto/keys.h"

#include <sodium.h>

#include <atomic>
#include <cstdlib>

#include "base/codec.h"

namespace tallymesh::crypto {
namespace {

thread_local Work work_done;
std::atomic<CachedCheck> cached_check = nullptr;

bool check_signature(const PublicKey& key, Bytes message, Bytes signature) {
  return signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
}

// Selects the fastest implementations for this processor, before main.
[[maybe_unused]] const bool kInitialised = sodium_init() >= 0 || (std::abort(), false);

}  // namespace

const Work& work() { return work_done; }

Digest sha256(Bytes bytes) {
  Digest digest;
  crypto_hash_sha256(digest.data(), bytes.data(), bytes.size());
  return digest;
}

Secret derive(const Secret& parent, std::string_view purpose, Bytes salt) {
  Buffer input(purpose.begin(), purpose.end());
  input.push_back(0);
  append(input, salt);
  Secret child;
  crypto_generichash(child.data(), child.size(), input.data(), input.size(), parent.data(), parent.size());
  return child;
}

ExchangeSecret::ExchangeSecret(const Secret& scalar) : scalar_(scalar) {
  crypto_scalarmult_base(public_.data(), scalar_.data());
}

std::optional<Secret> ExchangeSecret::diffie_hellman(const ExchangeKey& peer) const {
  ++work_done.key_exchanges;
  Secret point;
  return crypto_scalarmult(point.data(), scalar_.data(), peer.data()) == 0 ? std::optional(point) : std::nullopt;
}

SecretKey::SecretKey(const Secret& seed) : exchange_(derive(seed, "exchange")) {
  crypto_sign_seed_keypair(public_.data(), secret_.data(), seed.data());
}

std::string SecretKey::sign(Bytes message) const {
  ++work_done.signatures;
  std::array<uint8_t, crypto_sign_BYTES> signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_.data());
  return std::string(as_text(signature));
}

std::optional<Secret> SecretKey::shared_with(const ExchangeKey& peer) const {
  const auto point = exchange_.diffie_hellman(peer);
  if (!point) return std::nullopt;
  Buffer both;
  append(both, std::min(exchange_.public_key(), peer));
  append(both, std::max(exchange_.public_key(), peer));
  return derive(*point, "tallymesh pair", both);
}

bool verify(const PublicKey& key, Bytes message, Bytes signature) {
  ++work_done.verifications;
  const CachedCheck cached = cached_check;
  return cached ? cached(key, message, signature, check_signature) : check_signature(key, message, signature);
}

void set_cached_check(CachedCheck cached) { cached_check = cached; }

Secret Random::secret() {
  std::array<Secret, 2> drawn;
  randombytes_buf_deterministic(drawn.data(), sizeof drawn, state_.data());
  state_ = drawn[0];
  return drawn[1];
}

uint64_t Random::operator()() { return load<uint64_t>(secret().data()); }

}  // namespace tallymesh::crypto
