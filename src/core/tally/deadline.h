// How far a packet's stamp may be from the time, at each place on its route.
//
// With one deadline for all, a packet that passes one correct router just in time expires at the next. The segment
// would have to be excused for that, and an attacker could hold packets until the excuse applied. So the deadline
// grows along the route: to hold a packet back costs the router that does so, and no other.
#pragma once

#include "base/limits.h"

namespace tallymesh::tally {

// A packet that is older, or as far ahead, is dropped. The ingress is at position 0.
constexpr Duration deadline(size_t position) {
  const Duration grown = limits::kLifetime + limits::kHopLifetime * (static_cast<int64_t>(position) - 1);
  return std::min(grown, limits::kLongestLifetime);
}

// On a route that is longer than ordinary the deadline stops growing, and a packet that was held until just before it
// would expire beyond its holder's segments. So there a segment is debited for making it overdue, a second earlier.
constexpr bool is_overdue(Duration age, size_t routers) {
  return routers > limits::kOrdinaryRoute && age > limits::kLongRouteDue;
}

static_assert(deadline(limits::kOrdinaryRoute - 1) > deadline(limits::kOrdinaryRoute - 2));

}  // namespace tallymesh::tally
