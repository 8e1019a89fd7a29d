// Every simulated router checks the same flooded signatures, and reads and stores the same records. So the process does
// each once. All are pure functions of bytes that the router has been sent, so no news can travel this way, and each
// router is still counted and charged for its own check.
#pragma once

#include <string>

#include "base/shared.h"

namespace tallymesh::sim {

// Signature checks and the reading of records: for the whole process, from now on.
void share_work();

// For a disk.
Shared<std::string> share(const std::string& value);

}  // namespace tallymesh::sim
