// In a large mesh, every router is asked what it holds, but only a panel for its events, its evidence and its pardons.
// Those are long, and nearly the same at all of them.
#pragma once

#include "base/limits.h"
#include "cli/incident/accounts.h"

namespace tallymesh::incident {

// Most of so many routers are correct, whatever the mesh's f.
inline constexpr size_t kManyRouters = 2 * limits::kHighestF + 1;

// All of them, unless they are many. Else 2f + 1 of each group that holds the same blame: so blame that only a few hold
// is looked into as well as any, and those that lack it can show its pardon. The same routers are preferred each time,
// from all over the mesh.
Names panel_of(std::vector<const Account*> heard);

}  // namespace tallymesh::incident
