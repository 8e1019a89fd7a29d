// Whether the routers that were heard can speak for the whole mesh. Behind a partition there may be verdicts that none
// of them knows.
#pragma once

#include <set>

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

// Routers that may be running on their own, cut off from all that were heard; empty if there are none. No news is
// expected from or through the `suspects`, and a router or two that are down are no partition.
Names cut_off(const Mesh& mesh, const Accounts& accounts, const std::set<std::string>& suspects);

}  // namespace tallymesh::incident
