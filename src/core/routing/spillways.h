// First aid for ongoing flows whose route cannot carry them. The route watch takes many seconds, and cannot move one
// flow in parts. So while a detour is certified too thin, or any route loses heavily to congestion, their packets
// take turns on a few routes side by side. That reorders them, which is better than losing most of them.
#pragma once

#include "routing/spill.h"

namespace tallymesh::routing {

class Spillways {
 public:
  // Flows that would do better on `to` alone.
  struct Relief {
    Route from;
    Route to;
  };

  Spillways(const Clock& clock, const Topology& topology, RouteTable& table)
      : clock_(clock), topology_(topology), table_(table) {}

  // For a packet of an ongoing flow that the table sends by `route`. Valid until the next call of anything here.
  const Route& steer(const Route& route, size_t bytes);
  void observe(const Route& route, std::span<const Outcome> outcomes);
  // Closes it, wherever it is a spillway.
  void distrust(const Route& way);
  std::vector<Relief> poll();

  // The route watch has taken ongoing flows away from this router, so no spillway may lightly lead back to it.
  void on_left(RouterId egress, RouterId router) { chances_.on_left(clock_.now(), egress, router); }

  // Of the ongoing flows that the table sends by this route.
  double bps_on(const Route& route) const;

 private:
  void add_ways(std::vector<Spill*> wanting);

  const Clock& clock_;
  const Topology& topology_;
  RouteTable& table_;
  HashMap<RouterId, std::vector<Spill>> spills_;  // by egress
  Chances chances_;
  Ticker polls_{250ms};
};

}  // namespace tallymesh::routing
