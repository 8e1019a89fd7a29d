// What holds in a mesh now and is neither a verdict nor a failure: the operator's drains and orders, and routers that
// have no way to each other. Each is a row of view.h's `conditions`, which History dates.
#pragma once

#include "cli/incident/mesh.h"
#include "cli/web/rates.h"

namespace tallymesh::web {

// A router speaks only of itself and its own links. The map speaks for a router that was not heard.
void add_drains(Json& view, const incident::Accounts& accounts, const pb::Status& map, const Directions& links);

// An order that nothing bears out gets a notice, which names neither its routers nor its reason.
void add_orders(Json& view, const incident::Mesh& mesh, const incident::Accounts& accounts);

// By the verdicts and the failures that the view already has.
void add_lost_ways(Json& view, const incident::Accounts& accounts, const pb::Status& map);

}  // namespace tallymesh::web
