// When links and routers were down. A router tells of its links' failures, but not of its own: those follow from what
// its neighbours tell.
#pragma once

#include <limits>

#include "cli/incident/accounts.h"

namespace tallymesh::web {

struct Outage {
  static constexpr double kLasts = std::numeric_limits<double>::infinity();

  incident::Names routers;  // one, or a link's two
  double from = 0;
  double until = kLasts;
  incident::Names by;       // of a router: the neighbours on whose word it rests. None if it is the map's
  bool is_cut_off = false;  // the router answers, and so is not down
};

// Whether its wire works, whatever its verdict.
bool may_carry(const pb::KnownLink& link);

// By the events of those heard. Routers are stopped one by one after a run, and their neighbours notice: hence `end`.
std::vector<Outage> link_outages(const incident::Accounts& accounts, double end);

// Those; the links that are down by the map; and the routers that have, or had, no link that works. One that answers
// can have been down only before its start, and is cut off only if the map says so.
std::vector<Outage> live_outages(const incident::Accounts& accounts, const pb::Status& map, double now);

}  // namespace tallymesh::web
