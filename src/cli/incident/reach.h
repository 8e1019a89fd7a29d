// Whether the routers that were heard can speak for the whole mesh. Behind a partition, a pause or a liar there may be
// convictions that none of them tells of. So the others must sign which they hold now: see manage/conviction_poll.h.
#pragma once

#include <set>

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

using Links = std::multimap<std::string, std::string>;

// What these links join to `start`, of the routers that are not `taken`. They are taken afterwards.
Names take_all_from(const std::string& start, const Links& links, std::set<std::string>& taken);

// One router may show them, as the others may be the liars. Throws Unreachable if none answers.
verdict::Records pardons_shown_by(const Mesh& mesh, const std::optional<wire::OperatorKey>& key);

// The routers that were not heard, and have not signed that they hold no conviction but of the `suspects`. Any answer
// will do from those. A router or two that are down do not count: they must be linked, and three without the convicts
// among them, or include one whose certificate neither the routers nor the operator's folder have.
Names out_of_touch(const Mesh& mesh, const Accounts& accounts, const verdict::Records& pardons,
                   const std::set<std::string>& suspects);

}  // namespace tallymesh::incident
