// From links that each hold a liar, to the routers that must be liars.
#pragma once

#include <set>
#include <vector>

#include "base/types.h"

namespace tallymesh::verdict {

// The routers that are in every set of at most `f` which touches all of `accused`. A router that contradicted itself
// is given as a link to itself. If no such set exists then more than f routers are compromised, and reasoning by
// elimination would convict everyone: then only routers with more than f links are returned.
std::set<RouterId> culprits(const std::vector<LinkId>& accused, size_t f);

}  // namespace tallymesh::verdict
