// Whether the routers that were heard can speak for the whole mesh. Behind a partition there may be verdicts that none
// of them knows.
#pragma once

#include <set>

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

struct Partition {
  std::string seen_by;
  Names beyond;  // they may be running on their own
};

// Until each router that has just resumed can tell which of its links are dead. It takes some seconds at most.
void wait_out_pauses(const Mesh& mesh);

// One router's word is enough that others are cut off from it. Unless those were heard themselves, it takes more than f
// to vouch for them. No news is expected from or through the `suspects`, and a router or two that are down are no
// partition.
std::optional<Partition> partition_in(const Mesh& mesh, const Accounts& accounts,
                                      const std::set<std::string>& suspects);

}  // namespace tallymesh::incident
