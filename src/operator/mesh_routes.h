// The routes into the mesh that a router's host needs for other routers' prefixes. `tally keygen` works them out from
// the mesh file, and tallyd from the certificates of routers that have come since.
#pragma once

#include <functional>

#include "operator/endpoint.h"

namespace tallymesh {

// All but the router's own, which another may share.
std::vector<wire::Prefix> routes_into_mesh(std::span<const wire::Prefix> certified, std::span<const wire::Prefix> own);

// Those that lie wholly in none of the others.
std::vector<wire::Prefix> not_within(std::span<const wire::Prefix> prefixes, std::span<const wire::Prefix> others);

// The length of the host's longest route that holds all of a prefix, or 0.
using HostsRoute = std::function<uint8_t(const wire::Prefix&)>;

// What is `kept_out` is reached by the host's routes. An aggregate that would outbid one of those is replaced by parts
// that leave that prefix out. Any other stays whole, since its parts would outbid the host's route in their turn.
std::vector<wire::Prefix> route_around(std::span<const wire::Prefix> routes, std::span<const wire::Prefix> kept_out,
                                       const HostsRoute& hosts_route);

}  // namespace tallymesh
