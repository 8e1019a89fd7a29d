// What tallyd tells systemd, and has from it. Without systemd none of this does anything, and none of it waits.
//
// systemd can hold a descriptor for a service from one run to the next: see FileDescriptorStoreMax in
// systemd.service(5). tallyd has it hold the TUN device, and so a restart keeps every route through that device. A
// routing daemon needs up to a minute to install a full table again.
//
// A persistent device will not do. With no descriptor open it loses its carrier, and the kernel deletes FRR's routes.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/pacing.h"
#include "operator/files.h"

namespace tallymesh {

// What the last run stored, if anything. Call it once.
std::optional<Descriptor> take_stored_descriptor();

// In place of any earlier one.
void store_descriptor(int descriptor);

// For a run that has no device, or cannot start: the last one's would keep its routes, and nobody would read it. This
// one may wait, for a second.
void drop_stored_descriptor();

// The device, its routes and the control socket are there, so a routing daemon may start. Links may still be down.
void report_ready();

// Lets systemd restart a router whose loop has hung: see WatchdogSec in systemd.service(5).
class Watchdog {
 public:
  Watchdog();
  void on_turn(Instant now);

 private:
  std::optional<Ticker> notices_;
  std::shared_ptr<std::atomic<bool>> is_waiting_ = std::make_shared<std::atomic<bool>>();  // the last one, to be sent
};

}  // namespace tallymesh
