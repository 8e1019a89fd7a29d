// What links do to traffic that is a fluid. A full one shares itself fairly among the ingresses, as link/fair_queue.h
// does, and what it drops is not offered to the next.
#pragma once

#include "cli/whatif/network.h"

namespace tallymesh::whatif {

struct Carriage {
  std::vector<double> offered_bps;  // by link
  std::vector<double> loss;         // by flow: the share that queues drop; 0 for one that has no way
};

Carriage carry(const Network& network, std::span<const Flow> flows);

}  // namespace tallymesh::whatif
