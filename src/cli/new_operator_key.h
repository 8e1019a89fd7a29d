// A router that lacks the operator's new key refuses what that signs, and every verdict that comes to rest on it. So
// after a rotation the folder signs nothing until a poll shows that key at every router: see operator/rotation.h.
#pragma once

#include "cli/target.h"

namespace tallymesh::cli {

// Polls the routers if the folder is waiting for that, and lets it sign again. Throws ControlError, with their names,
// if some lack the key. `despite_partition` takes the operator's word instead. False if convicts were left out, which
// it names.
bool confirm_rotation(const std::filesystem::path& keys, const Target& target, bool despite_partition = false);

}  // namespace tallymesh::cli
