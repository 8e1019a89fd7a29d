// Keeps a KernelRoutes equal to the kernel's table. Netlink can block for seconds while a routing daemon loads a full
// table, so a thread of its own reads it, and hands the changes to the loop a small batch at a time.
#pragma once

#include <asio/io_context.hpp>
#include <future>
#include <thread>

#include "daemon/kernel_routes.h"

struct mnl_socket;
struct nlmsghdr;

namespace tallymesh {

class RouteFollower {
 public:
  // `routes` is touched only on the thread that runs `loop`, which must have stopped before this is destroyed.
  RouteFollower(asio::io_context& loop, KernelRoutes& routes, unsigned device);

 private:
  using Socket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;
  using Visit = std::function<void(const nlmsghdr&)>;

  void follow();
  void resync();
  void dump(uint16_t request, uint8_t family);
  // Until none is waiting.
  void read_notifications(const Visit& visit);
  void on_message(const nlmsghdr& message);
  void add(KernelChange change);
  void hand_over();

  asio::io_context& loop_;
  KernelRoutes& routes_;
  unsigned device_;
  Socket notifications_;
  Buffer received_;
  std::vector<KernelChange> batch_;
  std::future<void> applied_;  // the batch before
  bool is_in_doubt_ = true;
  std::stop_token stop_;
  std::jthread thread_;
};

}  // namespace tallymesh
