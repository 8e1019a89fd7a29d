#include "forward/fast_reroute.h"

#include "base/search.h"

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
constexpr Duration kReceiptedTail = 20ms;    // a turn: the silent router may not have sent on all that it receipted
constexpr Duration kBackupTail = 100ms;      // by which a backup may be slower than its route
constexpr routing::Penalty kSilent = routing::kShared / 16;  // more than any length, and less than any risk

}  // namespace

// The first link of a dead router to go down may leave steering with another of its links.
bool FastReroute::Reroute::covers(const Route& chosen, tally::BucketId bucket) const {
  return chosen == route ||
         (buckets[bucket] && hop.second != route.back() && std::ranges::count(chosen, hop.second) > 0);
}

void FastReroute::on_notice(const wire::Notice& notice, Duration round_trip) {
  const Instant now = clock_.now();
  if (sweeps_.due(now)) forget_old();
  const Route& route = notice.route;
  const Hop hop{route[notice.position], route[notice.position + 1]};
  std::vector<Reroute>& all = by_egress_[route.back()];
  auto own = std::ranges::find(all, route, &Reroute::route);
  if (!notice.is_silent) {
    silent_until_.erase(hop);
    if (own != all.end() && own->hop == hop && now < own->until) end(*own);
    return;
  }
  if (own == all.end()) own = all.insert(own, {route, Budget(kReroutedShare / seconds(hold_), kReroutesInHand)});
  if (now < own->until || !own->ration.take(now)) return;
  begin(*own, hop);
  const Duration waited = wire::between(notice.stranded, wire::stamp_time(clock_.packet_time()));
  // A quick backup would also overtake those that have passed the silent router, and are still on their way.
  own->stranded_since = now - std::max<Duration>({waited, round_trip / 2, 0s}) - kReceiptedTail;
  own->has_stranded = recent_.has_all_since(own->stranded_since);
  for (Reroute& other : all) {
    if (other.backup != route) continue;
    other.backup.clear();
    const bool is_egress_dead = hop.second == route.back() && other.hop.second == route.back();  // on two links
    other.backups_lost += is_egress_dead ? kMostBackups : 1;
    other.check_at = now;
  }
  // The next packet may never come: TCP waits for those that are stranded.
  if (recent_.has_any(route.back(), own->stranded_since)) check_backup(*own);
}

void FastReroute::end(Reroute& reroute) {
  reroute.until = clock_.now();
  if (routing::is_up(table_.topology(), reroute.route)) repeat_on(reroute.route, reroute, clock_.now() - kBackupTail);
}

void FastReroute::begin(Reroute& reroute, Hop hop) {
  busy_until_ = clock_.now() + hold_;
  reroute = {.route = reroute.route, .ration = reroute.ration, .hop = hop, .until = busy_until_};
  if (std::exchange(silent_until_[hop], busy_until_) <= clock_.now()) tree_revision_ = 0;
}

void FastReroute::forget_old() {
  const Instant long_ago = clock_.now() - std::chrono::ceil<Duration>(hold_ * kReroutesInHand / kReroutedShare);
  for (auto& [egress, all] : by_egress_) std::erase_if(all, [&](const Reroute& one) { return one.until < long_ago; });
  std::erase_if(by_egress_, [](const auto& one) { return one.second.empty(); });
  std::erase_if(silent_until_, [&](const auto& one) { return one.second <= clock_.now(); });
}

const Route& FastReroute::look_up(const Route& chosen, tally::BucketId bucket) {
  const auto all = by_egress_.find(chosen.back());
  if (all == by_egress_.end()) return chosen;
  for (Reroute& reroute : all->second) {
    if (clock_.now() >= reroute.until || !reroute.covers(chosen, bucket)) continue;
    if (clock_.now() >= reroute.check_at || reroute.revision != table_.revision()) check_backup(reroute);
    if (reroute.backup.empty()) continue;
    reroute.buckets[bucket] = true;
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
    reroute.backup = reroute.backups_lost < kMostBackups ? find_backup(reroute) : Route();
    if (!is_usable(reroute.backup)) reroute.backup.clear();
    counters_.reroutes += !reroute.backup.empty();
    if (!reroute.backup.empty()) repeat_on(reroute.backup, reroute, reroute.stranded_since);
  }
  reroute.revision = table_.revision();
  reroute.check_at = clock_.now() + (reroute.backup.empty() ? kBackupRetry : kBackupCheckPeriod);
}

// All that this reroute's flows have sent by other ways.
void FastReroute::repeat_on(const Route& way, const Reroute& reroute, Instant since) {
  if (!recent_.has_all_since(since)) return;
  const auto own = filter_.hash_of(wire::RouteView(reroute.route));
  const auto next = filter_.hash_of(wire::RouteView(way));
  const auto is_wanted = [&](const RecentPackets::Sent& sent) {
    return sent.route != next && (sent.route == own || reroute.buckets[sent.sender.bucket]);
  };
  for (RecentPackets::Repeats& repeats : recent_.repeat(way.back(), since, mtu_, is_wanted)) {
    repeats.first.sender.ecn_capable = false;
    repeats.first.sender.holds_repeats = true;
    send_(way, repeats);
  }
}

// Empty if there is no other way, or no search to spare.
Route FastReroute::find_backup(const Reroute& reroute) {
  const RouterId egress = reroute.route.back();
  Route backup;
  if (suspects_.has_any(egress)) {
    if (searches_.take(clock_.now()))
      backup = table_.search(reroute.route.front(), egress, with_silences(risks_for(egress)));
  } else if (tree_revision_ == table_.revision() || trees_.take(clock_.now())) {
    if (std::exchange(tree_revision_, table_.revision()) != table_.revision())
      tree_ = table_.tree(with_silences(table_.common()));
    backup = tree_.route_to(egress);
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

// If only the link has failed, the router behind it may be the only way.
routing::Avoid FastReroute::with_silences(routing::Avoid avoid) {
  std::set<RouterId> routers;
  for (const auto& [hop, until] : silent_until_) {
    if (until <= clock_.now()) continue;
    avoid.add(hop.first, hop.second, kSilent);
    if (routers.insert(hop.second).second) avoid.add(hop.second, kSilent);
  }
  return avoid;
}

}  // namespace tallymesh::forward
