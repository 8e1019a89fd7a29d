#include "operator/noc_client.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/err.h>

#include "operator/key_files.h"
#include "wire/certificate.h"

namespace tallymesh {
namespace {

using Patience = std::chrono::milliseconds;

// A command asks in many rounds, and a router that is dark must not cost each of them a timeout.
constexpr auto kSilenceRemembered = 10s;

Descriptor dial(const Endpoint& to, Patience patience) {
  const addrinfo numeric{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(to_text(to.address).c_str(), std::to_string(to.port).c_str(), &numeric, &found) != 0)
    throw Unreachable("this host cannot use that address");
  const tls::Owned<addrinfo, ::freeaddrinfo> address(found);
  Descriptor socket = open_stream(address->ai_family, patience);
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  const int result = ::connect(socket.get(), address->ai_addr, address->ai_addrlen);
  if (result < 0 && errno == EINPROGRESS) errno = ETIMEDOUT;
  checked(result, "connect");
  return socket;
}

// OpenSSL works on memory here. On a socket it would raise SIGPIPE, and wait for ever for a peer that drips.
class TlsStream {
 public:
  TlsStream(Descriptor socket, SSL_CTX& context, const std::string& pass, Patience patience)
      : socket_(std::move(socket)), patience_(patience), ssl_(SSL_new(&context)) {
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_tlsext_host_name(ssl_.get(), pass.c_str());
    complete([&] { return SSL_connect(ssl_.get()); });
  }

  std::optional<crypto::PublicKey> peer() const { return tls::key_in(SSL_get0_peer_certificate(ssl_.get())); }

  void write(std::string_view text) {
    complete([&] { return SSL_write(ssl_.get(), text.data(), static_cast<int>(text.size())); });
  }

  std::string read_line() {
    return read_reply(patience_, [&](std::span<char> block) {
      return complete([&] { return SSL_read(ssl_.get(), block.data(), static_cast<int>(block.size())); });
    });
  }

 private:
  size_t complete(const std::function<int()>& step) {
    const auto deadline = std::chrono::steady_clock::now() + patience_;
    std::array<char, 16384> block;
    do {
      ERR_clear_error();
      const int done = step();
      if (done <= 0 && SSL_get_error(ssl_.get(), done) != SSL_ERROR_WANT_READ) fail();
      for (int size = 0; (size = BIO_read(SSL_get_wbio(ssl_.get()), block.data(), block.size())) > 0;)
        send_all(socket_, {block.data(), static_cast<size_t>(size)});
      if (done > 0) return done;
      const size_t size = receive_some(socket_, block);
      if (size == 0) throw Unreachable("it has closed the connection");
      BIO_write(SSL_get_rbio(ssl_.get()), block.data(), static_cast<int>(size));
    } while (std::chrono::steady_clock::now() < deadline);
    throw std::system_error(ETIMEDOUT, std::generic_category(), "cannot get an answer");
  }

  [[noreturn]] static void fail() {
    if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE)
      throw Unreachable("it does not know this NOC's key; add that to 'noc_keys' in the mesh file, and hand that out");
    const char* reason = ERR_reason_error_string(ERR_peek_error());
    throw Unreachable(fmt::format("TLS has failed: {}", reason ? reason : "the connection is closed"));
  }

  Descriptor socket_;
  Patience patience_;
  tls::Owned<SSL, SSL_free> ssl_;
};

std::optional<wire::Certificate> certificate_in(const std::string& line) {
  const Json greeting = Json::parse(line, nullptr, false);
  if (!greeting.contains("certificate") || !greeting["certificate"].is_string()) return std::nullopt;
  pb::Signed envelope;
  if (!envelope.ParseFromString(from_hex(greeting["certificate"].get<std::string>()).value_or(""))) return std::nullopt;
  return wire::Certificate::read(envelope);
}

}  // namespace

class Noc::Channel {
 public:
  Channel(std::shared_ptr<Noc> noc, std::string router, const Endpoint& address, Patience patience)
      : noc_(std::move(noc)), router_(std::move(router)), address_(address), patience_(patience) {}

