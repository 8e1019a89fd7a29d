// Of 2f routers or fewer, most may lie. But a `lossy` or `unstable` verdict is signed by one of its ends, and so is its
// lifting, and the latest counts. So where those few differ, one correct router is enough to settle it.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

inline bool is_declared(std::string_view verdict) { return verdict == "lossy" || verdict == "unstable"; }

// For each router that is to be asked, the ends of the links and segments that it calls `lossy` or `unstable`.
using Authors = std::map<std::string, std::set<std::string>>;

// What follows from the declarations that they hand over, beside the pardons and the blame that is proven. It needs
// the operator's key.
verdict::ExcludedSet signed_verdicts(const Mesh& mesh, const Authors& authors, const Scrutiny& scrutiny,
                                     std::vector<Silence>& silent);

// Fills in Scrutiny::declared, if those heard are too few to outvote the liars, and differ.
void settle_declarations(const Mesh& mesh, Accounts& accounts);

}  // namespace tallymesh::incident
