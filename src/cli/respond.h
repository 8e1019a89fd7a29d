// What the commands that act on a verdict have in common.
#pragma once

#include "cli/incident/story.h"

namespace tallymesh::cli {

// In force, and of the kinds that rest on evidence. `what` is a router, an id, or empty for all.
std::vector<incident::Story> blame_on(const std::string& what, const incident::Accounts& accounts);

}  // namespace tallymesh::cli
