// What `tallyd --check` warns of: a valid configuration that will not work as meant on this host.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

std::vector<std::string> check_host(const DaemonConfig& config);

}  // namespace tallymesh
