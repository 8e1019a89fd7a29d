// The routers that traffic leaves for any way with room, although no verdict or trace sends it away: those that are
// `congested`, and those that are in doubt. Where there is no room it stays, so a mistake here costs only a detour.
#pragma once

#include <map>

#include "control/routing/route_table.h"
#include "control/steer/trouble.h"

namespace tallymesh::steer {

class Shunned {
 public:
  struct Doubt {
    Trouble trouble;  // the latest
    Instant until;
  };
  using Doubts = std::map<std::pair<RouterId, RouterId>, Doubt>;  // by egress and router

  Shunned(const wire::Certificate& own, routing::RouteTable& table) : certificate_(own), table_(table) {}

  // For the traffic to the egress of that trouble's route.
  void doubt(RouterId router, const Trouble& trouble, Instant until);
  void adopt(const Shunned& other) { doubts_ = other.doubts_; }
  const Doubts& doubts() const { return doubts_; }
  // Unless it is to last beyond that time.
  void lift(RouterId egress, RouterId router, Instant until);
  // As for Suspects. These two return the egresses for which a doubt has ended.
  std::set<RouterId> forgive(RouterId pardoned);
  std::set<RouterId> forgive(const Route& part, Instant until);
  void forget_old(Instant now);

  // Whether even traffic that loses nothing looks for another way. In a full mesh only our own doubts do that.
  bool drives_off(const Route& route) const;
  bool has_doubt_on(const Route& route) const { return adds_doubt(route, {}); }
  size_t congested_on(const Route& route) const;
  // Nothing is traded: one router in doubt is not better than two others, for it may be the culprit.
  bool is_worse(const Route& route, const Route& present) const;
  bool is_better(const Route& route, const Route& present) const {
    return is_worse(present, route) && !is_worse(route, present);
  }
  // For a search on behalf of traffic on the `present` route, or of all traffic if that is empty.
  void charge(routing::Avoid& avoid, const Route& present) const;

 private:
  std::set<RouterId> forget(const std::function<bool(RouterId, const Trouble&)>& is_forgiven);
  bool is_mesh_full() const;
  bool is_congested(RouterId router) const;
  bool is_in_doubt(RouterId egress, RouterId router) const;
  bool adds_doubt(const Route& route, const Route& present) const;

  const wire::Certificate& certificate_;
  routing::RouteTable& table_;
  Doubts doubts_;
};

// In such a search. Room comes first: were all traffic to leave every full link, it would fill the next ones.
inline constexpr routing::Penalty kShunned = routing::kShared / 64;
inline constexpr routing::Penalty kNoWayOut = routing::kShared / 8;

}  // namespace tallymesh::steer
