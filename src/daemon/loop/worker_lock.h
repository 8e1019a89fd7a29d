// The one lock between the worker's thread and the control plane's. The worker has it whenever it runs, and lets the
// other in between two batches. It goes first whenever it waits, so a packet waits for one hold at most.
//
// A fair lock would be handed to a thread that sleeps, and packets would wait for the scheduler. So the worker only
// offers it for a moment, and the control plane must be spinning to get it.
#pragma once

#include <atomic>

#include "base/types.h"

namespace tallymesh {

class WorkerLock {
 public:
  // For the control plane's thread, as a std::scoped_lock. It nests, and costs nothing while the worker has no thread.
  void lock() {
    if (is_in_use_ && holds_++ == 0) take_for_control();
  }
  void unlock() {
    if (is_in_use_ && --holds_ == 0) release();
  }

  // For the worker's, and first while no other can hold it.
  void begin_use() { is_in_use_ = true; }
  void run(auto turn) {
    take_for_worker();
    const Exit exit{*this};
    turn();
  }
  // These two within a turn. The first is for its crew too, which does not stop for a thread that has stalled.
  bool is_awaited() const { return is_wanted() && wanted_since_.load() > offered_long_; }
  void give_way() {
    if (is_wanted()) offer();
  }

 private:
  struct Exit {
    ~Exit() { lock.release(); }
    WorkerLock& lock;
  };

  bool is_wanted() const { return wanted_since_.load() != Instant::max(); }
  void take_for_control();
  void take_for_worker();
  void take(Duration patience, const std::atomic<bool>& must_wait);
  void release();
  void offer();

  alignas(128) std::atomic<uint32_t> changes_ = 0;  // odd while it is taken
  std::atomic<bool> does_worker_wait_ = false;
  std::atomic<Instant> wanted_since_ = Instant::max();  // by the control plane
  Instant offered_long_{};                              // when that last ended
  bool is_in_use_ = false;
  alignas(128) size_t holds_ = 0;
};

}  // namespace tallymesh
