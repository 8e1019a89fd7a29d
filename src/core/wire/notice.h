// A router's word to an ingress that the next link of a route has fallen silent, or answers again. It retraces the
// route, as a report does.
//
//   0x40 + routers (1) | route (2 each) | run (4) | the router's position on the route (1) | 1 if silent, else 0 (1) |
//   the time in the route header of the first packet that waits (4)
//
// It needs no tag. Each router takes it only from its successor on the route, so whoever made it up is on the route.
#pragma once

#include "wire/packet.h"

namespace tallymesh::wire {

struct Notice {
  Route route;
  RunId run{};
  uint8_t position = 0;  // never the egress's
  bool is_silent = true;
  HeaderTime stranded{};

  bool operator==(const Notice&) const = default;

  static bool is_one(Bytes frame) { return !frame.empty() && frame[0] >> 6 == 1; }
  static std::optional<Notice> parse(Bytes frame);
  Buffer write() const;
};

}  // namespace tallymesh::wire
