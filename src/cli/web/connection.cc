#include "cli/web/connection.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <poll.h>

#include "operator/bad_input.h"
#include "operator/files.h"

namespace tallymesh::web {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLongestRequest = 16384;
constexpr std::chrono::milliseconds kPatience{5000};  // for all of a request, and for each part of the answer

tls::Context read_identity(const fs::path& certificate, const fs::path& key) {
  for (const fs::path& file : {certificate, key}) read_file(file);  // which says why if it cannot
  tls::Context context(SSL_CTX_new(TLS_server_method()));
  SSL_CTX* const raw = context.get();
  // 1.2 for proxies that speak no later one to what is behind them, and then only with forward secrecy.
  if (raw == nullptr || SSL_CTX_set_min_proto_version(raw, TLS1_2_VERSION) != 1 ||
      SSL_CTX_set_cipher_list(raw, "ECDHE+AESGCM:ECDHE+CHACHA20") != 1)
    throw std::runtime_error("cannot set up TLS; check OpenSSL's configuration");
  SSL_CTX_set_options(raw, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(raw, 0);
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(raw, SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_CTX_set_default_passwd_cb(raw, [](char*, int, int, void*) { return -1; });  // or it would ask the terminal
  if (SSL_CTX_use_certificate_chain_file(raw, certificate.c_str()) != 1)
    throw BadInput(certificate, "this is no certificate in PEM, or its key is too weak; give the server's own first");
  if (SSL_CTX_use_PrivateKey_file(raw, key.c_str(), SSL_FILETYPE_PEM) != 1 || SSL_CTX_check_private_key(raw) != 1)
    throw BadInput(key, "this lacks the certificate's private key, in PEM and with no passphrase; see --tls-key");
  return context;
}

}  // namespace

ServerIdentity::ServerIdentity(fs::path certificate, fs::path key)
    : certificate_(std::move(certificate)),
      key_(std::move(key)),
      read_as_of_(dates()),
      context_(read_identity(certificate_, key_)) {}

ServerIdentity::Dates ServerIdentity::dates() const {
  std::error_code absent;
  return {fs::last_write_time(certificate_, absent), fs::last_write_time(key_, absent)};
}

TlsSession ServerIdentity::new_session() {
  const std::scoped_lock lock(mutex_);
  if (const Dates now = dates(); now != read_as_of_) {
    try {
      context_ = read_identity(certificate_, key_);
      read_as_of_ = now;
    } catch (const std::exception&) {  // a renewal may have replaced only one of the two so far
      ERR_clear_error();
    }
  }
  return TlsSession(SSL_new(context_.get()));
}

Connection::Connection(socket_t socket, TlsSession session)
    : socket_(socket),
      session_(std::move(session)),
      left_(kLongestRequest),
      deadline_(std::chrono::steady_clock::now() + kPatience) {
  has_failed_ = ::fcntl(socket_, F_SETFL, O_NONBLOCK) != 0 || (session_ && SSL_set_fd(session_.get(), socket_) != 1);
  if (session_) SSL_set_accept_state(session_.get());
}

Connection::~Connection() {
  if (session_ && !has_failed_) SSL_shutdown(session_.get());
}

ssize_t Connection::read(char* into, size_t size) {
  const int most = static_cast<int>(std::min(size, left_));
  if (most == 0) return -1;
  const auto attempt = [&] { return session_ ? SSL_read(session_.get(), into, most) : ::recv(socket_, into, most, 0); };
  const ssize_t got = persist(attempt, POLLIN, deadline_);
  left_ -= std::max<ssize_t>(got, 0);
  return got;
}

ssize_t Connection::write(const char* from, size_t size) {
  const int most = static_cast<int>(std::min<size_t>(size, INT_MAX));
  const auto attempt = [&] {
    return session_ ? SSL_write(session_.get(), from, most) : ::send(socket_, from, most, MSG_NOSIGNAL);
  };
  return most == 0 ? 0 : persist(attempt, POLLOUT, std::chrono::steady_clock::now() + kPatience);
}

ssize_t Connection::persist(const std::function<ssize_t()>& attempt, short events, Deadline deadline) {
  while (!has_failed_) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (left.count() <= 0) break;
    ERR_clear_error();
    const ssize_t done = attempt();
    if (done > 0) return done;
    pollfd wanted{socket_, events};
    if (session_) {
      const int error = SSL_get_error(session_.get(), static_cast<int>(done));
      has_failed_ = error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE;
      wanted.events = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    } else if (done == 0 || errno != EAGAIN) {
      return done;
    }
    if (!has_failed_) ::poll(&wanted, 1, static_cast<int>(left.count()));
  }
  return -1;
}

}  // namespace tallymesh::web
