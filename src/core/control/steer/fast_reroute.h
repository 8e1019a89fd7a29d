// What an ingress does on a notice of silence: for a moment it sends that route's packets on a backup, round the router
// that does not answer. By then the link is down, and steering has a new route; or it answers again. Steering is not
// told, so a false notice leaves nothing behind. Each change of way begins with repeats, and so does each that steering
// makes for a change of the map: see handover.h.
//
// Any router on a route can make a notice up. So a notice moves only that route's packets, never to a riskier way, and
// each route has a budget of them. It excuses no loss.
#pragma once

#include <bitset>

#include "base/pacing.h"
#include "boundary/events.h"
#include "control/context.h"
#include "control/routing/route_table.h"
#include "control/steer/handover.h"
#include "control/steer/steering.h"

namespace tallymesh::forward {

class FastReroute {
 public:
  using OnChange = std::function<void(RouterId egress)>;  // for which reroute() would give another answer

  FastReroute(const control::Context& context, routing::RouteTable& table, steer::Steering& steering,
              OnChange on_change);

  void on(const boundary::Silence& event);
  // Puts backups in the place of the routes that steering chose, and says until when they hold, and what is resent.
  void reroute(boundary::SetRoutes& routes);
  // As Handover's.
  std::optional<RouterId> due() const { return handover_.due(); }
  // As in boundary::SetConditions.
  Duration keep_longer() const;

 private:
  using Hop = std::pair<RouterId, RouterId>;  // the router that tells, and the one that is silent

  struct Reroute {
    Route route;
    TokenBucket budget;
    Hop hop{};
    Instant until{};
    Instant stranded_until{};              // as `until`, but also if the notice was beyond the budget
    Instant stranded_since{};              // what was sent from then on may not have reached the egress
    Instant silent_since{};                // by notices that have followed each other, and were not taken back
    bool has_stranded = false;             // all those were still kept when the notice came
    std::bitset<UINT8_MAX + 1> buckets{};  // that have taken the backup
    Route backup{};
    int backups_lost = 0;
    uint64_t revision = 0;  // of the route table, when the backup was last checked
    Instant check_at{};

    bool covers(const Route& chosen, count::BucketId bucket, const std::set<RouterId>& dark) const;
  };

  bool is_failure_put_off(const Reroute& reroute) const;
  void begin(Reroute& reroute, Instant kept_after);
  void end(Reroute& reroute);
  void forget_old();
  void put_backups(std::vector<Reroute>& all, boundary::SetRoutes& routes);
  const Route& look_up(std::vector<Reroute>& all, const Route& chosen, count::BucketId bucket, size_t buckets);
  void check_backup(Reroute& reroute);
  void set_backup(Reroute& reroute, Route backup);
  void on_left(const Route& route);
  void leave(const Route& way, Duration queueing, Handover::Cause cause = Handover::Cause::kFault);
  Reroute* find(const Route& route);
  bool is_overloaded() const { return links_.overload().has(link::kLagging | link::kShared); }
  Route find_backup(const Reroute& reroute);
  bool must_wait(const Route& backup, const Reroute& reroute) const;
  bool is_as_safe(const Route& backup, const Route& route);
  routing::Avoid risks_for(RouterId egress);
  std::set<RouterId> silent_routers() const;
  routing::Avoid with_silences(routing::Avoid avoid);

  const Clock& clock_;
  Counters& counters_;
  routing::RouteTable& table_;
  const steer::Suspects& suspects_;
  const link::Neighbors& links_;
  Handover handover_;
  OnChange on_change_;
  Duration hold_;  // for which a notice is heeded at most

  std::map<RouterId, std::vector<Reroute>> by_egress_;  // until their budgets are whole again
  Ticker sweeps_{10s};

  // Routers often fail together, so backups keep off all that any notice has named.
  std::map<Hop, Instant> silent_until_;
  std::set<RouterId> dark_;  // the routers of each site in which two were silent, at the latest notice
  routing::Tree tree_;
  routing::Avoid avoided_;      // by that
  uint64_t tree_revision_ = 0;  // of the route table; 0 if there has been a new silence since
  TokenBucket trees_{10, 4};
  TokenBucket searches_{10, 8};  // for egresses that have suspects
  Instant planned_until_ = Instant::never();
};

}  // namespace tallymesh::forward
