// A TCP port that strangers can reach. Anyone may connect and say nothing, so no connection holds a thread, and whoever
// has the most loses the oldest when there are too many. All but the constructor run on the given thread.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <map>

#include "operator/endpoint.h"

namespace tallymesh {

class TcpListener {
 public:
  static constexpr size_t kMostConnections = 128;

  using Admit = std::function<void(asio::ip::tcp::socket, const asio::ip::address& peer)>;

  // Throws std::runtime_error, which names the `service`.
  TcpListener(asio::thread_pool& thread, const Endpoint& listen, std::string_view service);

  // The owner must stop the thread before it destroys this.
  void start(Admit admit);
  uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept();
  void hand_on(asio::ip::tcp::socket socket);

  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  Admit admit_;
};

// Of pointers to connections, the oldest first.
auto oldest_of_greediest(const auto& open) {
  std::map<asio::ip::address, size_t> held;
  for (const auto& connection : open) ++held[connection->peer];
  return std::ranges::max(open, {}, [&](const auto& connection) { return held[connection->peer]; });
}

}  // namespace tallymesh
