// Where this ingress's traffic has met trouble, for each egress. That needs no proof, as it moves only our own traffic.
#pragma once

#include <functional>
#include <map>

#include "routing/route_table.h"

namespace tallymesh::steer {

// Why traffic left a route, and so what its next one should stay away from.
struct Incident {
  Route route;
  std::vector<RouterId> suspects;  // empty if the trouble could be anywhere on it
  std::string why;
  bool is_weak = false;       // a full queue can cause it, so it is only a price
  bool is_explained = false;  // by a conviction, so that the route's other routers are cleared
  Instant until{};
};

class Suspects {
 public:
  void add(Instant now, Incident incident);
  // Once a router on a route is convicted, only the `k` - 1 on either side of it could have been its accomplices.
  // Returns whether anything changed, as does the next.
  bool narrow(const verdict::ExcludedSet& excluded, size_t k);
  bool forget(const std::function<bool(const Incident&)>& is_over);

  // Charges the suspects, and less so the other routers of their routes. No charge is above `most`.
  void charge(RouterId egress, routing::Avoid& avoid, routing::Penalty most = routing::kSuspect) const;
  std::set<RouterId> all() const;
  // Null if there is none.
  const Incident* latest(RouterId egress) const;

 private:
  std::map<RouterId, std::vector<Incident>> incidents_;  // by egress; none is empty
};

}  // namespace tallymesh::steer
