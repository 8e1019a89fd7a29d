// The routes into the mesh that a router's host needs for other routers' prefixes. `tally keygen` works them out from
// the mesh file, and tallyd from the certificates of routers that have come since.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

std::vector<wire::Prefix> routes_into_mesh(std::span<const wire::Prefix> certified, std::span<const wire::Prefix> own,
                                           const std::map<std::string, Endpoint>& neighbors);

}  // namespace tallymesh