  // The router may have closed an idle connection, or restarted. No question does harm if it is put twice.
  std::string exchange(const std::string& request) {
    const std::scoped_lock lock(mutex_);
    for (bool may_be_stale = stream_.has_value();; may_be_stale = false) {
      if (std::chrono::steady_clock::now() < silent_until_) std::rethrow_exception(silence_);
      try {
        return ask(request);
      } catch (const std::runtime_error& error) {
        stream_.reset();
        note_if_silent(error);
        if (!may_be_stale) throw;
      }
    }
  }

 private:
  std::string ask(const std::string& request) {
    if (!stream_) open();
    require_trust();
    stream_->write(request);
    return stream_->read_line();
  }

  void open() {
    stream_.emplace(dial(address_, patience_), *noc_->context_, noc_->pass_, patience_);
    certificate_ = certificate_in(stream_->read_line());
    checked_under_.reset();
  }

  // At every question, as a pardon or a new operator.pub may come while the connection is open.
  void require_trust() {
    const auto key = noc_->operator_key();
    if (std::exchange(checked_under_, key) != key &&
        (!certificate_ || certificate_->key != stream_->peer() || !certificate_->is_signed_by(*key)))
      throw Unreachable("the key that answers there is not certified by the operator.pub at hand");
    if (certificate_->name != router_) throw Unreachable(certificate_->name + " answers there, and not " + router_);
    if (noc_->is_dead(number(certificate_->id), certificate_->generation))
      throw Unreachable("a pardon has killed the key that answers there");
  }

  void note_if_silent(const std::runtime_error& error) {
    const auto* failure = dynamic_cast<const std::system_error*>(&error);
    if (!failure || failure->code() != std::errc::timed_out) return;
    silence_ = std::current_exception();
    silent_until_ = std::chrono::steady_clock::now() + kSilenceRemembered;
  }

  std::shared_ptr<Noc> noc_;
  std::string router_;
  Endpoint address_;
  Patience patience_;
  std::mutex mutex_;
  std::optional<TlsStream> stream_;
  std::optional<wire::Certificate> certificate_;
  std::shared_ptr<const wire::OperatorKey> checked_under_;
  std::exception_ptr silence_;
  std::chrono::steady_clock::time_point silent_until_;
};

Noc::Noc(const crypto::Secret& own_seed, wire::OperatorKey operator_key)
    : context_(tls::make_context(own_seed, any_key_)), pass_(tls::pass_of(crypto::SecretKey(own_seed).public_key())) {
  trust(std::move(operator_key));
}

void Noc::trust(wire::OperatorKey operator_key) {
  const std::scoped_lock lock(mutex_);
  operator_key_ = std::make_shared<const wire::OperatorKey>(std::move(operator_key));
}

std::shared_ptr<const wire::OperatorKey> Noc::operator_key() {
  const std::scoped_lock lock(mutex_);
  return operator_key_;
}

ControlClient Noc::client_of(const std::string& router, const Endpoint& address, Patience patience) {
  const auto channel = std::make_shared<Channel>(shared_from_this(), router, address, patience);
  return {address.text(), [channel, address](const std::string& request) {
            try {
              return channel->exchange(request);
            } catch (const Unreachable& error) {
              throw Unreachable(address.text() + ": " + error.what());
            }
          }};
}

bool Noc::heed(const pb::Signed& pardon) {
  const auto says = wire::peek<pb::Pardon>(pardon);
  if (!says || says->generation() == 0 || is_dead(says->router(), says->generation() - 1)) return true;
  const auto key = operator_key();
  if (!wire::open<pb::Pardon>(pardon, *key)) return key->disowned().contains(wire::signature_id(pardon));
  const std::scoped_lock lock(mutex_);
  uint32_t& first = first_living_[says->router()];
  first = std::max(first, says->generation());
  return true;
}

bool Noc::is_dead(uint32_t router, uint32_t generation) {
  const std::scoped_lock lock(mutex_);
  const auto first = first_living_.find(router);
  return first != first_living_.end() && generation < first->second;
}

}  // namespace tallymesh
