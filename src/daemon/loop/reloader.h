// Reads the configuration again. To parse tens of thousands of prefixes and give them to the kernel takes seconds, so
// a thread of its own does both, and the loop only swaps the result in.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <deque>

#include "daemon/kernel/own_routes.h"
#include "operator/daemon_config.h"

namespace tallymesh {

class Reloader {
 public:
  // All run on the loop. A refusal is empty if all is well.
  using Check = std::function<std::string(const DaemonConfig&)>;
  using Apply = std::function<void(const DaemonConfig&)>;  // only what has passed the check
  using Done = std::function<void(const std::string& refusal)>;

  Reloader(asio::io_context& loop, std::filesystem::path file, Check check, Apply apply,
           std::optional<OwnRoutes>& routes)
      : loop_(loop), file_(std::move(file)), check_(std::move(check)), apply_(std::move(apply)), routes_(routes) {}

  // All or nothing, and one at a time.
  void reload(const Done& done);

 private:
  // Runs `work` on the thread, and then on the loop either `next`, or `finish` with what was thrown.
  void step(std::function<void()> work, std::function<void()> next);
  void go_on(const std::function<void()>& next);
  void begin();
  void finish(const std::string& refusal);

  asio::io_context& loop_;
  std::filesystem::path file_;
  Check check_;
  Apply apply_;
  std::deque<Done> waiting_;  // the first is under way
  std::optional<OwnRoutes>& routes_;
  asio::thread_pool thread_{1};
};

}  // namespace tallymesh
