#include "control/steer/fast_reroute.h"

#include "base/search.h"
#include "control/routing/dark_sites.h"

namespace tallymesh::forward {
namespace {

// A backup is not probed for room, and each move costs repeats. So a route spends at most this share of its time on
// one, beyond the few reroutes that it has in hand.
constexpr double kReroutedShare = 0.01;
constexpr int kReroutesInHand = 3;
constexpr int kMostBackups = 6;  // in one reroute: if the egress is cut off, every way to it falls silent
constexpr Duration kBackupCheckPeriod = 100ms;
constexpr Duration kBackupRetry = 20ms;
constexpr Duration kThinBackupWait = 250ms;  // most stalls are over by then
constexpr Duration kAckedTail = 20ms;        // a turn: the silent router may not have sent on all that it acknowledged
constexpr routing::Penalty kSilent = routing::kShared / 16;  // more than any length, and less than any risk

}  // namespace

FastReroute::FastReroute(const control::Context& context, routing::RouteTable& table, steer::Steering& steering,
                         OnChange on_change)
    : clock_(context.clock),
      counters_(context.counters),
      table_(table),
      suspects_(steering.suspects()),
      links_(context.links),
      handover_(context.topology, steering.prices()),
      on_change_(std::move(on_change)),
      hold_(context.links.longest_dead_time()) {
  steering.set_on_left([this](const Route& route) { on_left(route); });
}

// A link may take all of the hold to fail, and the notice must then come back. But an overload makes links fail that
// have lost nothing, and long repeats would feed it.
Duration FastReroute::keep_longer() const { return is_overloaded() ? 0s : hold_; }

// The first link of a dead router to go down may leave steering with another of its links, or of its site's.
bool FastReroute::Reroute::covers(const Route& chosen, count::BucketId bucket, const std::set<RouterId>& dark) const {
  const auto is_lost_too = [&](RouterId router) {
    return router == hop.second || (dark.contains(hop.second) && dark.contains(router));
  };
  return chosen == route || (buckets[bucket] && hop.second != route.back() && std::ranges::any_of(chosen, is_lost_too));
}

void FastReroute::on(const boundary::Silence& event) {
  const wire::Notice& notice = event.notice;
  const Instant now = clock_.now();
  if (sweeps_.due(now)) forget_old();
  const Route& route = notice.route;
  const Hop hop{route[notice.position], route[notice.position + 1]};
  std::vector<Reroute>& all = by_egress_[route.back()];
  Reroute* own = find(route);
  on_change_(route.back());
  if (!notice.is_silent) {
    silent_until_.erase(hop);
    if (own && own->hop == hop) end(*own);
    return;
  }
  if (!own) own = &all.emplace_back(Reroute{route, TokenBucket(kReroutedShare / seconds(hold_), kReroutesInHand)});
  if (now < own->until) return;
  if (now >= own->stranded_until + hold_ / 2 || own->hop != hop) own->silent_since = now;
  if (now >= own->stranded_until) {
    const Duration waited = wire::between(notice.stranded, wire::header_time(clock_.packet_time()));
    const Duration flight = event.flight;
    // A quick backup would also overtake those that have passed the silent router, and are still on their way. And
    // routers beyond it may have died with it, and with those that were on their way then.
    const bool has_transit_beyond = notice.position + size_t{3} < route.size();
    own->stranded_since =
        now - std::max(std::max(waited, flight) + kAckedTail, has_transit_beyond ? waited + flight : 0s);
  }
  own->stranded_until = now + hold_;
  own->hop = hop;
  if (!is_failure_put_off(*own) && !own->budget.take(now)) return;
  begin(*own, event.kept_after);
  for (Reroute& other : all) {
    if (other.backup != route) continue;
    other.backup.clear();
    const bool is_egress_dead = hop.second == route.back() && other.hop.second == route.back();  // on two links
    other.backups_lost += is_egress_dead ? kMostBackups : 1;
    other.check_at = now;
  }
  leave(route, 0s);
}

// Amid stalls a link outlasts the hold, and stalls may have used up the budget. A crash must not cost more for that.
bool FastReroute::is_failure_put_off(const Reroute& reroute) const {
  return links_.overload().longest_stall(reroute.route[1]) > links_.dead_time() &&
         clock_.now() >= reroute.silent_since + hold_;
}

void FastReroute::begin(Reroute& reroute, Instant kept_after) {
  set_backup(reroute, {});
  const Instant until = clock_.now() + hold_;
  reroute = {.route = reroute.route,
             .budget = reroute.budget,
             .hop = reroute.hop,
             .until = until,
             .stranded_until = until,
             .stranded_since = reroute.stranded_since,
             .silent_since = reroute.silent_since,
             .has_stranded = reroute.stranded_since > kept_after};
  if (std::exchange(silent_until_[reroute.hop], until) > clock_.now()) return;
  tree_revision_ = 0;
  const auto was_dark = std::exchange(dark_, routing::sites_with_two_of(table_.topology(), silent_routers()));
  if (dark_ == was_dark) return;
  for (const auto& [egress, all] : by_egress_) on_change_(egress);
}

void FastReroute::end(Reroute& reroute) {
  reroute.until = std::min(reroute.until, clock_.now());
  reroute.stranded_until = reroute.until;
  reroute.silent_since = clock_.now();
  set_backup(reroute, {});
}

FastReroute::Reroute* FastReroute::find(const Route& route) {
  const auto all = by_egress_.find(route.back());
  if (all == by_egress_.end()) return nullptr;
  const auto own = std::ranges::find(all->second, route, &Reroute::route);
  return own == all->second.end() ? nullptr : &*own;
}

// A backup's own repeats may have filled a queue.
void FastReroute::set_backup(Reroute& reroute, Route backup) {
  if (!reroute.backup.empty()) leave(reroute.backup, limits::kQueueTime);
  reroute.backup = std::move(backup);
}

void FastReroute::on_left(const Route& route) {
  if (!table_.topology().drains().empty()) planned_until_ = clock_.now() + limits::kLongProbation;  // and its undoing
  if (is_overloaded()) return;
  const auto cause = clock_.now() < planned_until_ ? Handover::Cause::kPlannedWork : Handover::Cause::kFault;
  leave(route, 0s, cause);
  if (const Reroute* own = find(route); own && !own->backup.empty()) leave(own->backup, limits::kQueueTime, cause);
}

// The news of a failure may outrun its notice.
void FastReroute::leave(const Route& way, Duration queueing, Handover::Cause cause) {
  if (const Reroute* own = find(way); own && clock_.now() < own->stranded_until) {
    if (own->has_stranded || !is_overloaded()) handover_.leave({way, own->stranded_since}, cause);
    return;
  }
  const bool has_failed = !routing::is_up(table_.topology(), way) && !is_overloaded();
  const int flights = has_failed ? 2 : 1;
  const Duration beyond = flights * (queueing + kAckedTail) + (has_failed ? hold_ / 2 : 0s);
  handover_.leave({way, clock_.now() - beyond, flights}, cause);
}

void FastReroute::forget_old() {
  const Instant long_ago = clock_.now() - std::chrono::ceil<Duration>(hold_ * kReroutesInHand / kReroutedShare);
  for (auto& [egress, all] : by_egress_) std::erase_if(all, [&](const Reroute& one) { return one.until < long_ago; });
  std::erase_if(by_egress_, [](const auto& one) { return one.second.empty(); });
  std::erase_if(silent_until_, [&](const auto& one) { return one.second <= clock_.now(); });
}

void FastReroute::reroute(boundary::SetRoutes& routes) {
  if (const auto all = by_egress_.find(routes.egress); all != by_egress_.end()) put_backups(all->second, routes);
  handover_.add_to(routes);
}

void FastReroute::put_backups(std::vector<Reroute>& all, boundary::SetRoutes& routes) {
  for (size_t index = 0; index < routes.buckets.size(); ++index) {
    Route& route = routes.buckets[index].route;
    if (!route.empty()) route = Route(look_up(all, route, static_cast<count::BucketId>(index), routes.buckets.size()));
  }
  for (const Reroute& one : all) {
    if (clock_.now() >= one.until) continue;
    routes.until = std::min({routes.until, one.until, clock_.now() < one.check_at ? one.check_at : one.until});
  }
}

// The bucket is one of so many.
const Route& FastReroute::look_up(std::vector<Reroute>& all, const Route& chosen, count::BucketId bucket,
                                  size_t buckets) {
  for (Reroute& reroute : all) {
    if (clock_.now() >= reroute.until && !reroute.backup.empty()) set_backup(reroute, {});
    if (clock_.now() >= reroute.until || !reroute.covers(chosen, bucket, dark_)) continue;
    if (clock_.now() >= reroute.check_at || reroute.revision != table_.revision()) check_backup(reroute);
    if (reroute.backup.empty()) continue;
    for (size_t id = bucket; id < limits::kMostBuckets; id += buckets) reroute.buckets[id] = true;
    return reroute.backup;
  }
  return chosen;
}

void FastReroute::check_backup(Reroute& reroute) {
  const auto is_usable = [&](const Route& backup) {
    return !backup.empty() && routing::is_up(table_.topology(), backup) && is_as_safe(backup, reroute.route) &&
           !must_wait(backup, reroute);
  };
  if (!is_usable(reroute.backup)) {
    const Route found = reroute.backups_lost < kMostBackups ? find_backup(reroute) : Route();
    set_backup(reroute, is_usable(found) ? found : Route());
    counters_.reroutes += !reroute.backup.empty();
    if (!reroute.backup.empty()) leave(reroute.route, 0s);
  }
  reroute.revision = table_.revision();
  reroute.check_at = clock_.now() + (reroute.backup.empty() ? kBackupRetry : kBackupCheckPeriod);
}

// Empty if there is no other way, or no search to spare.
Route FastReroute::find_backup(const Reroute& reroute) {
  const RouterId egress = reroute.route.back();
  Route backup;
  if (suspects_.has_any(egress)) {
    if (searches_.take(clock_.now())) {
      const routing::Avoid avoid = with_silences(risks_for(egress));
      backup = table_.search(reroute.route.front(), egress, avoid);
      backup = table_.on_rail(backup, avoid).value_or(backup);
    }
  } else if (tree_revision_ == table_.revision() || trees_.take(clock_.now())) {
    if (std::exchange(tree_revision_, table_.revision()) != table_.revision())
      tree_ = table_.tree(avoided_ = with_silences(table_.common()));
    backup = tree_.route_to(egress);
    backup = table_.on_rail(backup, avoided_).value_or(backup);
  }
  const auto is_left = [&](const Reroute& one) { return clock_.now() < one.until && one.route == backup; };
  const bool is_silent = any_hop(backup, [&](RouterId a, RouterId b) { return Hop(a, b) == reroute.hop; });
  return is_silent || std::ranges::any_of(by_egress_.at(egress), is_left) ? Route() : backup;
}

// All that the silent link carried may come this way, and overflow other customers' packets. That is not worth a guess.
// Nor is it to reorder flows, if the stranded packets are no longer here.
bool FastReroute::must_wait(const Route& backup, const Reroute& reroute) const {
  const auto width = [&](RouterId a, RouterId b) { return routing::narrowest(table_.topology(), {a, b}); };
  const auto is_new_and_thinner = [&](RouterId a, RouterId b) {
    return width(a, b) < width(reroute.hop.first, reroute.hop.second) && !position_in(reroute.route, Route{a, b});
  };
  return clock_.now() < reroute.until - hold_ + kThinBackupWait &&
         (!reroute.has_stranded || any_hop(backup, is_new_and_thinner));
}

bool FastReroute::is_as_safe(const Route& backup, const Route& route) {
  const auto compare = [&](const routing::Avoid& risks) {
    return risks.of(backup) < routing::kBarred &&
           risks.of(backup) / routing::kShared <= risks.of(route) / routing::kShared;
  };
  return suspects_.has_any(route.back()) ? compare(risks_for(route.back())) : compare(table_.common());
}

routing::Avoid FastReroute::risks_for(RouterId egress) {
  routing::Avoid avoid = table_.common();
  suspects_.charge(egress, avoid);
  return avoid;
}

std::set<RouterId> FastReroute::silent_routers() const {
  std::set<RouterId> routers;
  for (const auto& [hop, until] : silent_until_) {
    if (until > clock_.now()) routers.insert(hop.second);
  }
  return routers;
}

// If only the link has failed, the router behind it may be the only way. A site is a shared risk: else each backup
// would try the next of its routers, and lose a round trip to each.
routing::Avoid FastReroute::with_silences(routing::Avoid avoid) {
  for (const auto& [hop, until] : silent_until_) {
    if (until > clock_.now()) avoid.add(hop.first, hop.second, kSilent);
  }
  for (const RouterId router : silent_routers()) avoid.add(router, kSilent);
  for (const RouterId router : dark_) avoid.add(router, kSilent / 4);
  table_.add_dark_sites(avoid);
  return avoid;
}

}  // namespace tallymesh::forward
