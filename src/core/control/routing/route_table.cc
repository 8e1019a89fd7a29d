#include "control/routing/route_table.h"

#include <cmath>

#include "base/limits.h"
#include "control/routing/dark_sites.h"
#include "control/routing/partitions.h"

namespace tallymesh::routing {
namespace {

constexpr Duration kRefreshSpacing = 20ms;  // a neighbour that flaps its links cannot buy a search for each packet
constexpr Duration kOutageOver = 60s;       // nor an alarm for each flap
constexpr Duration kRefreshSpacingPerRouter = 30us;  // about forty times what it adds to a search
constexpr Duration kWidestRefreshSpacing = 500ms;    // half of the longest dead time
constexpr Duration kLongestNew = 5min;               // a link is avoided, however slow the others say that they are
constexpr uint64_t kWorkAtOnce = 5120;               // routers passed in one period: 1 to 3 ms
constexpr double kWider = 2;  // a detour that has so many times the capacity may cost so many times as much

}  // namespace

void RouteTable::add_drains(Avoid& avoid) const {
  for (size_t id = 0; id < topology_.size(); ++id) {
    const RouterId router = wire::router_id(id);
    if (topology_.node(router).drained || (!observe_only_ && distrusted_.contains(router))) avoid.add(router, kDrained);
  }
  for (const auto& [ends, since] : topology_.drains()) {
    if (ends.first != ends.second) avoid.add(ends.first, ends.second, kDrained);
  }
  for (const auto& [ends, until] : new_until_) avoid.add(ends.first, ends.second, kDoubted);
  for (const Route& subject : avoided_) avoid.add(subject, kOrdered);
}

Penalty RouteTable::drains_on(const Route& route) const {
  const Topology::Drains& drains = topology_.drains();
  size_t count = 0;
  for (size_t at = 1; at < route.size(); ++at) {
    count += drains.count({route[at - 1], route[at]}) + drains.count({route[at], route[at - 1]});
    count += at + 1 < route.size() && topology_.node(route[at]).drained;
  }
  return count * kDrained + ordered_.of(route);
}

void RouteTable::set_avoided(std::vector<Route> subjects) {
  if (subjects != avoided_) topology_revision_.reset();
  avoided_ = std::move(subjects);
  ordered_ = {};
  for (const Route& subject : avoided_) ordered_.add(subject, kOrdered);
}

void RouteTable::set_distrusted(std::set<RouterId> routers) {
  if (routers != distrusted_) topology_revision_.reset();
  distrusted_ = std::move(routers);
}

void RouteTable::poll() {
  if (later_links_seen_ < topology_.later_links().size()) refresh();  // the wait begins now, with traffic or without
  is_stale_ |= has_heeded_dark_ && routers_going_dark(topology_, clock_.now()) != going_dark_;
  is_stale_ |= clock_.now() >= returning_until_;
  is_stale_ |= std::erase_if(new_until_, [&](const auto& link) { return link.second <= clock_.now(); }) > 0;
}

// Routers refuse a link until they have its certificates. So routes avoid one that is new while those spread.
void RouteTable::note_new_links() {
  const auto added = topology_.later_links().subspan(std::exchange(later_links_seen_, topology_.later_links().size()));
  if (added.empty()) return;
  // One search serves all that came together, as when a router joins. The largest certificates take longest.
  const auto [a, b] =
      std::ranges::max(added, {}, [&](const auto& link) { return bytes_to_fetch(topology_, link.first, link.second); });
  const Duration wait = std::min<Duration>(limits::kDelta * 1s + fetching_time(topology_, a, b), kLongestNew);
  for (const auto& link : added) new_until_[link] = clock_.now() + wait;
}

Route RouteTable::search(RouterId from, RouterId to, const Avoid& avoid) const {
  if (auto route = guide_.search(topology_, from, to, avoid, counters_)) return std::move(*route);
  return Tree(topology_, from, avoid, counters_, to).route_to(to);
}

std::optional<Route> RouteTable::on_rail(const Route& shortest, const Avoid& avoid) const {
  return spreads_flows(topology_) ? std::nullopt : rails_.follow(topology_, shortest, avoid);
}

bool RouteTable::has_time() {
  if (periods_.due(clock_.now())) work_before_ = work();
  return !is_hurried_ || work() - work_before_ <= kWorkAtOnce;
}

void RouteTable::on_excluded_set_changed(bool has_blame_changed) {
  is_stale_ = true;
  if (has_blame_changed || patience_ == 0s) topology_revision_.reset();
}

bool RouteTable::is_refresh_due() const {
  if (has_more_blame_ || !has_changed()) return has_more_blame_;
  const Duration spacing = std::clamp(std::max<Duration>(patience_, kRefreshSpacingPerRouter * topology_.size()),
                                      kRefreshSpacing, kWidestRefreshSpacing);
  return !topology_revision_ || clock_.now() - refreshed_ >= spacing;
}

void RouteTable::refresh() {
  if (!is_refresh_due()) return;
  const bool has_changed = this->has_changed();
  has_more_blame_ = false;
  is_stale_ = false;
  topology_revision_ = topology_.revision();
  refreshed_ = clock_.now();
  ++revision_;
  if (has_changed) last_other_change_ = revision_;
  common_ = {};
  note_new_links();
  add_drains(common_);
  if (!observe_only_) common_.add(excluded_);
  add_suspects();
  add_returning_sites();
  find_implicated();
  going_dark_ = routers_going_dark(topology_, clock_.now());
  has_heeded_dark_ &= !has_changed;
  round_dark_.reset();
  if (topology_.drains().empty()) undrained_.reset();
}

const Tree& RouteTable::shortest() {
  refresh();
  if (std::exchange(tree_revision_, revision_) != revision_) tree_ = tree(common_);
  return tree_;
}

// Every ingress would take the same shortest detour at the same moment, and overflow it before any had lost a packet
// to move for. The usual routes are searched once and kept, as a drained router's links soon go down.
std::optional<Route> RouteTable::wider_detour(RouterId egress) {
  if (topology_.drains().empty()) return std::nullopt;
  const Route detour = shortest().route_to(egress);
  const double width = narrowest(topology_, detour);
  if (std::isinf(width)) return std::nullopt;
  if (!undrained_) {
    Avoid verdicts;
    if (!observe_only_) verdicts.add(excluded_);
    undrained_ = tree(verdicts);
  }
  const Route usual = undrained_->route_to(egress);
  if (drains_on(usual) == 0) return std::nullopt;
  const double wanted = std::min(narrowest(topology_, usual), kWider * width);
  if (width >= wanted) return std::nullopt;
  Avoid avoid = common_;
  avoid.set_surcharge(
      [&](RouterId, const Edge& edge) { return edge.capacity_bps > 0 && edge.capacity_bps < wanted ? kPercent : 0; });
  Route wide = search(self_, egress, avoid);
  const bool is_better = !wide.empty() && narrowest(topology_, wide) >= wanted &&
                         common_.of(wide) <= common_.of(detour) &&
                         cost_of(topology_, wide) <= kWider * cost_of(topology_, detour);
  return is_better ? std::optional(std::move(wide)) : std::nullopt;
}

const Tree& RouteTable::shortest_after_failure(RouterId egress) {
  const auto is_dark = [&](RouterId router) { return going_dark_.contains(router); };
  if (going_dark().empty() || is_dark(egress) || std::ranges::none_of(shortest().route_to(egress), is_dark))
    return shortest();
  if (!round_dark_) {
    Avoid avoid = common_;
    add_dark_sites(avoid);
    round_dark_ = tree(avoid);
  }
  return *round_dark_;
}

void RouteTable::add_dark_sites(Avoid& avoid) {
  for (const RouterId router : going_dark()) avoid.add(router, kDoubted);
  has_heeded_dark_ |= !going_dark_.empty();
}

void RouteTable::add_returning_sites() {
  if (spreads_flows(topology_)) return;
  const Rails::Returning returning = rails_.returning(topology_, clock_.now());
  for (const RouterId router : returning.routers) common_.add(router, kDoubted);
  returning_until_ = returning.until;
}

// A router that harms all that it forwards loses one segment at a time, and its thinnest victims last. So a suspect
// that also lies inside a lossy segment is avoided for every egress. A liar can declare one, but it cannot
// make us suspect a router unless it harms our packets close by.
void RouteTable::add_suspects() {
  std::set<RouterId> confirmed;
  for (const auto& [id, exclusion] : excluded_.all()) {
    for (size_t place = 1; exclusion.verdict == verdict::Verdict::kLossy && place + 1 < exclusion.routers.size();
         ++place) {
      if (suspects_.contains(exclusion.routers[place].id)) confirmed.insert(exclusion.routers[place].id);
    }
  }
  for (const RouterId router : confirmed) common_.add(router, kSuspect);
}

void RouteTable::find_implicated() {
  within_lossy_.clear();
  seen_lossy_.clear();
  implicated_.clear();
  for (const auto& [id, exclusion] : excluded_.all()) {
    const Route segment = verdict::route_of(exclusion.routers);  // its author first
    if (exclusion.verdict != verdict::Verdict::kLossy || std::ranges::count(segment, kAnyRouter) > 0) continue;
    if (segment.size() == 1) within_lossy_.insert(segment[0]);
    if (segment.size() < 3) continue;
    within_lossy_.insert(segment.begin() + 1, segment.end() - 1);
    if (segment[0] == self_) seen_lossy_.insert(segment.begin() + 1, segment.end() - 1);
    implicated_.insert(segment.begin(), segment.end() - 1);
  }
  std::ranges::set_intersection(within_lossy_, suspects_, std::inserter(seen_lossy_, seen_lossy_.end()));
}

void RouteTable::set_suspects(std::set<RouterId> suspects) {
  const auto is_lossy = [](const auto& one) { return one.second.verdict == verdict::Verdict::kLossy; };
  if (suspects != suspects_ && std::ranges::any_of(excluded_.all(), is_lossy)) topology_revision_.reset();
  suspects_ = std::move(suspects);
}

Avoid RouteTable::lenient() const {
  Avoid avoid;
  add_drains(avoid);
  avoid.add(excluded_, kDoubted);
  return avoid;
}

Penalty RouteTable::distance_to(RouterId egress) {
  const Route route = shortest().route_to(egress);
  return route.empty() ? kBarred : cost_of(topology_, route) + common_.of(route) + std::min(common_.of(egress), kLossy);
}

void RouteTable::on_no_route(RouterId egress) {
  if (!shortest().is_too_far(egress)) return;
  const bool is_known = too_far_.contains(egress) && clock_.now() - too_far_.at(egress) < kOutageOver;
  too_far_[egress] = clock_.now();
  if (!is_known && on_too_far_) on_too_far_(egress);
}

void RouteTable::set_observe_only(bool observe_only) {
  observe_only_ = observe_only;
  topology_revision_.reset();
}

}  // namespace tallymesh::routing
