// The protocol's fixed waits are enough for a route of up to kShortRoute routers. Whatever waits for something to cross
// a longer one adds the time that it takes more: a report, a probe, a trace, new blame, and a record before a seal.
//
// That time follows from the map, within narrow bounds. So a liar can change it only for its own links, and by little.
#pragma once

#include <algorithm>
#include <span>

#include "base/limits.h"
#include "boundary/map.h"

namespace tallymesh::routing {

inline constexpr size_t kShortRoute = 16;
inline constexpr Duration kLeastLinkTime = 10ms;  // half the longest batch
inline constexpr Duration kRelayTime = 20ms;      // of a record in one router: for its disk, and for a poll

// One way. A link is no slower than either end says, so a liar cannot slow one that it is not an end of.
inline Duration wire_time(const Map& map, RouterId a, RouterId b) {
  return std::min(map.node(a).slowest, map.node(b).slowest);
}

inline Duration wire_time(const Map& map, std::span<const RouterId> route) {
  Duration sum{};
  for (size_t at = 1; at < route.size(); ++at) sum += wire_time(map, route[at - 1], route[at]);
  return sum;
}

// For a packet: the wire, and a short queue.
inline Duration link_time(const Map& map, RouterId a, RouterId b) {
  return std::clamp(wire_time(map, a, b) + limits::kQueueTarget, kLeastLinkTime, limits::kEasyLag);
}

// What a packet may take on this route beyond what it may on a short one with quick links.
inline Duration extra_time(const Map& map, std::span<const RouterId> route) {
  constexpr Duration kMost = 1250ms;
  static_assert(limits::kReportSlack + 2 * kMost < limits::kTraceAge, "an overdue packet must still be in the logs");
  if (route.size() <= kShortRoute) return 0s;
  Duration sum{};
  for (size_t at = 1; at < route.size(); ++at) sum += link_time(map, route[at - 1], route[at]);
  return std::min(sum - int64_t{kShortRoute - 1} * kLeastLinkTime, kMost);
}

}  // namespace tallymesh::routing
