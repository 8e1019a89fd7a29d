#include "daemon/api/noc_server.h"

#include <asio/post.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl.hpp>
#include <asio/write.hpp>
#include <deque>
#include <list>

#include "daemon/api/control_server.h"
#include "daemon/net/tcp_listener.h"
#include "daemon/process.h"
#include "operator/key_files.h"
#include "operator/tls.h"

namespace tallymesh {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr size_t kLongestQuestion = 1 << 20;
constexpr auto kLongestHandshake = 10s;
constexpr auto kLongestIdle = 120s;
constexpr int kRestPerWork = 9;
constexpr auto kRestInHand = 500ms;  // so that one command's few questions need not wait

// A handshake costs half a millisecond, on a core that the loop may need. Those that succeed are not counted.
class HandshakeBudget {
 public:
  explicit HandshakeBudget(size_t for_each) : for_each_(for_each) {}

  bool take(const asio::ip::address& peer) {
    if (SteadyClock::now() >= ends_) *this = HandshakeBudget(for_each_);
    if (total_ == kInAll || taken_[peer] == for_each_) return false;
    ++total_;
    ++taken_[peer];
    return true;
  }

  void refund(const asio::ip::address& peer) {
    const auto taken = taken_.find(peer);
    if (taken == taken_.end() || taken->second == 0) return;
    --total_;
    --taken->second;
  }

 private:
  static constexpr size_t kInAll = 256;  // in a second

  size_t for_each_;
  SteadyClock::time_point ends_ = SteadyClock::now() + 1s;
  size_t total_ = 0;
  std::map<asio::ip::address, size_t> taken_;
};

}  // namespace

class NocServer::Inner : public std::enable_shared_from_this<Inner> {
 public:
  Inner(asio::io_context& loop, const Endpoint& listen, const crypto::Secret& own_seed, Terms terms, Handler handler)
      : loop_(loop),
        handler_(std::move(handler)),
        terms_(std::move(terms)),
        context_(tls::make_context(own_seed, is_listed_).release()),
        listener_(thread_, listen, "the NOC") {}
  Inner(const Inner&) = delete;
  ~Inner() {
    thread_.stop();
    thread_.join();
  }

  void start() { listener_.start(std::bind_front(&Inner::admit, this)); }
  uint16_t port() const { return listener_.port(); }
  void set_terms(Terms terms) {
    asio::post(thread_, [this, terms = std::move(terms)] { terms_ = terms; });
  }

 private:
  struct Client {
    asio::ssl::stream<asio::ip::tcp::socket> stream;
    asio::steady_timer deadline;
    asio::ip::address peer;
    std::string in;
    std::string out;
    HandshakeBudget* charged = nullptr;
  };
  using Shared = std::shared_ptr<Client>;

  void admit(asio::ip::tcp::socket socket, const asio::ip::address& peer) {
    std::error_code ignored;
    socket.set_option(asio::ip::tcp::no_delay(true), ignored);
    const auto client =
        std::make_shared<Client>(Client{{std::move(socket), context_}, asio::steady_timer(thread_), peer});
    enlist(strangers_, client);
    allow(client, kLongestHandshake);
    client->stream.next_layer().async_wait(asio::socket_base::wait_read, [this, client](std::error_code error) {
      error ? close(client) : shake_hands(client);
    });
  }

  void shake_hands(const Shared& client) {
    const bool is_expected = shows_a_pass(*client);
    client->charged = is_expected ? &expected_budget_ : &strangers_budget_;
    if (!client->charged->take(client->peer)) return close(client);
    if (is_expected) strangers_.remove(client), enlist(expected_, client);
    client->stream.async_handshake(asio::ssl::stream_base::server,
                                   [this, client](std::error_code error) { error ? close(client) : greet(client); });
  }

  bool shows_a_pass(Client& client) const {
    std::array<char, 1024> hello{};
    const ssize_t size =
        ::recv(client.stream.next_layer().native_handle(), hello.data(), hello.size(), MSG_PEEK | MSG_DONTWAIT);
    const std::string_view seen(hello.data(), std::max<ssize_t>(size, 0));
    return std::ranges::any_of(terms_.clients, [&](const auto& listed) {
      return seen.find(tls::pass_of(listed.second.signing)) != std::string_view::npos;
    });
  }

  // The lists are apart, so that no crowd of strangers ends the connection of a client that is expected or known.
  void enlist(std::list<Shared>& list, const Shared& client) {
    if (list.size() == TcpListener::kMostConnections) close(oldest_of_greediest(list));
    list.push_back(client);
  }

  void allow(const Shared& client, Duration time) {
    client->deadline.expires_after(time);
    client->deadline.async_wait([this, client](std::error_code cancelled) {
      if (!cancelled) close(client);
    });
  }

