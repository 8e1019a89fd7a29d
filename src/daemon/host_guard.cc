#include "daemon/host_guard.h"

#include <asio/post.hpp>

namespace tallymesh {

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
