#include "daemon/firewall/host_guard.h"

#include <asio/post.hpp>

namespace tallymesh {
namespace {

// An IPv6 address is listed though its device is down or another host has claimed it. The kernel, and so the firewall,
// then takes it for a stranger's.
bool is_dormant(const wire::Address& address) { return !wire::is_ipv4(address) && is_foreign_address(address); }

}  // namespace

HostGuard::HostGuard(asio::io_context& loop, const DaemonConfig& config, unsigned device, Alarm alarm,
                     Sessions sessions, WorkerLock& worker)
    : loop_(loop),
      alarm_(std::move(alarm)),
      sessions_(std::move(sessions)),
      worker_(worker),
      uplinks_(config.state_dir / "attached_prefixes", [this] { asio::post(thread_, [this] { look_and_tell(); }); }),
      device_(device),
      policy_(config) {
  const Seen seen = look();
  own_ = seen.own;
  awaited_ = seen.awaited;
  if (const std::string lack = Firewall::shortcoming(); !lack.empty()) asio::post(loop_, std::bind(alarm_, lack));
  keep_looking();
}

void HostGuard::reconfigure(const DaemonConfig& config) {
  asio::post(thread_, [this, policy = FirewallPolicy(config)] { policy_ = policy; });
}

void HostGuard::on_link_up(const std::string& neighbor) {
  if (awaited_.erase(neighbor) == 0) return;
  ++unguarded_links_;
  asio::post(thread_, [this, neighbor] {
    in_session_.insert(neighbor);
    look_and_tell();
    --unguarded_links_;
  });
}

HostGuard::Seen HostGuard::look() {
  const std::vector<Interface> interfaces = read_interfaces();
  policy_.tun = device_name(device_);
  Wires::Found wires = wires_.look(policy_, interfaces, std::exchange(in_session_, {}));
  wires.uplinks = uplinks_.look(device_, policy_.certified, interfaces);
  for (const Interface& one : interfaces) {
    if (policy_.metrics && one.address == policy_.metrics->address) wires.with_metrics_address.insert(one.index);
  }
  firewall_.install(policy_, wires);
  wires_.save(policy_);
  uplinks_.save();
  firewall_.admit_detours(interfaces);
  firewall_.admit_askers();
  firewall_.admit_connections();
  Addresses own;
  for (const Interface& one : interfaces) {
    if (is_dormant(one.address)) continue;
    const bool has_whole_subnet = one.is_loopback && wire::is_ipv4(one.address);
    own.insert(has_whole_subnet ? one.subnet : wire::Prefix{one.address, 128}, true);
  }
  return {own, wires.doubts, wires.awaited};
}

void HostGuard::raise_alarms(const Wires::Doubts& doubts) {
  for (const auto& [neighbor, doubt] : doubts) {
    if (!doubts_.contains(neighbor)) alarm_(doubt);
  }
  doubts_ = doubts;
}

void HostGuard::add_faults(std::vector<UnderlayFault>& faults) const {
  for (const auto& [neighbor, doubt] : doubts_) faults.push_back({neighbor, "unguarded", doubt});
}

void HostGuard::look_and_tell() try {
  asio::post(loop_, [this, seen = look()]() mutable {
    {
      const std::scoped_lock held(worker_);
      std::swap(own_, seen.own);
    }
    awaited_ = seen.awaited;
    raise_alarms(seen.doubts);
    asio::post(thread_, [this, names = sessions_()] { in_session_ = names; });
  });
  asio::post(loop_, [this, packets = firewall_.take_spoofed()] { spoofed_ += packets; });
  firewall_.remove_saved_tables();
  is_failing_ = false;
} catch (const std::exception& error) {
  if (!std::exchange(is_failing_, true)) asio::post(loop_, std::bind(alarm_, std::string(error.what())));
}

void HostGuard::keep_looking() {
  const auto pause = std::make_shared<asio::steady_timer>(thread_, Wires::kPause);
  pause->async_wait([this, pause](std::error_code) {
    look_and_tell();
    keep_looking();
  });
}

}  // namespace tallymesh
