// What every route must heed, and the shortest routes that do. Which of them a packet takes is for steer/ to say.
#pragma once

#include "base/clock.h"
#include "base/pacing.h"
#include "control/ledger/excluded_set.h"
#include "control/routing/guide.h"
#include "control/routing/paths.h"
#include "control/routing/rails.h"

namespace tallymesh::routing {

// Whether the flows to one egress share equal routes. In a larger mesh that would take 4 kB for each egress, and more
// tallies. There each ingress has one route to an egress, and the many routes share the load.
inline bool spreads_flows(const Topology& topology) { return topology.size() <= 1000; }

class RouteTable {
 public:
  RouteTable(RouterId self, const Clock& clock, Counters& counters, const Topology& topology,
             const verdict::ExcludedSet& excluded)
      : self_(self), clock_(clock), counters_(counters), topology_(topology), excluded_(excluded) {}
  // One whose searches are counted there.
  RouteTable copy(Counters& counters) const {
    RouteTable other = *this;
    other.counters_ = counters;
    other.is_hurried_ = false;
    return other;
  }

  void on_excluded_set_changed(bool has_blame_changed = true);
  // In place of that, if the set has only gained blame.
  void on_blame_added() { has_more_blame_ = true; }
  // For that long only blame is heeded at once, and other news shares a search.
  void set_patience(Duration patience) { patience_ = patience; }
  // The routers near which this ingress's own traces have found trouble.
  void set_suspects(std::set<RouterId> suspects);
  const std::set<RouterId>& suspects() const { return suspects_; }
  // The routers that admit to dropping more than normal loss. steer/ shuns them: it changes no route here.
  void set_congested(std::set<RouterId> routers) { congested_ = std::move(routers); }
  void set_congested(RouterId router, bool is_so) {
    is_so ? void(congested_.insert(router)) : void(congested_.erase(router));
  }
  const std::set<RouterId>& congested() const { return congested_; }
  bool is_congested(RouterId router) const { return congested_.contains(router); }
  // The routers that this one avoids as if they were drained, as their conviction has lapsed here, or waits.
  void set_distrusted(std::set<RouterId> routers);
  // The routers and links that the operator has ordered all to avoid.
  void set_avoided(std::vector<Route> subjects);
  // Then no verdict is heeded.
  void set_observe_only(bool observe_only);
  bool observe_only() const { return observe_only_; }

  void poll();

  // Grows whenever common(), lenient() or shortest() might change.
  uint64_t revision() { return refresh(), revision_; }
  // What that would return, without its work.
  uint64_t next_revision() const { return revision_ + is_refresh_due(); }
  // Whether nothing but more blame has come since that revision. Then a route to that egress which is not barred is as
  // good as it was. But a conviction frees the accused links of its router for that router's own traffic.
  bool has_only_barred_since(uint64_t revision, RouterId egress) const {
    return revision >= last_other_change_ && !excluded_.is_convicted(egress) && !excluded_.is_convicted(self_);
  }
  const Avoid& common() { return refresh(), common_; }
  // As common(), but what is excluded without blame is only costly.
  Avoid lenient() const;
  // The routers that are `lossy`, or inside a segment that is.
  const std::set<RouterId>& within_lossy() { return refresh(), within_lossy_; }
  // Those of them for which that is more than another router's word: our suspects, and those in our own verdicts.
  const std::set<RouterId>& seen_lossy() { return refresh(), seen_lossy_; }
  // The routers inside `lossy` segments, and those that say so: one or the other may be at fault.
  const std::set<RouterId>& implicated() { return refresh(), implicated_; }
  // Searched only when it is asked for: a router without customers has no use for it.
  const Tree& shortest();
  // For traffic whose route has failed: the same, unless its way there passes a site that is going dark.
  const Tree& shortest_after_failure(RouterId egress);
  // For traffic that a drain has moved onto a narrower route than it had: a wider one, if there is one nearby.
  std::optional<Route> wider_detour(RouterId egress);
  // The routers of those sites: see dark_sites.h.
  const std::set<RouterId>& going_dark() { return refresh(), going_dark_; }
  void add_dark_sites(Avoid& avoid);
  size_t reachable() { return shortest().reachable(); }
  // As forward::EgressLookup::Distance. A router that is drained or excluded is the last choice, not none.
  Penalty distance_to(RouterId egress);

