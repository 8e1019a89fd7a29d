// A Router in the real world: one UDP socket, a TUN device, a disk, a clock and a control socket, on one loop thread.
// Under load a crew of threads helps it with the packets.
// Whatever may block has a thread of its own: the disk, netlink, a reload and metrics.
#pragma once

#include <filesystem>
#include <memory>

#include "daemon/loop/stop_deadline.h"
#include "daemon/wrapper.h"
#include "operator/daemon_config.h"
#include "router/router.h"

namespace tallymesh {

class Daemon {
 public:
  // Throws BadInput for a wrong configuration, and std::system_error if a socket or device cannot be had.
  // The wrapper must outlive the daemon.
  explicit Daemon(const std::filesystem::path& config_file, Wrapper* wrapper = nullptr);
  ~Daemon();

  // Until SIGTERM, SIGINT or stop(). SIGHUP reads the configuration again.
  void run();
  void stop();

  // The rest is for a Wrapper, and bypasses its hooks.
  void receive(Bytes datagram);    // as if from the socket
  void offer(Bytes packet);        // as if from the TUN device
  void fail_writes(bool failing);  // as if the disk were full
  // Without batching, input on this descriptor starts a turn, in which before_poll must read it. With batching it
  // waits for the next turn, like all input. The descriptor must outlive the daemon.
  void wake_on(int descriptor);

  Instant now() const;  // the monotonic clock, as read last in this turn
  Router& router();
  const DaemonConfig& config() const;

 private:
  class Loop;
  StopDeadline stop_deadline_;  // it outlasts the loop
  std::unique_ptr<Loop> loop_;
};

}  // namespace tallymesh
