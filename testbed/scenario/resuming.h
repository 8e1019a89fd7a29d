// When the operator of a simulated mesh or a lab runs `tally resume`: as docs/operate/maintenance.md says, no sooner.
#pragma once

#include "router/router.h"

namespace tallymesh::scenario {

// The operator takes the mesh's time for right if it is this near the truth.
inline constexpr Duration kOperatorsTolerance = 2s;

// Gives a router that waits for it the word, if its time is right. For a history only if `may_begin_history`, and once
// it has heard all `routers`. So a mesh that waits for any other reason is left for the checks to find.
bool resume_if_due(Router& router, size_t routers, double true_time, bool may_begin_history,
                   Duration tolerance = kOperatorsTolerance);

}  // namespace tallymesh::scenario
