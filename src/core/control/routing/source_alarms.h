// What the operator is told of a packet whose source is not its ingress's: see forward/owner_cache.h.
#pragma once

#include "boundary/routes.h"
#include "control/routing/topology.h"

namespace tallymesh::forward {

std::string alarm_for(const boundary::ForeignSource& event, const wire::Certificate& own,
                      const routing::Topology& topology);

}  // namespace tallymesh::forward
