#include "daemon/api/scrape_server.h"

#include <fmt/core.h>

#include <asio/post.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace tallymesh {
namespace {

using Tcp = asio::ip::tcp;

constexpr size_t kLongestHttpRequest = 8 << 10;

}  // namespace

struct ScrapeServer::Connection {
  Tcp::socket socket;
  asio::ip::address peer;
  std::string text;  // the request, and then the answer
};

ScrapeServer::ScrapeServer(const Endpoint& listen, Source source)
    : source_(std::move(source)), listener_(thread_, listen, "metrics") {
  listener_.start(std::bind_front(&ScrapeServer::admit, this));
}

ScrapeServer::~ScrapeServer() {
  thread_.stop();
  thread_.join();
}

void ScrapeServer::admit(Tcp::socket socket, const asio::ip::address& peer) {
  if (open_.size() == kMostConnections) close(oldest_of_greediest(open_));
  read(open_.emplace_back(std::make_shared<Connection>(Connection{std::move(socket), peer})));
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
