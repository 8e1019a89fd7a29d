// The first version kept a verdict without blame as "link/AUTHOR.GENERATION/NEIGHBOUR/VERSION". The highest version of
// a link counted, and said `lossy` if it was odd. No router reads those records now, so each author declares its own
// again.
#pragma once

#include <map>

#include "wire/certificate.h"

namespace tallymesh::verdict {

// By the keys of their entries, the neighbours whose links this router had called lossy.
std::map<std::string, RouterId> lossy_links_of_first_version(const std::map<std::string, std::string>& stored,
                                                             const wire::Certificate& own);

}  // namespace tallymesh::verdict
