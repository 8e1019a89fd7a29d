// Reads the configuration again. To parse tens of thousands of prefixes and give them to the kernel takes seconds, so
// a thread of its own does both, and the loop only swaps the result in.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>

#include "daemon/tun.h"
#include "operator/daemon_config.h"

namespace tallymesh {

// Empty if a running daemon can take the new configuration.
std::string needs_restart(const DaemonConfig& old, const DaemonConfig& next);

class Reloader {
 public:
  // Both run on the loop. A refusal is empty if all went well.
  using Apply = std::function<std::string(const DaemonConfig&)>;
  using Done = std::function<void(const std::string& refusal)>;

  Reloader(asio::io_context& loop, std::filesystem::path file, Apply apply, std::optional<Tun>& tun)
      : loop_(loop), file_(std::move(file)), apply_(std::move(apply)), tun_(tun) {}

  void reload(const Done& done);

 private:
  // Runs `work` on the thread, and then on the loop either `next`, or `done` with what was thrown.
  void step(std::function<void()> work, std::function<void()> next, Done done);

  asio::io_context& loop_;
  std::filesystem::path file_;
  Apply apply_;
  std::optional<Tun>& tun_;
  asio::thread_pool thread_{1};
};

}  // namespace tallymesh
