#include "daemon/systemd.h"

#include <fcntl.h>
#include <systemd/sd-daemon.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <future>

namespace tallymesh {
namespace {

// A notice waits for as long as the manager's queue is full. So they leave, in order, on a thread that nobody joins.
void tell_manager(std::function<void()> notice) {
  if (std::getenv("NOTIFY_SOCKET") == nullptr) return;
  static auto* const thread = new asio::thread_pool(1);
  asio::post(*thread, std::move(notice));
}

void empty_descriptor_store() {
  tell_manager([] { sd_notify(0, "FDSTOREREMOVE=1\nFDNAME=tun"); });
}

}  // namespace

std::optional<Descriptor> take_stored_descriptor() {
  if (sd_listen_fds(0) != 1) return std::nullopt;
  ::fcntl(SD_LISTEN_FDS_START, F_SETFL, O_NONBLOCK);
  return Descriptor(SD_LISTEN_FDS_START);
}

// A failure costs only the time of the next restart.
void store_descriptor(int descriptor) {
  empty_descriptor_store();
  tell_manager([copy = std::make_shared<Descriptor>(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0))] {
    const int number = copy->get();
    sd_pid_notify_with_fds(0, 0, "FDSTORE=1\nFDNAME=tun", &number, 1);
  });
}

void drop_stored_descriptor() {
  if (std::getenv("LISTEN_FDS") == nullptr) return;  // this run may have closed its own by now
  empty_descriptor_store();
  const auto sent = std::make_shared<std::promise<void>>();
  const std::future<void> is_sent = sent->get_future();
  tell_manager([sent] { sent->set_value(); });
  is_sent.wait_for(1s);
}

void report_ready() {
  tell_manager([] { sd_notify(0, "READY=1"); });
}

Watchdog::Watchdog() {
  uint64_t microseconds = 0;
  if (sd_watchdog_enabled(0, &microseconds) > 0) notices_.emplace(std::chrono::microseconds(microseconds / 4));
}

void Watchdog::on_turn(Instant now) {
  if (!notices_ || !notices_->due(now) || is_waiting_->exchange(true)) return;
  tell_manager([is_waiting = is_waiting_] {
    sd_notify(0, "WATCHDOG=1");
    *is_waiting = false;
  });
}

}  // namespace tallymesh
