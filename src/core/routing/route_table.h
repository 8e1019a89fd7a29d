// Which route an ingress gives each packet: the shortest that the excluded set allows, unless this ingress has its
// own reasons to go another way. Those reasons are private, and need no proof, as they move only its own traffic.
#pragma once

#include <functional>
#include <map>

#include "base/clock.h"
#include "base/hash_map.h"
#include "base/pacing.h"
#include "routing/paths.h"
#include "verdict/excluded_set.h"

namespace tallymesh::routing {

// Flows are moved a quarter at a time. New flows and ongoing ones fare differently in queues, so each have their four.
inline constexpr size_t kQuarters = 8;
using Quarter = uint8_t;
constexpr bool is_ongoing(Quarter quarter) { return quarter >= 4; }
constexpr Quarter quarter_of(uint32_t flow, bool ongoing) { return flow % 4 + (ongoing ? 4 : 0); }

// Why traffic left a route, and so what its next one should stay away from.
struct Incident {
  Route route;
  std::vector<RouterId> suspects;
  std::string why;
  bool is_explained = false;  // by a conviction, so that the route's other routers are cleared
  Instant until{};
};

class RouteTable {
 public:
  struct Move {
    const Route& from;
    const Route& to;
    CustomerId customer;
    const std::string& why;
  };
  struct Entry {
    RouterId egress;
    CustomerId customer;
    Route route;
    std::string why;
  };

  RouteTable(const wire::Self& self, const Clock& clock, Counters& counters, const Topology& topology,
             const verdict::ExcludedSet& excluded, std::function<void(const Move&)> on_move);

  // Empty if there is none. Valid until the next call of anything here.
  const Route& route(RouterId egress, CustomerId customer, Quarter quarter);

  void on_excluded_set_changed();
  // After a pardon: forgets the incidents on routes through this router.
  void forgive(RouterId router);
  void set_observe_only(bool observe_only);
  bool observe_only() const { return observe_only_; }

  // Takes all traffic for the route's egress away from it.
  void shun(Incident incident);

  // The route for all traffic to this egress that has not been moved.
  const Route& usual_route(RouterId egress);
  // The shortest, were there nothing to avoid.
  Route unhindered_route(RouterId egress);
  // What a route to this egress must heed: common(), the incidents, and the ends of links that failed lately.
  Avoid avoiding(RouterId egress, Penalty for_failures = 20 * kPercent);
  bool has_incidents(RouterId egress) { return !destinations_[egress].incidents.empty(); }
  // The suspects of those incidents whose routes have since had a verdict, unless it clears them.
  std::vector<RouterId> near_a_verdict(RouterId egress);
  // Gives a quarter of one customer's flows a route of its own, until that fails. An empty one takes it back.
  void assign(RouterId egress, CustomerId customer, Quarter quarter, Route route);
  // Does that for all the ongoing flows on one route. Returns whose they are.
  std::vector<CustomerId> redirect(const Route& from, const Route& to);
  void announce(const Move& move) const { on_move_(move); }

  // What every route must heed: verdicts, links that flap, and routers that are drained or doubtful.
  const Avoid& common();
  Route search(RouterId from, RouterId to, const Avoid& avoid) const;
  Tree tree(const Avoid& avoid) const { return {topology_, self_.id(), avoid, counters_}; }

  const Topology& topology() const { return topology_; }
  size_t reachable();
  // As forward::Egresses::Distance. A router that is drained or excluded is the last choice, not none.
  Penalty distance_to(RouterId egress);
  std::vector<Entry> entries();
  void poll();

 private:
  // A route that was searched for on its own is kept while it works: only `common` routes follow every change.
  struct Choice {
    Route route;
    uint64_t revision = 0;
    bool settled = false;  // it went around nothing that will pass

    void invalidate() {
      revision = 0;
      settled = false;
    }
  };
  using Lane = std::array<Choice, kQuarters>;  // one customer's own routes, where not empty
  struct Destination {
    Choice choice;
    std::vector<Incident> incidents;
    std::map<CustomerId, Lane> lanes;
  };

  void refresh();
  const Route& route(RouterId egress, Destination& destination);
  Route common_route(RouterId egress);
  bool still_serves(Choice& choice) const;
  bool is_no_worse(Choice& choice, const Route& usual) const;
  void choose(Choice& choice, RouterId egress, const Avoid& avoid) const;
  void remember(std::vector<Incident>& incidents, Incident incident) const;
  void keep_accomplices(std::vector<RouterId>& suspects, const Route& route, RouterId culprit) const;
  bool narrow(std::vector<Incident>& incidents) const;
  void forget(const std::function<bool(const Incident&)>& is_over);

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  const Topology& topology_;
  const verdict::ExcludedSet& excluded_;
  std::function<void(const Move&)> on_move_;
  bool observe_only_ = false;

  uint64_t revision_ = 1;
  std::optional<uint64_t> topology_revision_;
  Instant refreshed_{};
  Avoid common_;
  Tree tree_;
  std::optional<Tree> unhindered_;    // were nothing excluded; this and the next are made on demand
  std::map<size_t, Tree> scattered_;  // by group of egresses
  HashMap<RouterId, Destination> destinations_;
  Ticker expiry_{10s};
};

}  // namespace tallymesh::routing
