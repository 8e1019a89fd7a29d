// A hold-down keeps traffic on better ways. Where there is no other, it would only add to the outage. A link cannot
// know which is the case, and the map does.
#pragma once

#include "control/ledger/excluded_set.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"

namespace tallymesh {

// Ends the hold-down of each link that is the only way, and closes a doubtful one that no longer is.
void review_hold_downs(RouterId self, link::Neighbors& links, const routing::Topology& topology,
                       const verdict::ExcludedSet& excluded, crypto::Random& random);

}  // namespace tallymesh
