// A segment owes a packet from when its upstream end counts it out, whatever the ingress's clock says.
//
// So each router dates the packet, and the last routers' dates travel beside it (wire/frame_metadata.h). Both ends of a
// segment count it by the upstream end's date. No router drops a packet in transit for being late, so the account has
// no such loss to excuse: the far end of a segment that took too long leaves the packet uncounted, and sends it on.
//
// Such a packet is undated. An invented one could pose as that, so the far end counts these too, by its own clock. In a
// sound segment each was counted out and is missing, so they never outnumber the missing that did not overflow.
#pragma once

#include "base/limits.h"
#include "boundary/long_routes.h"
#include "wire/frame_metadata.h"
#include "wire/packet.h"

namespace tallymesh::count {

// A packet whose route header is older, or as far ahead, is traced no further: logs are short. The ingress is at
// position 0.
constexpr Duration deadline(size_t position) {
  const Duration grown = limits::kLifetime + limits::kHopLifetime * (static_cast<int64_t>(position) - 1);
  return std::min(grown, limits::kLongestLifetime);
}

// The date that a router gives a packet whose route header is so old. A fresh route header stands for it, which costs
// no bytes.
constexpr wire::Date date_at(Duration age) {
  return std::chrono::abs(age) <= limits::kHopLifetime ? 0 : static_cast<wire::Date>(age / 1ms);
}
static_assert(wire::kRankBits >
              0);  // a route header's time is shorter than a date, so no route header can make that void

// Like a route header's time it wraps, so two routers read it alike however far off the route header is.
inline wire::HeaderTime time_of(const wire::RouteHeader& header, wire::Date date) {
  return wire::HeaderTime{static_cast<uint32_t>(header.time) + static_cast<uint32_t>(date)};
}

// From its date, over so many links that end at `position`. One that does not begin at the ingress gets up to two steps
// more, of which a route header that stands for the date may have used one. A long link adds time for three repairs.
inline Duration time_to_cross(const routing::Map& topology, const wire::RouteView& route, size_t position,
                              size_t links) {
  Duration time = deadline(std::min(position, links + 2));
  for (size_t at = position - links; at < position; ++at) {
    if (!topology.edge(route[at], route[at + 1])) continue;
    time += std::max<Duration>(7 * routing::wire_time(topology, route[at], route[at + 1]) - limits::kHopLifetime, 0s);
  }
  return time;
}

}  // namespace tallymesh::count
