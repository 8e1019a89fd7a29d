// A router whose processor is full asks its neighbours to slow down, and their queues drop the excess. Any router can
// feign that. So what a slow-down request costs is its author's to answer for: beyond normal loss the neighbour tells
// it so, and does not call itself `congested`. The author then says that in public, or segments through it become
// `lossy`.
#pragma once

#include "base/pacing.h"

namespace tallymesh::link {

// The author's half.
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

// The neighbour's half, for one session: after that the author may have forgotten.
struct HeededSlowdown {
  bool has_cost_packets_since(Instant since, Instant now) const {
    return last_drop >= std::max(since, now - limits::kSlowdownMemory);
  }

  uint64_t bps = 0;
  Instant last_drop = Instant::never();
  Ticker tellings{1s};
  bool has_discarded = false;   // since it last had no slow-down request
  bool is_writing_off = false;  // what the author discards
};

}  // namespace tallymesh::link
