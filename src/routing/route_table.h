// Which route an ingress gives each packet: a short one that holds no accused segment.
#pragma once

#include "base/clock.h"
#include "routing/paths.h"
#include "verdict/excluded_set.h"

namespace tallymesh::routing {

class RouteTable {
 public:
  RouteTable(const wire::Self& self, const Clock& clock, Counters& counters, const Topology& topology,
             const verdict::ExcludedSet& excluded)
      : self_(self), clock_(clock), counters_(counters), topology_(topology), excluded_(excluded) {}

  // Empty if there is none. Valid until the next call of anything here.
  const Route& route(RouterId egress);

  void on_excluded_set_changed() { topology_revision_.reset(); }
  void set_observe_only(bool observe_only) { observe_only_ = observe_only, topology_revision_.reset(); }
  bool observe_only() const { return observe_only_; }
  size_t reachable();

 private:
  void refresh();
  Route find(RouterId egress);
  std::vector<Route> search_around_segments() const;
  Route search_without_suspects(RouterId egress) const;

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  const Topology& topology_;
  const verdict::ExcludedSet& excluded_;
  bool observe_only_ = false;

  std::optional<uint64_t> topology_revision_;
  Instant refreshed_{};
  Avoid common_;
  Tree tree_;
  std::vector<Route> detours_;  // by egress; made on demand
  absl::flat_hash_map<RouterId, Route> routes_;
};

}  // namespace tallymesh::routing
