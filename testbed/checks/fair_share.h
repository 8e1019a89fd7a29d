// No router can make capacity, so what promise 5 owes a stream on full links is its fair share of them. This works
// that out from the scenario alone, as if traffic were a fluid and the routers knew which of them are sound.
#pragma once

#include "checks/run.h"

namespace tallymesh::scenario::checks {

// The part of the stream that its roomiest sound path would carry in the second from `t`, if all other traffic took
// its shortest sound path too, and links were shared as the protocol says.
double fair_share(const Plan& plan, const Run& run, const Stream& stream, double t);

}  // namespace tallymesh::scenario::checks
