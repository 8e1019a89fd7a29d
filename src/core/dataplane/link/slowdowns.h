// A router whose processor is full asks its neighbours to slow down, and their queues drop the excess. Any router can
// feign that. So what a slow-down request costs is its author's to answer for: beyond normal loss the neighbour tells
// it so, and does not call itself `congested`. The author then says that in public, or segments through it become
// `lossy`.
#pragma once

#include "base/pacing.h"

namespace tallymesh::link {

// The neighbour's half, for one session: after that the author may have forgotten. The author's is in
// neighbor/own_slowdowns.h.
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
