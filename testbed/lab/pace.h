// How often a host's routers wake. A datagram and a wake-up each cost far more than a packet does, so the more routers
// share a core, the longer each must gather packets before it sends. journal/decisions/batching.md has the
// measurements.
#pragma once

#include "lab/setup.h"

namespace tallymesh::lab {

// The cores that this process may use.
unsigned usable_cores();

struct Pace {
  // The shortest period at which wake-ups and datagrams take no more than a small share of the cores.
  Duration batch{};
  // The routers' own, unless so many share a core that waiting for it could pass for silence.
  Duration dead_time{};
  // On a crowded machine, by router: as for nice(1). With equal shares of the CPU the hubs would starve first.
  std::map<RouterId, int> niceness;
};

// What the scenario or the command line fixes is left as it is.
Pace choose_pace(const Setup& setup, HostIndex host, unsigned cores);

}  // namespace tallymesh::lab
