// As much HTTP as Prometheus needs. Anyone who reaches the port may connect and say nothing, so no connection holds a
// thread, and whoever has the most loses the oldest when there are too many.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <list>

#include "operator/endpoint.h"

namespace tallymesh {

class ScrapeServer {
 public:
  static constexpr size_t kMostConnections = 128;

  // Gives the text of /metrics, on the server's own thread. One call serves all requests that came before it.
  using Source = std::function<std::string()>;

  ScrapeServer(const Endpoint& listen, Source source);
  ~ScrapeServer();

  uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  struct Connection;
  using Shared = std::shared_ptr<Connection>;

  void accept();
  void admit(asio::ip::tcp::socket socket);
  void make_room();
  void read(const Shared& connection);
  void answer_waiting();
  void reply(const Shared& connection, std::string_view status, std::string_view body);
  void close(const Shared& connection);

  Source source_;
  asio::thread_pool thread_{1};
  asio::ip::tcp::acceptor acceptor_{thread_};
  asio::steady_timer pause_{thread_};
  std::list<Shared> open_;  // the oldest first
  std::vector<Shared> waiting_;
};

}  // namespace tallymesh
