// From segments that each hold a faulty router, to the routers that must be faulty. This is the hitting set problem, on
// input that attackers choose, so every search is bounded. One that gives up names nobody.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/types.h"

namespace tallymesh::verdict {

using Segments = std::vector<Route>;

// Taken by all searches on this thread so far.
uint64_t naming_steps();

// No `f` routers touch them all.
bool need_more_than(size_t f, const Segments& segments);
// Some `f` do. Both are false if the search gives up.
bool are_explained_by(size_t f, const Segments& segments);

// A *part* of a segment is any choice of its routers, in their places: kAnyRouter stands for those left out between two
// others. Each is given from its lower end.
Segments parts_of(const Route& segment);
// Either way round.
bool holds_part(const Route& segment, const Route& part);
inline size_t count_named(const Route& part) { return part.size() - std::ranges::count(part, kAnyRouter); }

// Whether one of `part` must be faulty: no `f` other routers touch all the segments that hold it. For a single router
// it is also enough that some `f` touch all the segments, but none without it.
// The caller may know that they `are_explained`.
bool is_named(const Route& part, const Segments& segments, size_t f, bool are_explained = false);
// The lowest figure from `f` up by which it is named. Evidence *follows* by `f` if there is one, and so by every lower
// f too: see journal/decisions/one-rule-for-evidence.md.
std::optional<size_t> lowest_f_naming(const Route& part, const Segments& segments, size_t f);

// The parts of these segments that are named, and hold no shorter one that is. It may be a whole segment.
// Those that hold a router which `is_known` to be faulty are left out.
using IsKnown = std::function<bool(RouterId)>;
Segments named_parts(const Segments& segments, size_t f, const IsKnown& is_known = {});

}  // namespace tallymesh::verdict
