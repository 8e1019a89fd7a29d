// Prefixes that a mesh file leaves out of reach. A host may have routes of its own for them, so these are warnings.
#pragma once

#include "operator/mesh_file.h"

namespace tallymesh {

// Those that a router's `routes` leave out, as "192.0.2.0/24 of c at a and 3 more".
std::vector<std::string> uncovered_prefixes(const std::vector<MeshRouter>& routers);

// This one is no warning, and throws BadInput. It passes over routers that no way joins.
void require_routes_that_fit(const std::filesystem::path& mesh_file, const std::vector<MeshRouter>& routers);

}  // namespace tallymesh
