#include "daemon/host_guard.h"

#include <netinet/in.h>

#include <asio/post.hpp>
#include <bit>

#include "operator/files.h"

namespace tallymesh {
namespace {

// An IPv6 address is listed though its device is down or another host has claimed it. The kernel, and so the firewall,
// then takes it for a stranger's.
bool is_dormant(const wire::Address& address) {
  if (wire::is_ipv4(address)) return false;
  const Descriptor trial(::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in6 name{.sin6_family = AF_INET6, .sin6_addr = std::bit_cast<in6_addr>(address)};
  return ::bind(trial.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) < 0 && errno == EADDRNOTAVAIL;
}

}  // namespace

HostGuard::HostGuard(asio::io_context& loop, const DaemonConfig& config, Alarm alarm, Sessions sessions)
    : loop_(loop), alarm_(std::move(alarm)), sessions_(std::move(sessions)), policy_(config), own_(look()) {
  keep_looking();
}

void HostGuard::reconfigure(const DaemonConfig& config) {
  asio::post(thread_, [this, policy = FirewallPolicy(config)] { policy_ = policy; });
}

HostGuard::Addresses HostGuard::look() {
  const std::vector<Interface> interfaces = read_interfaces();
  firewall_.install(policy_, interfaces, std::exchange(in_session_, {}));
  Addresses own;
  for (const Interface& one : interfaces) {
    if (is_dormant(one.address)) continue;
    const bool has_whole_subnet = one.is_loopback && wire::is_ipv4(one.address);
    own.insert(has_whole_subnet ? one.subnet : wire::Prefix{one.address, 128}, true);
  }
  return own;
}

void HostGuard::keep_looking() {
  const auto pause = std::make_shared<asio::steady_timer>(thread_, Firewall::kPause);
  pause->async_wait([this, pause](std::error_code) {
    try {
      asio::post(loop_, [this, own = look()] {
        own_ = own;
        asio::post(thread_, [this, names = sessions_()] { in_session_ = names; });
      });
      is_failing_ = false;
    } catch (const std::exception& error) {
      if (!std::exchange(is_failing_, true)) asio::post(loop_, std::bind(alarm_, std::string(error.what())));
    }
    keep_looking();
  });
}

}  // namespace tallymesh
