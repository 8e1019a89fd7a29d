// The one writer of routes. Each bucket of flows starts on its primary route, the shortest route that is allowed, and
// follows it at once when a link fails, a verdict comes or a trace finds trouble. Congestion moves buckets one by one:
//
//   loss wears down its patience -> it finds a cheaper candidate -> a probe goes along that
//     -> the probe's report brings fresh prices -> it moves, if those are better with its own load added
//
// A bucket also leaves a router that is `congested` or in doubt, with loss or without, for a way on which a probe finds
// room.
//
// This is Wardrop migration as in REPLEX (Fischer, Kammenhuber and Feldmann, 2006), with a probe before each move.
#pragma once

#include <deque>

#include "control/audit/investigation.h"
#include "control/steer/acquittals.h"
#include "control/steer/claims.h"
#include "control/steer/drop_order.h"
#include "control/steer/planner.h"
#include "control/steer/primary_routes.h"
#include "control/steer/trials.h"

namespace tallymesh::steer {

class Steering final : public count::Observer, public audit::Investigation::Listener {
 public:
  struct Move {
    const Route& from;
    const Route& to;
    std::string_view why;
    bool is_for_load;
  };

  Steering(const wire::Self& self, const Clock& clock, crypto::Random& random, routing::RouteTable& table,
           std::function<void(const Move&)> on_move);

  // The listener hears of each route that buckets leave for a change of the map. Not if it is for load, blame or
  // suspicion, which must not wait or add to the traffic. It may call nothing here.
  void set_on_left(std::function<void(const Route&)> listener) { on_left_ = std::move(listener); }

  // The listener hears of each egress for which routes_to() would give another answer, unless revision() has grown.
  // It may call nothing here.
  void set_on_change(std::function<void(RouterId egress)> listener);
  uint64_t revision() const { return table_.next_revision() + checks_of_all_; }
  // For a packet that is about to go there.
  boundary::SetRoutes routes_to(RouterId egress);
  // It must come before each poll for which a round is due.
  void on_usage(const boundary::Usage& usage);
  bool is_round_due() const { return clock_.now() - round_began_ >= limits::kSteeringRound; }
  // visit(egress) for each whose packets the next must be shown.
  void for_each_tried(const auto& visit) const { trials_.for_each_tried(visit), acquittals_.for_each_tried(visit); }
  // The route for a copy of a packet that tries a suspect, or null. Valid until the next call of anything here.
  const Route* route_of_copy(RouterId egress, CustomerId customer, uint32_t flow, size_t bytes);
  // A question goes to a Forecast. A flow's hash will do for a bucket's id.
  const Route& route_of(RouterId egress, uint32_t flow);
  // The one that it was last given, whatever has changed since. Empty if there was none.
  Route last_route_of(RouterId egress, uint32_t flow) const;

  void on_outcomes(const Route& route, std::span<const count::Outcome> outcomes) override;
  void on_copy(const Route& route, const count::Outcome& outcome) override;
  void on_report(const Route& route, std::span<const wire::Note> notes) override;
  void prefetch_report(const Route& route) const override;
  void on_suspicion(const audit::Incident& incident) override;
  void on_excluded_set_changed(const verdict::ExcludedSet& excluded);
  // One of suspects().incidents() before a restart, and before any packet is steered.
  void recall(const audit::Incident& incident) {
    if (!table_.observe_only()) suspects_.recall(incident);
  }
  // After a pardon: forgets the trouble on routes through this router.
  void forgive(RouterId router);
  // For the operator's `clear` of a router or link, which was signed at that time.
  void forgive(const Route& part, Instant until);
  // Then every bucket stays on its primary route, and no one is suspected.
  void set_observe_only(bool observe_only);

  // Returns the routes to probe. The report on a probe is the answer. CPU is scarce if this router or those around it
  // have lately been short of it. Amid stalls is as in boundary/overload.h.
  std::vector<Route> poll(bool is_lagging = false, bool is_cpu_scarce = false, bool is_amid_stalls = false);

  // For the operator: visit(egress, buckets).
  template <typename Visit>
  void for_each_egress(Visit visit) const {
    for (size_t id = 0; id < destinations_.size(); ++id) visit(wire::router_id(id), destinations_[id].buckets);
  }
  const LossRate& loss() const { return loss_; }
  const Suspects& suspects() const { return suspects_; }
  Shunned& shunned() { return shunned_; }
  Claims& claims() { return claims_; }
  const Claims& claims() const { return claims_; }
  const Prices& prices() const { return prices_; }
  // Whether our own traffic to the route's egress leaves less of one of its links than copies may take.
  bool leaves_no_room_for_copies(const Route& route);

 private:
  friend class Forecast;

  struct Destination {
    Buckets buckets;
    double first_patience = 0;
    uint64_t revision = 0;  // of the route table, when the routes were last checked
    PrimaryRoutes primaries;
    Instant primary_failed = Instant::never();
    bool is_overdue = false;  // its routes work, and there has been no time to look for better ones

    const Route& primary_of(size_t bucket) const { return primaries.of(bucket); }
  };
  struct Look {
    RouterId egress;
    size_t bucket;
    double worth;
  };

