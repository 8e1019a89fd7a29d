#include "daemon/loop/worker_lock.h"

#include <thread>

#include "daemon/loop/loop_timer.h"
#include "daemon/loop/turnstile.h"

namespace tallymesh {
namespace {

constexpr Duration kControlsPatience = 1ms;   // for a batch to end
constexpr Duration kWorkersPatience = 200us;  // for a hold to
constexpr Duration kOffer = 3us;              // enough for a thread that spins
constexpr Duration kLongOffer = 2ms;          // enough for one that must be woken, and may need this core
constexpr Duration kLongOfferSpacing = 20ms;

}  // namespace

void WorkerLock::take_for_control() {
  wanted_since_ = read_clock();
  take(kControlsPatience, does_worker_wait_);
  wanted_since_ = Instant::max();
}

void WorkerLock::take_for_worker() {
  does_worker_wait_ = true;
  take(kWorkersPatience, false);
  does_worker_wait_ = false;
}

// Each release wakes a sleeper, which then spins anew.
void WorkerLock::take(Duration patience, const std::atomic<bool>& must_wait) {
  for (Nanoseconds left = patience;;) {
    uint32_t seen = changes_;
    if (seen % 2 == 0 && !must_wait && changes_.compare_exchange_strong(seen, seen + 1)) return;
    left -= spin();
    if (left > 0s) continue;
    if (seen % 2 == 1 || must_wait) changes_.wait(seen);
    left = patience;
  }
}

void WorkerLock::release() {
  ++changes_;
  changes_.notify_all();
}

// A control plane that lets a long offer pass has stalled. The lease says how long the worker may go on without it.
void WorkerLock::offer() {
  const Instant since = wanted_since_;
  release();
  for (Nanoseconds left = kOffer; left > 0s && wanted_since_.load() == since;) left -= spin();
  if (const Instant now = read_clock(); std::max(since, offered_long_) < now - kLongOfferSpacing) {
    while (wanted_since_.load() == since && read_clock() < now + kLongOffer) std::this_thread::sleep_for(50us);
    offered_long_ = read_clock();
  }
  take_for_worker();
}

}  // namespace tallymesh
