// Keeps a KernelRoutes equal to the kernel's tables. Netlink can block for seconds while a routing daemon loads a full
// table, so a thread of its own reads it, and hands the changes to the loop a small batch at a time. That thread
// also tells OwnRoutes of news, and when the NextHopLog is needed.
#pragma once

#include <asio/io_context.hpp>
#include <future>
#include <thread>

#include "daemon/firewall/uplinks.h"
#include "daemon/kernel/kernel_routes.h"
#include "daemon/kernel/next_hop_log.h"
#include "daemon/kernel/own_routes.h"
#include "daemon/loop/worker_lock.h"

struct mnl_socket;

namespace tallymesh {

class RouteFollower {
 public:
  // `routes` is changed only on the thread that runs `loop`, with the worker held. The loop must have stopped before
  // this is destroyed.
  RouteFollower(asio::io_context& loop, KernelRoutes& routes, unsigned device, OwnRoutes& own, NextHopLog& log,
                Uplinks& uplinks, WorkerLock& worker);

  // Whether the kernel may have made a change that `routes` still lacks. For the loop; it takes a system call.
  bool is_behind() const;

 private:
  using Socket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;
  using Visit = std::function<void(const nlmsghdr&)>;

  void follow();
  void resync();
  DumpGaps read_routes(mnl_socket& socket, uint8_t family);
  DumpGaps dump(mnl_socket& socket, uint16_t request, uint8_t family);
  // Until none is waiting.
  void read_notifications(const Visit& visit);
  void on_message(const nlmsghdr& message);
  void add(KernelChange change);
  void hand_over();

  asio::io_context& loop_;
  KernelRoutes& routes_;
  OwnRoutes& own_;
  NextHopLog& log_;
  Uplinks& uplinks_;
  WorkerLock& worker_;
  unsigned device_;
  Socket notifications_;
  Buffer received_;
  std::vector<KernelChange> batch_;
  std::future<void> applied_;  // the batch before
  std::atomic<int> unapplied_batches_ = 0;
  std::atomic<bool> is_reading_ = true;  // or must read all again
  HiddenDeletions hidden_deletions_;
  size_t resyncs_ = 0;
  bool is_in_doubt_ = true;
  bool is_device_up_ = true;
  Instant next_expiry_ = Instant::max();  // of a route that may lead into the mesh
  std::stop_token stop_;
  std::jthread thread_;
};

}  // namespace tallymesh
