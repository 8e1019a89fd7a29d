// A valid configuration that will not work as meant on this host.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

// Empty unless this host now routes that neighbour's address into the mesh itself.
std::string check_loop(const DaemonConfig& config, const std::string& neighbor);

// Empty if this host has the address.
std::string check_listen(const DaemonConfig& config);

// Throws BadInput if `underlay_devices` is left out, and a neighbour's wire cannot be told without it.
void require_known_wires(const std::filesystem::path& file, const DaemonConfig& config);

// Throws std::runtime_error if the file is the service's, and names a port that needs a privilege which that lacks.
void require_ports_for_service(const std::filesystem::path& file, const DaemonConfig& config);

// What `tallyd --check` warns of.
std::vector<std::string> check_host(const DaemonConfig& config);

}  // namespace tallymesh
