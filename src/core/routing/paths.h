// Shortest paths. Everything that a route should avoid, for whatever reason, is a penalty on a router or a link, so
// one search finds the best route if a clean one exists, and the least bad one if not.
#pragma once

#include "base/counters.h"
#include "base/hash_map.h"
#include "routing/topology.h"

namespace tallymesh::routing {

// Each tier outweighs any likely sum of those before it. Link costs come to at most 2^22.
using Penalty = uint64_t;
inline constexpr Penalty kPercent = Penalty{1} << 24;   // for each percent of packets that it is known to drop
inline constexpr Penalty kShared = Penalty{1} << 32;    // was on a route that lost packets
inline constexpr Penalty kSuspect = Penalty{1} << 37;   // a trace ended at or near it
inline constexpr Penalty kDoubtful = Penalty{1} << 42;  // may have just died
inline constexpr Penalty kFlapping = Penalty{1} << 45;
inline constexpr Penalty kDrained = Penalty{1} << 48;
inline constexpr Penalty kLossy = Penalty{1} << 51;
inline constexpr Penalty kBarred = Penalty{1} << 56;  // never used

inline Penalty penalty_for(double loss_rate) { return static_cast<Penalty>(100 * loss_rate * kPercent); }

class Avoid {
 public:
  // Charged for transit only: not where a route begins or ends.
  void add(RouterId router, Penalty penalty);
  void add(RouterId a, RouterId b, Penalty penalty);
  // Makes each link dearer by its own random share, up to `most` of its cost.
  void scatter(uint64_t seed, double most) { seed_ = seed, scatter_ = static_cast<uint32_t>(most * 256); }
  // Charges each link that is certified for less with the share of this load that it would lose.
  void need(double bps) { needed_bps_ = bps; }
  // Charges each link with the share of its capacity that this load would take.
  void weigh(double bps) { weight_bps_ = bps; }
  // What scatter(), need() and weigh() charge. It guides a search, and is no part of of().
  Penalty surcharge(RouterId from, const Edge& edge) const;
  void add_to_every_router(Penalty penalty) { every_ += penalty; }
  // Cuts every penalty that is below `tier` down to `most`.
  void soften(Penalty tier, Penalty most);

  Penalty of(RouterId router) const {
    return every_ + (number(router) < routers_.size() ? routers_[number(router)].own : 0);
  }
  Penalty of(RouterId a, RouterId b) const;
  Penalty of(const Route& route) const;

 private:
  struct Entry {
    Penalty own = 0;
    bool has_links = false;  // spares the search a lookup on nearly every link
  };
  Entry& entry(RouterId router);

  uint64_t seed_ = 0;
  uint32_t scatter_ = 0;
  double needed_bps_ = 0;
  double weight_bps_ = 0;
  Penalty every_ = 0;
  std::vector<Entry> routers_;
  HashMap<LinkId, Penalty> links_;
};

class Tree {
 public:
  Tree() = default;
  // With a `goal` it stops there, and knows no other route.
  Tree(const Topology& topology, RouterId source, const Avoid& avoid, Counters& counters,
       std::optional<RouterId> goal = std::nullopt);

  // Empty if there is none, or it is too long for a stamp.
  Route route_to(RouterId egress) const;
  size_t reachable() const { return reachable_; }

 private:
  RouterId source_{};
  std::vector<int32_t> previous_;  // -1 where unreached
  size_t reachable_ = 0;
};

bool is_up(const Topology& topology, const Route& route);
// In bits a second; 0 if the link never congests.
uint64_t capacity_of(const Topology& topology, RouterId from, RouterId to);
// The least capacity on the route; infinite if none of its links congests.
double narrowest(const Topology& topology, const Route& route);
uint32_t cost_of(const Topology& topology, const Route& route);

}  // namespace tallymesh::routing