  // What the route pays for the drains that routers advertise and for the operator's orders; and what the best one to
  // that egress does.
  Penalty drains_on(const Route& route) const;
  Penalty drains_toward(RouterId egress) {
    return topology_.drains().empty() && avoided_.empty() ? 0 : drains_on(shortest().route_to(egress));
  }
  // Then not even a test copy takes it.
  bool is_drained_without_need(const Route& route) { return drains_on(route) > drains_toward(route.back()); }

  // A customer's packet found no route. If that is because none fits, the listener hears of it, once for each outage.
  void on_no_route(RouterId egress);
  void set_on_too_far(std::function<void(RouterId egress)> listener) { on_too_far_ = std::move(listener); }

  // No packet moves during a search, or a walk along routes. So all that can wait asks first, and else goes on in a
  // later poll.
  bool has_time();
  void on_walk(const Route& route) { walked_ += route.size(); }
  // All the routers that searches and walks have ever passed.
  uint64_t work() const { return counters_.get().routers_searched + walked_; }

  Route search(RouterId from, RouterId to, const Avoid& avoid) const;
  // For customers' traffic, in place of a route that was found with `avoid`. Nothing if the mesh or the route has no
  // rails.
  std::optional<Route> on_rail(const Route& shortest, const Avoid& avoid) const;
  Tree tree(const Avoid& avoid) const { return {topology_, self_, avoid, counters_}; }
  const Topology& topology() const { return topology_; }
  const verdict::ExcludedSet& excluded() const { return excluded_; }

 private:
  bool has_changed() const { return topology_revision_ != topology_.revision() || is_stale_; }
  bool is_refresh_due() const;
  void refresh();
  void note_new_links();
  void add_drains(Avoid& avoid) const;
  void add_suspects();
  void add_returning_sites();
  void find_implicated();

  RouterId self_;
  const Clock& clock_;
  std::reference_wrapper<Counters> counters_;
  const Topology& topology_;
  const verdict::ExcludedSet& excluded_;
  bool observe_only_ = false;
  Duration patience_{};
  bool is_stale_ = false;
  bool has_more_blame_ = false;
  std::set<RouterId> suspects_;
  std::set<RouterId> congested_;
  std::set<RouterId> distrusted_;
  std::vector<Route> avoided_;
  std::map<std::pair<RouterId, RouterId>, Instant> new_until_;  // by link
  size_t later_links_seen_ = 0;
  Avoid ordered_;  // just those
  std::function<void(RouterId)> on_too_far_;
  std::map<RouterId, Instant> too_far_;  // when a packet for it was last lost for that reason

  uint64_t revision_ = 1;
  uint64_t last_other_change_ = 1;  // a revision
  std::optional<uint64_t> topology_revision_;
  Instant refreshed_{};
  std::set<RouterId> within_lossy_;
  std::set<RouterId> seen_lossy_;
  std::set<RouterId> implicated_;
  Avoid common_;
  Tree tree_;
  uint64_t tree_revision_ = 0;
  std::optional<Tree> undrained_;  // while there are drains
  std::set<RouterId> going_dark_;
  bool has_heeded_dark_ = false;  // since the last change, so that routes must hear when it ends
  std::optional<Tree> round_dark_;
  mutable Guide guide_{self_};
  mutable Rails rails_;
  Instant returning_until_ = Instant::max();

  bool is_hurried_ = true;  // a copy answers an operator, and leaves nothing for later
  uint64_t walked_ = 0;
  uint64_t work_before_ = 0;  // this period
  Ticker periods_{20ms};
};

}  // namespace tallymesh::routing
