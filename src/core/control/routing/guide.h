// Finds one route without searching the whole map (A*). Two routers are at least as far apart as their distances from
// this router differ, whatever has failed or is avoided. So a search that heads for the end which is nearer to this
// router keeps to a narrow corridor. See journal/decisions/searches.md.
#pragma once

#include "control/routing/paths.h"

namespace tallymesh::routing {

class Guide {
 public:
  explicit Guide(RouterId self) : self_(self) {}

  // The very route that a Tree from `from` would give, or an empty one if there is no way. Nothing if it takes a Tree
  // to say: under a surcharge, or if the best way crosses a segment or does not fit in a route header.
  std::optional<Route> search(const Topology& topology, RouterId from, RouterId to, const Avoid& avoid,
                              Counters& counters);

 private:
  void measure(const Topology& topology, Counters& counters);

  RouterId self_;
  std::vector<uint32_t> distances_;  // from here, if every certified link were up
  std::optional<uint64_t> certificates_seen_;
};

}  // namespace tallymesh::routing
