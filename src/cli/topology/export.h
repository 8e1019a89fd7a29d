// A topology as text: for scenarios to use, and for Graphviz to draw.
#pragma once

#include "scenario/topology.h"

namespace tallymesh::topology {

// What scenario::load_topology reads.
std::string to_topology_file(const scenario::Topology& topology);

// Routers of one site form a cluster. Coordinates become positions, which `neato` keeps and `dot` ignores.
std::string to_dot(const scenario::Topology& topology);

}  // namespace tallymesh::topology
