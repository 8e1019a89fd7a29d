// From segments that each hold a faulty router, to the routers that must be faulty. This is the hitting set problem, on
// input that attackers choose, so every search is bounded. One that gives up names nobody.
#pragma once

#include <vector>

#include "base/types.h"

namespace tallymesh::verdict {

using Segments = std::vector<Route>;

// No `f` routers touch them all.
bool need_more_than(size_t f, const Segments& segments);

// Whether one of `part` must be faulty: no `f` other routers touch all the segments that hold it. For a single router
// it is also enough that some `f` touch all the segments, but none without it.
bool is_named(const Route& part, const Segments& segments, size_t f);

// The parts of these segments that are named, and hold no shorter one that is. It may be a whole segment.
Segments named_parts(const Segments& segments, size_t f);

}  // namespace tallymesh::verdict
