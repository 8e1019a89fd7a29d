// The operator's map of the mesh. No one router draws it: where several routers' maps differ, what is signed decides,
// and failing that what most of them say.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

// Only `routers` and `links` are set. A link is "disputed" if no state has most of the votes, and "unproven" if they
// call it accused without proof. Empty if no router gave its map.
std::optional<pb::Status> map_of(const Mesh& mesh, const Accounts& accounts,
                                 Statuses::With parts = Statuses::With::kRoutesAndMap);

// What signers must hold for this link's state to be shown. Empty if nothing.
std::string item_of(const pb::KnownLink& link);

// Calls a link "unproven" if its state lacks signers, and "unreachable" if its ends last called it up, but are cut off
// from all that were asked.
pb::Status qualify_links(pb::Status map, const Accounts& accounts);

}  // namespace tallymesh::incident
