#include "daemon/loop/stop_deadline.h"

#include <condition_variable>

#include "daemon/log.h"

namespace tallymesh {
namespace {

constexpr std::chrono::seconds kLongestStop{15};

}  // namespace

void StopDeadline::begin(int exit_status) try {
  if (thread_.joinable()) return;
  thread_ = std::jthread([exit_status](const std::stop_token& done) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    if (std::condition_variable_any().wait_for(lock, done, kLongestStop, [&] { return done.stop_requested(); })) return;
    write_log(LogLevel::err,
              {{"event", "stopped"}, {"detail", "a write hangs, so the last events or counts may be lost"}});
    finish_log();
    std::_Exit(exit_status);
  });
} catch (const std::system_error&) {
  // With no thread to spare, it stops without a deadline.
}

}  // namespace tallymesh
