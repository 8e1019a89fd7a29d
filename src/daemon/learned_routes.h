// With `learn_routes`, the prefixes of each router that comes into reach are routed into the mesh, so that a new edge
// needs no change on the other hosts. They stay while it is out of reach, or its customers' packets would take the
// host's default route. A reload forgets them.
#pragma once

#include <asio/thread_pool.hpp>

#include "daemon/tun.h"
#include "operator/daemon_config.h"
#include "router/router.h"

namespace tallymesh {

class LearnedRoutes {
 public:
  explicit LearnedRoutes(Tun& tun) : tun_(tun) {}

  void poll(Instant now, const DaemonConfig& config, const Router& router);
  void on_reload();

 private:
  Tun& tun_;
  std::map<RouterId, std::shared_ptr<const wire::Certificate>> egresses_;
  Instant next_look_;
  bool is_stale_ = false;
  std::atomic<bool> is_busy_ = false;
  asio::thread_pool thread_{1};  // the kernel may take seconds over many routes
};

}  // namespace tallymesh
