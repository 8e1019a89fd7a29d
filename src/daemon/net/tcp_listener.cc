#include "daemon/net/tcp_listener.h"

#include <fmt/core.h>

#include <asio/ip/v6_only.hpp>
#include <asio/post.hpp>

namespace tallymesh {
namespace {

using Tcp = asio::ip::tcp;

constexpr auto kPauseAfterAcceptError = 100ms;  // out of descriptors

}  // namespace

TcpListener::TcpListener(asio::thread_pool& thread, const Endpoint& listen, std::string_view service)
    : acceptor_(thread), pause_(thread) {
  try {
    const Tcp::endpoint endpoint(asio::ip::make_address(to_text(listen.address)), listen.port);
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(Tcp::acceptor::reuse_address(true));
    if (endpoint.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));  // whatever bindv6only says
    const int on = 1;  // a management address that comes late must not keep the router from forwarding
    ::setsockopt(acceptor_.native_handle(), IPPROTO_IP, IP_FREEBIND, &on, sizeof on);
    acceptor_.bind(endpoint);
    acceptor_.listen();
    acceptor_.non_blocking(true);
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("cannot serve {} on {}: {}", service, listen.text(), error.code().message()));
  }
}

void TcpListener::start(Admit admit) {
  admit_ = std::move(admit);
  asio::post(acceptor_.get_executor(), [this] { accept(); });
}

// Takes those that came during the thread's last task together, or each would have to wait for a task of its own.
void TcpListener::accept() {
  acceptor_.async_accept([this](std::error_code error, Tcp::socket socket) {
    pause_.expires_after(error ? kPauseAfterAcceptError : 0ms);
    pause_.async_wait([this](std::error_code) { accept(); });
    if (!error) hand_on(std::move(socket));
    for (size_t taken = 1; !error && taken < kMostConnections / 2; ++taken) {
      Tcp::socket next = acceptor_.accept(error);
      if (!error) hand_on(std::move(next));
    }
  });
}

void TcpListener::hand_on(Tcp::socket socket) {
  std::error_code error;
  const Tcp::endpoint peer = socket.remote_endpoint(error);
  if (!error) admit_(std::move(socket), peer.address());
}

}  // namespace tallymesh
