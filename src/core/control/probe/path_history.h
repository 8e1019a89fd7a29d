// A round names the path that each port had when it was last traced, and the port may have moved since. Only later
// rounds can show whether it had.
#pragma once

#include <span>

#include "control/probe/round.h"

namespace tallymesh::probe {

enum class PathIs : uint8_t {
  kUnknown,      // or the next trace found another
  kUnconfirmed,  // no trace has followed the round
  kConfirmed,    // by a trace that began after the round's end
};

// By round and port. The rounds are in the order of time.
std::vector<std::vector<PathIs>> path_history(std::span<const Round> rounds);

}  // namespace tallymesh::probe
