// Where a route's run was last found among a router's tallies, which saves the next packet a search. Any value is
// safe: the tallies check that the run there is the one they want.
#pragma once

#include <cstdint>

namespace tallymesh::count {

using RunHint = uint32_t;

}  // namespace tallymesh::count
