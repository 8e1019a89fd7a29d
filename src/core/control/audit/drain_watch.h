// Whether the traffic has left what is drained, at this router or next to it. Anyone can advertise a drain, and keeps
// the traffic if there is no other way. So only what this router sees for itself makes a failure a planned one.
#pragma once

#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"

namespace tallymesh::audit {

class DrainWatch {
 public:
  DrainWatch(const Clock& clock, const link::Neighbors& links, const routing::Topology& topology, RouterId self)
      : clock_(clock), links_(links), topology_(topology), self_(self) {}

  void poll();
  // Only then need it be shown packets. `position` is this router's.
  bool is_watching() const { return !last_used_.empty(); }
  void on_packet(const Route& route, size_t position);
  // In transit here. It is no customer's, but segments count it, so a restart had better wait for the last.
  void on_probe() { use(self_, self_); }

  // For how long it has been drained, and has carried no transit packet.
  Duration idle_time_of_router(RouterId router) const { return idle_time({router, router}); }
  // The same for the link, with no packet at all.
  Duration idle_time_of_link(RouterId neighbor) const {
    return std::max(idle_time({self_, neighbor}), idle_time({neighbor, self_}));
  }
  // This router's own drain excuses no neighbour.
  bool excuses_failure(RouterId neighbor) const {
    return std::max(idle_time_of_router(neighbor), idle_time_of_link(neighbor)) >= limits::kDrainNotice;
  }

 private:
  using Drains = routing::Topology::Drains;

  void use(RouterId by, RouterId far_end);
  Duration idle_time(Drains::key_type drain) const;

  const Clock& clock_;
  const link::Neighbors& links_;
  const routing::Topology& topology_;
  RouterId self_;
  Drains last_used_;
};

}  // namespace tallymesh::audit
