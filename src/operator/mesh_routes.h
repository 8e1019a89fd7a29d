// The routes into the mesh that a router's host needs for other routers' prefixes. `tally keygen` works them out from
// the mesh file, and tallyd from the certificates of routers that have come since.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

std::vector<wire::Prefix> routes_into_mesh(std::span<const wire::Prefix> certified, std::span<const wire::Prefix> own,
                                           const std::map<std::string, Endpoint>& neighbors);

// Leaves out what is no prefix.
template <typename Texts>
std::vector<wire::Prefix> parse_prefixes(const Texts& texts) {
  std::vector<wire::Prefix> prefixes;
  for (const std::string& text : texts) {
    if (const auto prefix = wire::Prefix::parse(text)) prefixes.push_back(*prefix);
  }
  return prefixes;
}

}  // namespace tallymesh
