// Spreads the load of swamped links over the room that the mesh has elsewhere.
//
// When a hub is excluded, thousands of routes at once lose heavily, and the route watch, with a search for each move,
// would take minutes. Here one search serves every egress. Nobody knows where there is room, and all ingresses look
// for it at once, so each adds only a little to any one link and then waits to see what that loses.
// Only new flows are moved: they are the first that a full queue turns away, and nothing gets out of order.
#pragma once

#include "crypto/keys.h"
#include "routing/link_losses.h"
#include "routing/route_table.h"

namespace tallymesh::routing {

class Balancer {
 public:
  Balancer(const Clock& clock, crypto::Random& random, RouteTable& table, const LinkLosses& losses)
      : clock_(clock), random_(random), table_(table), losses_(losses) {}

  void on_offered(RouterId egress, size_t bytes);
  // Whether it is looking for room for the new flows on this route.
  bool tends(const Route& route) const { return is_worth_moving(route.back()) && losses_.is_swamped(route); }
  void poll();

 private:
  static constexpr size_t kNewQuarters = kQuarters / 2;

  struct Demand {
    double bytes = 0;  // since the last round
    double bps = 0;
    std::array<std::optional<Instant>, kNewQuarters> moved;
  };
  // A quarter of the new flows to one egress.
  struct Lane {
    Quarter quarter;
    double bps;
    double loss;
    Route route;
  };
  struct Round {
    double movable_bps = 0;
    bool is_announced = false;
    HashMap<LinkId, double> added;  // as a share of the link's capacity
    Avoid avoid;
  };

  double measure(double elapsed);
  bool is_worth_moving(RouterId egress) const;
  std::vector<Lane> losing_lanes();
  size_t move_along_one_tree(std::vector<Lane>& lanes, Round& round);
  bool is_much_better(const Route& route, const Lane& lane) const;
  bool take_room(const Route& route, const Lane& lane, Round& round) const;

  const Clock& clock_;
  crypto::Random& random_;
  RouteTable& table_;
  const LinkLosses& losses_;
  std::vector<Demand> demands_;  // by egress
  Instant last_round_{};
  Instant next_round_{};
};

}  // namespace tallymesh::routing
