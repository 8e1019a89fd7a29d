// What a suspicion or a doubt rests on, and so what ends it: the operator's `clear` or a pardon forgives the whole
// route.
#pragma once

#include "control/ledger/excluded_set.h"
#include "control/ledger/naming.h"

namespace tallymesh::steer {

struct Trouble {
  Route route;
  Instant last_harm;

  bool passes(RouterId router) const { return std::ranges::count(route, router) > 0; }
  // By an order about that router or link which was signed at that time. Not if the trouble has led to blame.
  bool is_cleared(const Route& part, Instant signed_at, const verdict::ExcludedSet& excluded) const {
    return last_harm <= signed_at && verdict::holds_part(route, part) && !excluded.bars(route);
  }
};

}  // namespace tallymesh::steer
