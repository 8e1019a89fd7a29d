// Makes one run's records out of those that its hosts left, and judges them.
#pragma once

#include <ostream>

#include "lab/setup.h"

namespace tallymesh::lab {

struct MergeOptions {
  std::vector<std::filesystem::path> shares;  // each host's records, in any order; a lost host's may be missing
  std::filesystem::path out;                  // may be the share of a lab's only host
  std::filesystem::path outside_faults;       // optional: rows for faults.jsonl, of what was done to the hosts
};

// The routers of a host count as crashed while it was dead or lost. Prints the verdict, and returns whether every
// promise held. Throws BadInput.
bool merge(const MergeOptions& options, std::ostream& out);

}  // namespace tallymesh::lab
