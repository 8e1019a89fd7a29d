// The operator's one description of a network: a topology as scenarios use it, with addresses and prefixes.
// docs/install/guide.md has an example.
#pragma once

#include "operator/authority.h"
#include "operator/daemon_config.h"

namespace tallymesh {

// Ids, keys, generations and serials are left for keygen, which knows the earlier ones.
struct MeshRouter {
  CertificateTerms terms;
  DaemonConfig config;
  int line = 0;
  std::optional<crypto::PublicKeys> own_key;  // if the router has made one itself
  bool names_datagram_bytes = false;          // else it is a guess from the addresses
  bool names_routes = false;                  // else they are the other routers' prefixes
};

class Yaml;

// Unlike a topology or a scenario, it gives its routers addresses.
bool is_mesh_file(const Yaml& root);
// Both throw BadInput.
std::vector<MeshRouter> read_mesh_file(const std::filesystem::path& file);
std::vector<MeshRouter> read_mesh(const Yaml& root);

// Where a NOC reaches each router, by name: nowhere without a `noc` setting. Throws BadInput, also if none has one.
std::map<std::string, std::optional<Endpoint>> read_noc_addresses(const std::filesystem::path& file);

}  // namespace tallymesh
