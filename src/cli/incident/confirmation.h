// A router that takes a pardon or a new key says nothing of the others, and one that it has not reached goes on
// believing a thief. So every router is asked to sign that it has it.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

// The routers of the mesh that have not signed that they hold this item, which may be spreading for `patience` yet.
// Convicts and revoked keys have no say, nor has the router that the item is `about`.
Names routers_without(const std::string& item, const Mesh& mesh, const Accounts& accounts, Duration patience,
                      const std::string& about = "");

}  // namespace tallymesh::incident