  Destination& stored_destination(RouterId egress);
  Destination& destination(RouterId egress);  // brought up to date
  void follow_table(RouterId egress, Destination& destination);
  void leave_worse_routes(RouterId egress, Destination& destination);
  std::vector<Route> check_routes(RouterId egress, Destination& destination);
  void check_all_routes();
  void look_toward_primary(const std::set<RouterId>& egresses);
  bool may_stay(Bucket& bucket, const Route& primary, bool has_healed);
  bool probes_first(const Route& primary, const Bucket& bucket);
  void check_for_relapse(const Bucket& bucket);
  void sweep();
  const Bucket& bucket_of(const Look& look) const { return destinations_[number(look.egress)].buckets[look.bucket]; }
  void ration(std::vector<Look>& looks);
  bool overflows(const Bucket& bucket) const;
  bool loses_by_stalls(const Bucket& bucket) const;
  bool is_swamped(const Bucket& bucket, double overflow) const;
  void probe(Bucket& bucket, const Route& route, std::vector<Route>& probes);
  bool is_probing(Bucket& bucket);
  void tend(RouterId egress, std::vector<Look>& looks);
  double wear_of(const Bucket& bucket, double pressure) const;
  double size_of(const Bucket& bucket) const;
  void rest(Bucket& bucket);
  void look(const Look& look, std::vector<Route>& probes);
  void move(Bucket& bucket, const Route& to, const Route& primary, std::string_view why = {});
  double draw_patience();

  // In searches.cc.
  bool put_off(RouterId egress, Destination& destination);
  void check_overdue_routes();
  void begin_relief(std::vector<Look>& looks);
  std::vector<Route> go_on(std::vector<Route> probes = {});
  void shun(std::vector<Route>& probes);

  // In large_flows.cc.
  bool is_large_and_loses(const Bucket& bucket) const;
  bool is_drowning(const Bucket& bucket) const;
  bool fits_whole(const Buckets& buckets, size_t index, const Route& route) const;
  bool may_join(const Buckets& buckets, size_t index, const Route& route);
  void seek_whole_ways(std::vector<Route>& probes);
  void try_to_join(Destination& known, size_t index, const Route& way);

  // In victims.cc.
  void watch_for_victims(const Route& route, std::span<const count::Outcome> outcomes);
  void note_droppers(const Route& route, std::span<const count::Outcome> outcomes);
  double bps_by(const Route& route, size_t position);
  bool needs_floor(const Route& route, size_t position);
  double share_at(const Route& route, size_t position);
  bool had_room_for(const Route& route, const Claims::Doubt& doubt);
  bool was_in_a_long_line(const Route& route, const count::Outcome& loss);
  void doubt_queue(const Route& route, const Claims::Doubt& doubt, Suspects::Grounds grounds);
  void try_doubted_queues(const Route& detour);
  void try_old_doubts();
  bool try_primary(RouterId egress, RouterId router);
  void forget_old_victims();
  void remember_droppers();
  void shun_queue(const Route& route, RouterId router);
  void doubt_dropper(Bucket& bucket);

  // In ways_back.cc.
  bool may_be_the_victim(RouterId egress, CustomerId customer) const;
  void suspect(const audit::Incident& incident);
  std::set<RouterId> unharmed_routers(const Buckets& buckets) const;
  bool may_leave_last_resort(const Bucket& bucket);
  void leave_last_resorts();
  std::set<RouterId> unacquitted(RouterId egress);
  bool may_try(RouterId egress, RouterId router) const;
  bool has_any_to_try(RouterId egress);
  routing::Avoid avoid_in_trial(const Bucket& bucket);
  void try_suspects(const Bucket& bucket);
  void try_suspects_for_whole(const Buckets& buckets, size_t index);
  void begin_trial(const Route& route, const Route& present, double loss);
  void judge_copy(const Route& route, const count::Outcome& outcome);

  const wire::Self& self_;
  const Clock& clock_;
  crypto::Random& random_;
  routing::RouteTable& table_;
  std::function<void(const Move&)> on_move_;
  std::function<void(const Route&)> on_left_;
  std::function<void(RouterId)> on_change_ = [](RouterId) {};
  uint64_t checks_of_all_ = 0;
  Prices prices_{clock_, table_.topology()};
  Suspects suspects_;
  Shunned shunned_{self_.certificate, table_};
  LossRate loss_;  // of all our customers
  Claims claims_{clock_, [this](const Route& route, size_t position) { return needs_floor(route, position); }};
  DropOrder drop_order_{clock_};
  Trials trials_{clock_};
  Acquittals acquittals_{clock_};
  Planner planner_{self_.id(), clock_, random_, table_, prices_, suspects_, shunned_};
  std::vector<Destination> destinations_;           // by egress
  std::vector<std::pair<RouterId, size_t>> joins_;  // the split buckets that are due for a look in this round
  uint64_t packets_ = 0;                            // in this round
  double bps_ = 0;                                  // to all of them
  double probes_allowed_ = 0;
  Instant round_began_ = clock_.now();
  std::deque<RouterId> overdue_;
  std::deque<Look> looks_;  // that this round has yet to take
  bool is_shunning_due_ = false;
  size_t surveyed_routers_ = 0;
  TokenBucket thin_doubts_{0.2,
                           8};  // each is a detour for ten minutes, and in a full mesh nearly all are of honest queues
  Ticker looks_amid_stalls_{2s};
  Ticker shunnings_{1s};
  Ticker sweeps_{limits::kPriceLife};
};

}  // namespace tallymesh::steer
