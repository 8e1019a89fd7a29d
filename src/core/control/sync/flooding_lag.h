// A seal's wait allows for a mesh that is short of CPU. But in a storm, records may queue for as long as it lasts, here
// or at a slow neighbour. Outside one, an attacker could stop the sealing by acting slow.
//
// A neighbour that has been given up seems slow for a while, but no record waits for it, so that time does not count.
// If it was slow before, it may come back as far behind, so the count goes on from where it was.
#pragma once

#include <set>
#include <span>
#include <utility>

#include "boundary/overload.h"

namespace tallymesh {

class FloodingLag {
 public:
  struct SlowNeighbor {
    RouterId id;
    bool has_session;
  };

  explicit FloodingLag(Instant now) : polled_(now) {}

  // Returns whether records are queueing, and may have been for longer than a seal allows.
  bool poll(Instant now, link::Symptoms symptoms, std::span<const SlowNeighbor> slow) {
    const Duration passed = now - std::exchange(polled_, now);
    bool is_queueing = (symptoms & link::kLagging) != 0;
    bool may_come_back = false;
    for (const auto& [neighbor, has_session] : slow) {
      if (has_session) waited_for_.insert(neighbor);
      is_queueing |= has_session;
      may_come_back |= waited_for_.contains(neighbor);
    }
    if ((symptoms & link::kStorm) == 0 || (!is_queueing && !may_come_back)) {
      queued_for_ = 0s;
      waited_for_.clear();
    } else if (is_queueing) {
      queued_for_ += passed;
    }
    return is_queueing && queued_for_ > limits::kLaggingDelta;
  }

 private:
  Instant polled_;
  Duration queued_for_{};
  std::set<RouterId> waited_for_;  // in that time
};

}  // namespace tallymesh
