// A detour may be thinner than the flows that were moved onto it, and one flow cannot be moved in parts. Then its
// packets take turns on a few routes side by side. That reorders them, which is better than losing most of them.
#pragma once

#include "base/hash_map.h"
#include "routing/route_table.h"

namespace tallymesh::routing {

class Spillways {
 public:
  Spillways(const Clock& clock, const Topology& topology, RouteTable& table)
      : clock_(clock), topology_(topology), table_(table) {}

  // For a packet of an ongoing flow that the table sends by `route`. Valid until the next call of anything here.
  const Route& steer(const Route& route, size_t bytes);
  void poll();

 private:
  struct Way {
    Route route;
    double capacity_bps;
    double busy = 0;  // seconds' worth that it has been given
  };
  struct Load {
    uint64_t bytes = 0;  // since the last poll
    std::vector<Way> ways;
  };

  std::vector<Way> find_ways(const Route& route, double needed_bps);
  double narrowest(const Route& route) const;

  const Clock& clock_;
  const Topology& topology_;
  RouteTable& table_;
  HashMap<Route, Load> loads_;
  Instant polled_{};
};

}  // namespace tallymesh::routing
