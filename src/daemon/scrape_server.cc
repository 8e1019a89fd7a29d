#include "daemon/scrape_server.h"

#include <fmt/core.h>

#include <asio/post.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <map>

namespace tallymesh {
namespace {

using Tcp = asio::ip::tcp;

constexpr size_t kLongestHttpRequest = 8 << 10;
constexpr auto kPauseAfterAcceptError = 100ms;  // out of descriptors

}  // namespace

struct ScrapeServer::Connection {
  Tcp::socket socket;
  asio::ip::address peer;
  std::string text;  // the request, and then the answer
};

ScrapeServer::ScrapeServer(const Endpoint& listen, Source source) : source_(std::move(source)) {
  try {
    const Tcp::endpoint endpoint(asio::ip::make_address(to_text(listen.address)), listen.port);
    acceptor_ = Tcp::acceptor(thread_, endpoint.protocol());
    acceptor_.set_option(Tcp::acceptor::reuse_address(true));
    const int on = 1;  // a management address that comes late must not keep the router from forwarding
    ::setsockopt(acceptor_.native_handle(), IPPROTO_IP, IP_FREEBIND, &on, sizeof on);
    acceptor_.bind(endpoint);
    acceptor_.listen();
    acceptor_.non_blocking(true);
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("cannot serve metrics on {}: {}", listen.text(), error.code().message()));
  }
  asio::post(thread_, [this] { accept(); });
}

ScrapeServer::~ScrapeServer() {
  thread_.stop();
  thread_.join();
}

// Takes those that came during the last look together, or each would have to wait for a look of its own.
void ScrapeServer::accept() {
  acceptor_.async_accept([this](std::error_code error, Tcp::socket socket) {
    pause_.expires_after(error ? kPauseAfterAcceptError : 0ms);
    pause_.async_wait([this](std::error_code) { accept(); });
    if (!error) admit(std::move(socket));
    for (size_t taken = 1; !error && taken < kMostConnections / 2; ++taken) {
      Tcp::socket next = acceptor_.accept(error);
      if (!error) admit(std::move(next));
    }
  });
}

void ScrapeServer::admit(Tcp::socket socket) {
  std::error_code error;
  const Tcp::endpoint peer = socket.remote_endpoint(error);
  if (error) return;
  if (open_.size() == kMostConnections) make_room();
  read(open_.emplace_back(std::make_shared<Connection>(Connection{std::move(socket), peer.address()})));
}

void ScrapeServer::make_room() {
  std::map<asio::ip::address, size_t> held;
  for (const Shared& connection : open_) ++held[connection->peer];
  const Shared oldest = std::ranges::max(open_, {}, [&](const Shared& connection) { return held[connection->peer]; });
  close(oldest);
}

void ScrapeServer::read(const Shared& connection) {
  const auto on_request = [this, connection](std::error_code error, size_t) {
    if (error) return close(connection);
    const std::string_view request = connection->text;
    if (!request.starts_with("GET /metrics ") && !request.starts_with("GET /metrics?"))
      return reply(connection, "404 Not Found", "There is only GET /metrics.\n");
    if (waiting_.empty()) asio::post(thread_, [this] { answer_waiting(); });
    waiting_.push_back(connection);
  };
  asio::async_read_until(connection->socket, asio::dynamic_buffer(connection->text, kLongestHttpRequest), "\r\n\r\n",
                         on_request);
}

void ScrapeServer::answer_waiting() {
  const std::string body = source_();
  for (const Shared& connection : std::exchange(waiting_, {})) reply(connection, "200 OK", body);
}

void ScrapeServer::reply(const Shared& connection, std::string_view status, std::string_view body) {
  connection->text = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), body);
  asio::async_write(connection->socket, asio::buffer(connection->text),
                    [this, connection](std::error_code, size_t) { close(connection); });
}

void ScrapeServer::close(const Shared& connection) {
  std::error_code ignored;
  connection->socket.close(ignored);
  open_.remove(connection);
}

}  // namespace tallymesh
