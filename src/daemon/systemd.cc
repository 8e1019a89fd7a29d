#include "daemon/systemd.h"

#include <fcntl.h>
#include <systemd/sd-daemon.h>

namespace tallymesh {
namespace {

void empty_descriptor_store() { sd_notify(0, "FDSTOREREMOVE=1\nFDNAME=tun"); }

}  // namespace

std::optional<Descriptor> take_stored_descriptor() {
  if (sd_listen_fds(0) != 1) return std::nullopt;
  ::fcntl(SD_LISTEN_FDS_START, F_SETFL, O_NONBLOCK);
  return Descriptor(SD_LISTEN_FDS_START);
}

// A failure costs only the time of the next restart.
void store_descriptor(const Descriptor& descriptor) {
  const int number = descriptor.get();
  empty_descriptor_store();
  sd_pid_notify_with_fds(0, 0, "FDSTORE=1\nFDNAME=tun", &number, 1);
}

void drop_stored_descriptor() {
  if (take_stored_descriptor()) empty_descriptor_store();
}

void report_ready() { sd_notify(0, "READY=1"); }

Watchdog::Watchdog() {
  uint64_t microseconds = 0;
  if (sd_watchdog_enabled(0, &microseconds) > 0) notices_.emplace(std::chrono::microseconds(microseconds / 4));
}

void Watchdog::on_turn(Instant now) {
  if (notices_ && notices_->due(now)) sd_notify(0, "WATCHDOG=1");
}

}  // namespace tallymesh
