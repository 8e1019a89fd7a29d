#include "routing/spill.h"

#include <set>

namespace tallymesh::routing {
namespace {

constexpr size_t kMostWays = 5;
constexpr double kMargin = 1.5;      // others use those links too
constexpr double kLeastShare = 0.1;  // of the load: a way with less room is not worth trying
constexpr double kHopCost = 0.03;    // these three as loss rates
constexpr double kSuspicionCost = 3 * kHopCost;
constexpr double kSpentLinkCost = 4;

constexpr double kContendedLoss = 0.1;
constexpr double kYield = 0.5;

constexpr uint32_t kLeastSample = 10;
constexpr double kShortestSampleSeconds = 0.3;
constexpr int kSamplesToProve = 2;
constexpr double kMarginToProve = 1.2;

constexpr double kStarvingLoss = 0.45;
constexpr Duration kStarvingPatience = 1500ms;
constexpr Duration kRecentHalfLife = 1s;
constexpr Duration kHastyPause = 750ms;  // between searches: long enough for a first report
constexpr Duration kCalmPause = 4s;
constexpr Duration kLease = 20s;
constexpr Duration kRoomMemory = 5s;       // others come and go, so a link that was full is worth another try
constexpr uint64_t kPacketsToServe = 300;  // a dropper of 2% lets so many pass once in 400 times

bool crosses(const Route& route, LinkId link) {
  return any_hop(route, [&](RouterId a, RouterId b) { return link_between(a, b) == link; });
}

}  // namespace

Spill::Spill(Instant now, const Topology& topology, RouteTable& table, Chances& chances, const Route& route)
    : topology_(&topology), table_(&table), chances_(&chances), route_(route), measured_(now), last_used_(now) {
  reset();
}

void Spill::reset() {
  ways_ = {{route_, narrowest(*topology_, route_), kBarred}};
  rooms_.clear();
  is_spread_ = false;
}

const Route& Spill::steer(size_t bytes) {
  bytes_ += bytes;
  ++packets_;
  if (!is_spread_) return route_;
  drop_ways(
      [&](const Way& way) { return !is_up(*topology_, way.route) || table_->common().of(way.route) >= kDrained; });
  Way& way = *std::ranges::min_element(ways_, {}, &Way::busy);
  way.busy += 8 * static_cast<double>(bytes) / way.room_bps;
  return way.route;
}

void Spill::observe(Instant now, const Route& route, std::span<const Outcome> outcomes) {
  const auto way = std::ranges::find(ways_, route, &Way::route);
  if (way == ways_.end()) return;
  Sample& sample = way->sample;
  const auto failed_lately = [&](RouterId a, RouterId b) {
    return !topology_->was_up_since(a, b, now - limits::kLongestInterval);
  };
  recent_.fade(now, kRecentHalfLife);
  for (const Outcome& outcome : outcomes) {
    // Other flows may have this way as their route, and would hide what it does to ours.
    if (table_->route(route_.back(), outcome.customer, outcome.quarter) != route_) continue;
    // Only congestion begins a spill: other loss is for the inquest and the watch.
    const bool is_lost =
        is_spread_ ? outcome.fate != Outcome::Fate::kArrived : outcome.fate == Outcome::Fate::kCongestion;
    if (sample.sent++ == 0) sample.first = outcome.time;
    // Reports may overtake each other.
    sample.span_s = std::max(sample.span_s, std::abs(seconds(wire::between(sample.first, outcome.time))));
    if (outcome.fate == Outcome::Fate::kCongestion) ++sample.overflows[outcome.dropped_at];
    way->has_harmed |= outcome.fate == Outcome::Fate::kLost && !any_hop(route, failed_lately);
    way->arrived += outcome.fate == Outcome::Fate::kArrived;
    sample.lost += is_lost;
    recent_.sent += 1;
    recent_.lost += is_lost ? 1 : 0;
  }
  if (sample.sent >= kLeastSample && sample.span_s >= kShortestSampleSeconds) judge(now, *way);
}

void Spill::distrust(const Route& way) {
  const auto found = std::ranges::find(ways_.begin() + 1, ways_.end(), way, &Way::route);
  if (found != ways_.end()) found->has_harmed = true;
}

// A fair queue gives an ingress its share however much more it sends, so what a lossy way delivers is its room.
void Spill::judge(Instant now, Way& way) {
  const Sample sample = std::exchange(way.sample, {});
  const double loss = static_cast<double>(sample.lost) / sample.sent;
  way.loss = (way.loss + loss) / 2;
  // Ingresses that all spill would keep each other's links full for good, so a longer way yields unless it delivers
  // more for each link that it loads.
  const auto worth = [](const Way& one) { return (1 - one.loss) / static_cast<double>(one.route.size() - 1); };
  const bool yields = way.route.size() > route_.size() && loss > kContendedLoss && worth(way) < worth(ways_[0]);
  const double claim = yields ? kYield : 1;
  const double delivered_bps =
      std::max(claim * (1 - loss) * (sample.sent - 1) * packet_bits_ / sample.span_s, packet_bits_);
  if (recent_.rate() > limits::kHeavyLoss) last_heavy_ = now;
  if (delivered_bps == 0 || (!is_spread_ && last_heavy_ != now)) return;
  way.clean_samples = loss > limits::kWatchedLoss ? 0 : way.clean_samples + 1;
  way.room_bps = way.clean_samples == 0 ? delivered_bps : std::max(way.room_bps, kMargin * delivered_bps);
  way.room_bps = std::min(way.room_bps, narrowest(*topology_, way.route));
  // A link has room for what it passed on, even if a later one dropped it.
  double passed = sample.sent;
  for (const auto& [hop, dropped] : sample.overflows) {
    passed -= dropped;
    const double bps = delivered_bps * std::max(1.0, passed / std::max(sample.sent - sample.lost, 1U));
    rooms_[link_between(way.route[hop], way.route[hop + 1])] = {bps, now};
    is_spread_ = true;
  }
}

void Spill::measure(Instant now) {
  const double bits = 8 * static_cast<double>(std::exchange(bytes_, 0));
  const double latest = bits / std::max(seconds(now - std::exchange(measured_, now)), 0.1);
  bps_ = bps_ == 0 ? latest : (bps_ + latest) / 2;
  if (packets_ > 0) last_used_ = now;
  if (packets_ > 0) packet_bits_ = bits / static_cast<double>(std::exchange(packets_, 0));
  if (recent_.rate() < kStarvingLoss) starving_since_.reset();
  if (recent_.rate() >= kStarvingLoss && !starving_since_) starving_since_ = now;
  std::erase_if(rooms_, [&](const auto& room) { return now - room.second.seen > kRoomMemory; });
  if (ways_.size() == 1) return;
  const Avoid avoid = table_->avoiding(route_.back());
  drop_ways(
      [&](const Way& way) { return avoid.of(way.route) / kSuspect > way.suspicion / kSuspect || way.has_harmed; });
}

void Spill::drop_ways(const std::function<bool(const Way&)>& is_spoilt) {
  for (auto way = ways_.begin() + 1; way != ways_.end();) {
    if (!is_spoilt(*way)) {
      ++way;
      continue;
    }
    hold_against_routers(*way);
    way = ways_.erase(way);
  }
}

void Spill::hold_against_routers(const Way& way) {
  for (const RouterId suspect : way.dared) {
    if (way.has_harmed) {
      chances_->on_harm(measured_, suspect);
    } else {
      if (way.arrived >= kPacketsToServe) chances_->on_served(measured_, suspect);
      chances_->on_failure(measured_, suspect);
    }
  }
  for (const RouterId router : way.route) {
    if (way.has_harmed && std::ranges::count(route_, router) == 0) chances_->on_failure(measured_, router);
  }
}

double Spill::shortfall() const {
  double shortfall = kMargin * bps_;
  for (const Way& way : ways_) shortfall -= way.room_bps;
  return shortfall;
}

// What the operator built too thin is left alone until it loses much.
bool Spill::wants_a_way(Instant now) const {
  const Duration pause = now - last_heavy_ < kCalmPause ? kHastyPause : kCalmPause;
  return now - last_search_ >= pause && last_used_ == now && shortfall() > 0 &&
         (is_spread_ || route_ != table_->unhindered_route(route_.back()));
}

size_t Spill::add_ways(Instant now) {
  last_search_ = now;
  if (!is_spread_) last_heavy_ = now;
  const Avoid avoid = heeded(starving_since_ && now - *starving_since_ >= kStarvingPatience);
  size_t searches = 1;
  while (add_way(avoid) && shortfall() > 0 && ways_.size() < kMostWays) ++searches;
  for (Way& way : ways_) way.busy = 0;
  return searches;
}

// No way passes a suspect that the route does not, nor a router that the route was chosen to leave. But suspicion is
// no verdict, and flows that are losing nearly half have little more to fear from it, unless a verdict has
// borne it out.
Avoid Spill::heeded(bool is_starving) const {
  Avoid avoid = table_->avoiding(route_.back());
  std::set<RouterId> left_behind;
  for (const RouterId left : table_->unhindered_route(route_.back())) left_behind.insert(left);
  for (const RouterId left : chances_->left_behind(measured_, route_.back())) left_behind.insert(left);
  for (const RouterId left : left_behind) {
    if (std::ranges::count(route_, left) == 0) avoid.add(left, kSuspect);
  }
  avoid.soften(is_starving ? kDrained : kShared, penalty_for(kSuspicionCost));
  std::vector<RouterId> barred = chances_->waiting(measured_);
  std::ranges::copy(table_->near_a_verdict(route_.back()), std::back_inserter(barred));
  for (const RouterId router : barred) {
    if (std::ranges::count(route_, router) == 0) avoid.add(router, kBarred);
  }
  return avoid;
}

bool Spill::add_way(const Avoid& heeded) {
  const double wanted_bps = std::max(shortfall(), 2 * kLeastShare * bps_);
  Avoid avoid = heeded;
  avoid.add_to_every_router(penalty_for(kHopCost));
  avoid.need(wanted_bps);
  std::set<LinkId> known;
  for (const auto& [link, room] : rooms_) known.insert(link);
  for (const Way& way : ways_) {
    for (size_t hop = 1; hop < way.route.size(); ++hop) known.insert(link_between(way.route[hop - 1], way.route[hop]));
  }
  for (const LinkId& link : known) {
    const double room_bps = room_left(link.first, link.second);
    const bool is_spent = room_bps < kLeastShare * bps_;
    avoid.add(link.first, link.second,
              penalty_for(is_spent ? kSpentLinkCost : std::max(0.0, 1 - room_bps / wanted_bps)));
  }
  const Route found = table_->search(route_.front(), route_.back(), avoid);
  if (found.empty() || std::ranges::count(ways_, found, &Way::route) > 0 ||
      heeded.of(found) / kShared > heeded.of(route_) / kShared) {
    return false;
  }
  double room_bps = wanted_bps;
  for (size_t hop = 1; hop < found.size(); ++hop) room_bps = std::min(room_bps, room_left(found[hop - 1], found[hop]));
  if (room_bps < kLeastShare * bps_) return false;
  if (ways_.size() == kMostWays) {
    ways_.erase(std::ranges::min_element(ways_.begin() + 1, ways_.end(), {}, &Way::room_bps));
  }
  ways_.push_back({found, room_bps, table_->avoiding(route_.back()).of(found), dared_by(found)});
  is_spread_ = true;
  return true;
}

Route Spill::dared_by(const Route& way) const {
  const Avoid avoid = heeded(false);
  Route dared;
  for (size_t at = 1; at + 1 < way.size(); ++at) {
    const bool is_suspect = avoid.of({way[at - 1], way[at], way[at + 1]}) >= kShared;
    if (is_suspect && std::ranges::count(route_, way[at]) == 0) dared.push_back(way[at]);
  }
  return dared;
}

double Spill::room_left(RouterId from, RouterId to) const {
  const LinkId link = link_between(from, to);
  const auto known = rooms_.find(link);
  double room_bps = known != rooms_.end() ? known->second.bps : narrowest(*topology_, {from, to});
  for (const Way& way : ways_) {
    if (crosses(way.route, link)) room_bps -= way.room_bps;
  }
  return room_bps;
}

Route Spill::settle(Instant now) {
  if (!is_spread_) return {};
  const Way& best = *std::ranges::max_element(ways_, {}, &Way::room_bps);
  const bool is_proven = best.clean_samples >= kSamplesToProve && best.room_bps >= kMarginToProve * bps_;
  const bool may_do = narrowest(*topology_, best.route) >= kMargin * bps_ && best.dared.empty();
  if (!may_do || (!is_proven && now - last_heavy_ < kLease)) return {};
  Route way = best.route == route_ ? Route() : best.route;
  reset();
  return way;
}

}  // namespace tallymesh::routing
