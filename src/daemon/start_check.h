// What `tallyd --check` passes, starts. So it asks for all that a start needs, but makes nothing, and disturbs no
// router that is running.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

// Throws std::runtime_error, as the start would. If the host lacks the address to listen on, the files may be
// another's, and pass. Only root is told of what the service gets from systemd: its folders and its privilege.
void require_startable(const DaemonConfig& config);

// The part of that which depends on who asks: the folders and files that a router writes.
void require_files(const DaemonConfig& config);

}  // namespace tallymesh
