// Spreads a trunk over the routers of the sites that it passes. Shortest paths put all of it on one router of each
// site, for a small difference in cost, and on a large map that router runs out of CPU long before any link is full.
//
// Rail n is the nth transit router of every site. A route keeps to one rail, so n rails make n times a trunk's
// segments, where a free choice at each site would make n^(k+2) times. See journal/decisions/rails.md.
#pragma once

#include "control/routing/paths.h"

namespace tallymesh::routing {

class Rails {
 public:
  // The route through the same sites on the rail of its two ends, as far as that is up, no thinner, no more avoided
  // and hardly longer. Nothing if it passes no site that has several rails.
  std::optional<Route> follow(const Topology& topology, const Route& shortest, const Avoid& avoid);

  // The links of a site that was dark come back over some seconds, and the first would take the routes of all rails.
  // So routes keep off it until it is whole, but not for long. Liars cannot make a site look so: every link out of it
  // must have failed.
  struct Returning {
    std::vector<RouterId> routers;   // the transit routers of such sites
    Instant until = Instant::max();  // when the first of them has been waited for long enough
  };
  static constexpr Duration kLongestReturn = 5s;
  Returning returning(const Topology& topology, Instant now);

 private:
  class Walk;
  struct Place {
    uint16_t first = 0;  // of its site's transit routers, in `routers_`
    uint8_t rails = 0;   // how many those are. 0 if it is none of them, or the only one
    uint8_t rail = 0;
  };

  void survey(const Topology& topology);
  Instant end_of_return(const Topology& topology, std::span<const RouterId> site, Instant now) const;
  Place place_of(RouterId router) const { return number(router) < places_.size() ? places_[number(router)] : Place(); }

  std::vector<RouterId> routers_;  // by site, and then by id
  std::vector<Place> places_;      // by router
  std::vector<uint16_t> sites_;    // by router. 0 for none
  std::optional<uint64_t> certificates_seen_;
};

}  // namespace tallymesh::routing
