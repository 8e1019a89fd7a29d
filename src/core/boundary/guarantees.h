// The rate that a segment's protected packets are guaranteed: see count/guaranteed_rates.h.
#pragma once

#include <cmath>

#include "base/limits.h"
#include "boundary/map.h"

namespace tallymesh::count {

// In bit/s, for each link to a router that has admitted to a full processor.
using InputLimits = HashMap<RouterId, uint64_t>;

// In bytes a second, of the segment's last link. Infinite if that never congests.
// Reports and summaries go first, and may fill a thin link.
inline double guarantee_of(const routing::Map& topology, std::span<const RouterId> segment, uint64_t limit_bps = 0) {
  const uint64_t capacity_bps = routing::capacity_of(topology, segment.end()[-2], segment.back());
  if (capacity_bps == 0) return INFINITY;
  const double link = static_cast<double>(wire::lower_capacity(capacity_bps, limit_bps)) / 8;
  double guarantee = link / 2 - limits::urgent_bytes_per_second(link);
  for (const RouterId inner : segment.subspan(1, segment.size() - 2)) {
    guarantee /= static_cast<double>(std::max<size_t>(topology.node(inner).edges.size(), 2) - 1);
  }
  return std::max(guarantee, 0.0);
}

}  // namespace tallymesh::count
