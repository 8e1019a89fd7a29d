// The dates of verdicts, the customers' counts and the learned routes are true of one router in one mesh only. They lie
// in the state folder, whose files `mesh` and `router` say of which. Any other that starts there keeps its own in a
// folder within. So a start with the wrong files erases nothing, and a cloned or swapped disk doubles nothing.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

std::filesystem::path mesh_folder(const DaemonConfig& config);
// For records, which can be copied without their folder.
uint32_t owner_digest(const DaemonConfig& config);
bool is_mesh_folder_unclaimed(const DaemonConfig& config);
// Only with the store's lock. If it fails, the next start does it.
void claim_mesh_folder(const DaemonConfig& config);

}  // namespace tallymesh
