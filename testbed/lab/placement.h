// Which host of a lab runs which router, when the network between the hosts is what runs out first.
#pragma once

#include "scenario/plan.h"

namespace tallymesh::lab {

using HostIndex = uint32_t;

// The expected load of one host, on shortest paths.
struct HostLoad {
  double work = 0;          // as a number of packets a second
  double crossing_pps = 0;  // sent to other hosts, and as many taken from them
};

// By router. No host gets much over its share of the work, and the busiest sends the others as little as was found.
std::vector<HostIndex> place_by_load(const scenario::Plan& plan, HostIndex hosts);

std::vector<HostLoad> host_loads(const scenario::Plan& plan, std::span<const HostIndex> placement, HostIndex hosts);

}  // namespace tallymesh::lab
