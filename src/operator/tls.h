// The channel between a NOC and a router: TLS 1.3, in which each end is known by its Ed25519 key alone. OpenSSL 3.0
// cannot send a bare key, so it goes in an X.509 certificate that says nothing else, and whose chain nobody checks.
// What TLS and X.509 sign never begins as Tallymesh's messages do, so a router's own key can serve.
#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <memory>

#include "crypto/keys.h"

namespace tallymesh::tls {

template <typename Object, void (*Free)(Object*)>
using Owned = std::unique_ptr<Object, std::integral_constant<decltype(Free), Free>>;
using Context = Owned<SSL_CTX, SSL_CTX_free>;

using KeyTest = std::function<bool(const crypto::PublicKey&)>;

// For either end. A handshake fails unless the peer holds a key that `admits`, which must outlive the context.
Context make_context(const crypto::Secret& own_seed, KeyTest& admits);

// A client gives this as the server's name, in its first message. It admits nobody, but a stranger cannot make one, so
// the router can serve that handshake however many strangers call.
std::string pass_of(const crypto::PublicKey& client);

// Empty unless there is a certificate, for an Ed25519 key.
std::optional<crypto::PublicKey> key_in(const X509* certificate);

}  // namespace tallymesh::tls
