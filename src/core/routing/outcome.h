// What became of one packet, as the tallies tell it to those who choose routes.
#pragma once

#include "routing/route_table.h"
#include "wire/packet.h"

namespace tallymesh::routing {

struct Outcome {
  enum class Fate : uint8_t { kArrived, kCongestion, kLost };
  wire::StampTime time;
  CustomerId customer;
  Quarter quarter;
  Fate fate;
  uint8_t dropped_at;  // for kCongestion: the position on the route
};

}  // namespace tallymesh::routing
