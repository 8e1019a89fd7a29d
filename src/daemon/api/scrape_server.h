// As much HTTP as Prometheus needs.
#pragma once

#include <list>

#include "daemon/net/tcp_listener.h"

namespace tallymesh {

class ScrapeServer {
 public:
  static constexpr size_t kMostConnections = TcpListener::kMostConnections;

  // Gives the text of /metrics, on the server's own thread. One call serves all requests that came before it.
  using Source = std::function<std::string()>;

  ScrapeServer(const Endpoint& listen, Source source);
  ~ScrapeServer();

  uint16_t port() const { return listener_.port(); }

 private:
  struct Connection;
  using Shared = std::shared_ptr<Connection>;

  void admit(asio::ip::tcp::socket socket, const asio::ip::address& peer);
  void read(const Shared& connection);
  void answer_waiting();
  void reply(const Shared& connection, std::string_view status, std::string_view body);
  void close(const Shared& connection);

  Source source_;
  asio::thread_pool thread_{1};
  TcpListener listener_;
  std::list<Shared> open_;  // the oldest first
  std::vector<Shared> waiting_;
};

}  // namespace tallymesh
