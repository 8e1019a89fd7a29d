// The dates of verdicts, the customers' counts and the learned routes are true of one mesh only. They lie in the state
// folder, whose file `mesh` says of which. A router that starts there in another mesh keeps its own in a folder within,
// so a start with the wrong files erases nothing.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

std::filesystem::path mesh_folder(const DaemonConfig& config);
bool is_mesh_folder_unclaimed(const DaemonConfig& config);
// Only with the store's lock. If it fails, the next start does it.
void claim_mesh_folder(const DaemonConfig& config);

}  // namespace tallymesh
