// Keeps the firewall and the list of this host's own addresses in step with its devices.
// Both can wait for the kernel's locks, so a thread of its own does it.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "daemon/firewall/firewall.h"
#include "daemon/loop/worker_lock.h"
#include "daemon/process.h"

namespace tallymesh {

class HostGuard {
 public:
  using Alarm = std::function<void(const std::string&)>;
  using Sessions = std::function<Wires::Names()>;  // the neighbours that have one

  // Throws unless the firewall is in force. All else happens on the thread that runs `loop`, which must have stopped
  // before this is destroyed.
  HostGuard(asio::io_context& loop, const DaemonConfig& config, unsigned device, Alarm alarm, Sessions sessions,
            WorkerLock& worker);

  void reconfigure(const DaemonConfig& config);
  // If its wire is still a guess, the firewall must now take that in. Until it has, nothing may be given to the host.
  void on_link_up(const std::string& neighbor);
  bool is_behind() const { return unguarded_links_ > 0; }  // for any thread
  bool is_own(const wire::Address& address) const { return own_.find(address).has_value(); }
  // Packets that the firewall has kept from the host for their source. Each is told once, about a second late.
  uint64_t take_spoofed() { return std::exchange(spoofed_, 0); }
  Uplinks& uplinks() { return uplinks_; }  // for any thread
  // One for each neighbour whose wire the operator has yet to name.
  void add_faults(std::vector<UnderlayFault>& faults) const;

 private:
  using Addresses = wire::PrefixTable<bool>;

  struct Seen {
    Addresses own;
    Wires::Doubts doubts;
    Wires::Names awaited;
  };

  Seen look();
  void raise_alarms(const Wires::Doubts& doubts);
  void look_and_tell();
  void keep_looking();

  asio::io_context& loop_;
  Alarm alarm_;
  Sessions sessions_;
  WorkerLock& worker_;  // which asks is_own()
  Uplinks uplinks_;
  unsigned device_;        // the TUN device's index
  FirewallPolicy policy_;  // these five are the thread's
  Wires::Names in_session_;
  Wires wires_;
  Firewall firewall_{policy_.tun, device_};
  bool is_failing_ = false;
  uint64_t spoofed_ = 0;
  Addresses own_;
  Wires::Doubts doubts_;
  Wires::Names awaited_;
  std::atomic<int> unguarded_links_ = 0;
  asio::thread_pool thread_{1};
};

}  // namespace tallymesh
