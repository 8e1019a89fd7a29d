// What a certificate says of other routers' prefixes: those that lie within its own, and those that their former owners
// have lost to it. Routers need neither while all run their latest certificates. See
// journal/decisions/prefix-owners.md.
#pragma once

#include "operator/key_folder.h"
#include "operator/mesh_file.h"

namespace tallymesh {

struct PrefixPlan {
  std::set<std::string> outdated;  // routers whose certificates a withdrawal would cut short, unless they are reissued
  std::vector<std::string> full;   // those whose certificates have no room for all of it
};

// Sets `withdrawals`, `more_specifics` and `successors` in the routers' terms, which have their ids. Every certificate
// that changes must get that `serial`.
PrefixPlan plan_prefixes(std::vector<MeshRouter>& routers, const KeyFolder::Certificates& issued, uint32_t serial);

}  // namespace tallymesh