  void greet(const Shared& client) {
    client->charged->refund(client->peer);
    strangers_.remove(client);
    expected_.remove(client);
    enlist(known_, client);
    send(client, {{"certificate", to_hex(as_bytes(terms_.certificate.SerializeAsString()))}});
  }

  // NOLINTBEGIN(misc-no-recursion): each step only asks for the next
  void send(const Shared& client, const Json& line) {
    allow(client, kLongestIdle);
    client->out = json_line(line);
    asio::async_write(client->stream, asio::buffer(client->out), [this, client](std::error_code error, size_t) {
      std::string().swap(client->out);
      error ? close(client) : await_question(client);
    });
  }

  void await_question(const Shared& client) {
    const auto on_line = [this, client](std::error_code error, size_t) {
      if (error) return close(client);
      waiting_.push_back(client);
      if (!is_asking_) ask_next();
    };
    asio::async_read_until(client->stream, asio::dynamic_buffer(client->in, kLongestQuestion), '\n', on_line);
  }

  void ask_next() {
    for (; !waiting_.empty() && !may_ask(*waiting_.front()); waiting_.pop_front()) close(waiting_.front());
    is_asking_ = !waiting_.empty();
    if (!is_asking_) return;
    const Shared client = waiting_.front();
    waiting_.pop_front();
    const std::string line = client->in.substr(0, client->in.find('\n') + 1);
    client->in.erase(0, line.size());
    try {
      asio::post(loop_, [weak = weak_from_this(), request = read_request(line), reply = reply_to(client)] {
        if (const auto self = weak.lock()) self->work_on_loop(request, reply);
      });
    } catch (const std::exception& error) {
      send(client, refusal_for(error));
      rest_after(0s);
    }
  }

  // It holds neither the server nor the client, since it may be late.
  Reply reply_to(const Shared& asker) {
    return [weak = weak_from_this(), asker = std::weak_ptr(asker)](Answer answer) {
      const auto self = weak.lock();
      if (!self) return;
      asio::post(self->thread_, [server = self.get(), asker, answer = std::move(answer)] {
        if (const Shared client = asker.lock()) server->send(client, answer());
      });
    };
  }

  // By the processor's time, so that a pause of the process does not pass for work.
  void work_on_loop(const Json& request, const Reply& reply) {
    const Duration began = processor_time(CLOCK_THREAD_CPUTIME_ID);
    try {
      handler_(request, reply);
    } catch (const std::exception& error) {
      reply([refusal = refusal_for(error)] { return refusal; });
    }
    asio::post(thread_, std::bind_front(&Inner::rest_after, this, processor_time(CLOCK_THREAD_CPUTIME_ID) - began));
  }

  void rest_after(Duration work) {
    rested_at_ = std::max(rested_at_, SteadyClock::now() - kRestInHand) + (1 + kRestPerWork) * work;
    rest_.expires_at(rested_at_);
    rest_.async_wait([this](std::error_code) { ask_next(); });
  }
  // NOLINTEND(misc-no-recursion)

  bool may_ask(Client& client) const {
    const auto key = tls::key_in(SSL_get0_peer_certificate(client.stream.native_handle()));
    return client.stream.next_layer().is_open() && key && is_listed_(*key);
  }

  void close(const Shared& client) {
    std::error_code ignored;
    client->stream.next_layer().close(ignored);
    client->deadline.cancel();
    for (auto* list : {&strangers_, &expected_, &known_}) list->remove(client);
  }

  asio::io_context& loop_;
  Handler handler_;
  Terms terms_;
  tls::KeyTest is_listed_ = [this](const crypto::PublicKey& key) {
    return std::ranges::any_of(terms_.clients, [&](const auto& client) { return client.second.signing == key; });
  };
  asio::ssl::context context_;
  asio::thread_pool thread_{1};
  TcpListener listener_;
  HandshakeBudget strangers_budget_{32};
  HandshakeBudget expected_budget_{TcpListener::kMostConnections};
  std::list<Shared> strangers_;  // the oldest first
  std::list<Shared> expected_;   // they have shown a pass, and not yet their key
  std::list<Shared> known_;
  std::deque<Shared> waiting_;  // each has a whole question
  bool is_asking_ = false;      // or letting the loop rest
  SteadyClock::time_point rested_at_;
  asio::steady_timer rest_{thread_};
};

NocServer::NocServer(asio::io_context& loop, const Endpoint& listen, const crypto::Secret& own_seed, Terms terms,
                     Handler handler)
    : inner_(std::make_shared<Inner>(loop, listen, own_seed, std::move(terms), std::move(handler))) {
  inner_->start();
}

NocServer::~NocServer() = default;

void NocServer::set_terms(Terms terms) { inner_->set_terms(std::move(terms)); }

uint16_t NocServer::port() const { return inner_->port(); }

}  // namespace tallymesh
