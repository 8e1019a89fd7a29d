// Where a mesh's traffic goes under some conditions. The routers' own planner chooses each route, so a rehearsal
// follows their rules. As there, an ingress knows the loads only of routes that it uses or has probed. There are no
// timers.
#pragma once

#include "cli/whatif/queues.h"
#include "control/steer/planner.h"
#include "control/steer/primary_routes.h"

namespace tallymesh::whatif {

class Rehearsal {
 public:
  // The traffic, multiplied by `scale`, begins on the routes that it has now.
  Rehearsal(const Network& network, Conditions conditions, double scale = 1);

  // By demand.
  using Primaries = std::vector<std::vector<Route>>;
  Primaries primaries();

  // Moves what must leave its route to a primary one, and returns its rate. `before` are those of the present.
  double obey(const Primaries& before);
  // Moves what loses packets off the links that are offered more than in `before`, for as long as that finds room.
  // Takes and returns how the flows are carried.
  Carriage balance(const Carriage& before, Carriage carriage);

  const std::vector<Flow>& flows() const { return flows_; }
  const Conditions& conditions() const { return conditions_; }

 private:
  struct Ingress {
    Ingress(Rehearsal& rehearsal, RouterId id);

    wire::Certificate certificate;
    routing::RouteTable table;
    steer::Prices prices;
    steer::Suspects suspects;
    steer::Shunned shunned{certificate, table};
    steer::Planner planner;
  };

  Ingress& ingress(RouterId id);
  bool must_leave(const Flow& flow);
  double reroute(std::span<const Flow> flows, const std::vector<Route>& before, std::vector<Flow>& out);
  const steer::PrimaryRoutes& primaries_of(uint32_t demand);
  const Path* path_for(const Route& route);
  void report(const Path& path);
  bool relieve(const std::vector<size_t>& losers, const Carriage& carriage);
  bool look(size_t flow, double loss);
  void divide(size_t flow, size_t parts);
  void move(Flow& flow, const Path& to, bool is_detour);

  const Network& network_;
  Conditions conditions_;
  verdict::ExcludedSet excluded_;
  Clock clock_{Instant(24h), MeshTime(24h)};  // long after the map has last changed
  Counters counters_;
  crypto::Random random_{{}};
  std::map<RouterId, Ingress> ingresses_;
  std::map<uint32_t, steer::PrimaryRoutes> primaries_;  // by demand
  std::map<Route, Path> paths_;
  std::vector<Flow> flows_;
  std::vector<double> offered_bps_;  // by link
};

}  // namespace tallymesh::whatif
