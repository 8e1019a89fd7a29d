// The slow-down requests that this router has made: see link/slowdowns.h.
#pragma once

#include <algorithm>

#include "base/limits.h"

namespace tallymesh::link {

class OwnSlowdowns {
 public:
  void add(Instant now, uint64_t bps) {
    const uint64_t before = lowest_bps(now);
    lowest_bps_ = before == 0 || bps == 0 ? std::max(before, bps) : std::min(before, bps);
    until_ = bps > 0 ? Instant::max() : now + 2 * limits::kSlowdownMemory;
  }
  // Of those that a correct neighbour may still tell of, or 0.
  uint64_t lowest_bps(Instant now) const { return now < until_ ? lowest_bps_ : 0; }

 private:
  uint64_t lowest_bps_ = 0;
  Instant until_{};
};

}  // namespace tallymesh::link
