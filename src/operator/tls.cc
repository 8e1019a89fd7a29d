#include "operator/tls.h"

#include <stdexcept>

#include "operator/key_files.h"

namespace tallymesh::tls {
namespace {

void require(bool is_done) {
  if (!is_done) throw std::runtime_error("cannot set up TLS 1.3 with an Ed25519 key; check OpenSSL's configuration");
}

// Java refuses a certificate without an issuer and a subject. Every key has the same, so they tell a stranger nothing.
bool give_name(X509_NAME* name) {
  constexpr std::array<unsigned char, 4> kName{"key"};
  return X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, kName.data(), -1, -1, 0) == 1;
}

Owned<X509, X509_free> wrap(EVP_PKEY& key) {
  Owned<X509, X509_free> certificate(X509_new());
  X509* const raw = certificate.get();
  require(raw && ASN1_TIME_set(X509_getm_notBefore(raw), 0) && ASN1_TIME_set(X509_getm_notAfter(raw), 0) &&
          give_name(X509_get_subject_name(raw)) && give_name(X509_get_issuer_name(raw)) && X509_set_pubkey(raw, &key) &&
          X509_sign(raw, &key, nullptr));
  return certificate;
}

int check_peer(X509_STORE_CTX* shown, void* admits) {
  const auto key = key_in(X509_STORE_CTX_get0_cert(shown));
  if (key && (*static_cast<KeyTest*>(admits))(*key)) return 1;
  X509_STORE_CTX_set_error(shown, X509_V_ERR_CERT_REJECTED);
  return 0;
}

}  // namespace

Context make_context(const crypto::Secret& own_seed, KeyTest& admits) {
  Context context(SSL_CTX_new(TLS_method()));
  SSL_CTX* const raw = context.get();
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, own_seed.data(), own_seed.size()));
  require(raw && key && SSL_CTX_set_min_proto_version(raw, TLS1_3_VERSION) && SSL_CTX_set1_groups_list(raw, "X25519") &&
          SSL_CTX_use_certificate(raw, wrap(*key).get()) && SSL_CTX_use_PrivateKey(raw, key.get()));
  SSL_CTX_set_verify(raw, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(raw, check_peer, &admits);
  SSL_CTX_set_max_cert_list(raw, 4096);  // each certificate is costly to parse
  SSL_CTX_set_mode(raw, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(raw, 0);  // a session that is resumed shows no key
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  return context;
}

std::string pass_of(const crypto::PublicKey& client) {
  const crypto::Secret pass = crypto::derive(client, "NOC pass");
  return to_hex(Bytes(pass).first(16));
}

std::optional<crypto::PublicKey> key_in(const X509* certificate) {
  const EVP_PKEY* shown = certificate ? X509_get0_pubkey(certificate) : nullptr;
  if (!shown || EVP_PKEY_get_id(shown) != EVP_PKEY_ED25519) return std::nullopt;
  crypto::PublicKey key;
  size_t size = key.size();
  return EVP_PKEY_get_raw_public_key(shown, key.data(), &size) == 1 ? std::optional(key) : std::nullopt;
}

}  // namespace tallymesh::tls
