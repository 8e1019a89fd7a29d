#include "control/steer/steering.h"

#include <fmt/format.h>

#include <cmath>

#include "base/search.h"

#include "base/invariant.h"
#include "boundary/long_routes.h"
#include "control/routing/dark_sites.h"

namespace tallymesh::steer {
namespace {

constexpr std::string_view kShuns = "it keeps off a router that is congested or in doubt";
constexpr double kPacketsPerProbe = 200;  // beside one every other round
constexpr double kLeastOverflow = 0.05;   // more than bursts explain
constexpr double kStallsBurst = 0.15;     // the overflow that a link notes when a stall of 0.3 s ends
// Of a bucket that is a small part of its link and of its ingress's traffic. A larger one may be a single victim, which
// must stay until its dropper is known.
constexpr double kHaste = 6;
constexpr double kUrgency = 4;  // of a large flow with heavy loss

}  // namespace

Steering::Steering(const wire::Self& self, const Clock& clock, crypto::Random& random, routing::RouteTable& table,
                   std::function<void(const Move&)> on_move)
    : self_(self), clock_(clock), random_(random), table_(table), on_move_(std::move(on_move)) {}

const Route& Steering::route_of(RouterId egress, uint32_t flow) {
  const Buckets& buckets = destination(egress).buckets;
  return buckets[buckets.index_of(Buckets::id_of(flow))].route;
}

Route Steering::last_route_of(RouterId egress, uint32_t flow) const {
  if (number(egress) >= destinations_.size()) return {};
  const Buckets& buckets = destinations_[number(egress)].buckets;
  return buckets.size() == 0 ? Route() : buckets[buckets.index_of(Buckets::id_of(flow))].route;
}

Steering::Destination& Steering::stored_destination(RouterId egress) {
  while (number(egress) >= destinations_.size()) {
    destinations_.reserve(table_.topology().size());
    destinations_.push_back({Buckets::unused(clock_.now()), draw_patience()});
  }
  return destinations_[number(egress)];
}

Steering::Destination& Steering::destination(RouterId egress) {
  Destination& known = stored_destination(egress);
  if (known.revision != table_.revision()) follow_table(egress, known);
  return known;
}

// Every ingress hears of new blame at once, and it bars few of their routes.
void Steering::follow_table(RouterId egress, Destination& destination) {
  const auto is_barred = [&](const Route& route) { return table_.excluded().bars(route); };
  destination.buckets.open(destination.first_patience);
  const uint64_t seen = std::exchange(destination.revision, table_.revision());
  if (!table_.has_only_barred_since(seen, egress) || std::ranges::any_of(destination.primaries.all(), is_barred) ||
      std::ranges::any_of(destination.buckets, is_barred, &Bucket::route)) {
    if (seen == 0 || !put_off(egress, destination)) leave_worse_routes(egress, destination);
  }
}

void Steering::leave_worse_routes(RouterId egress, Destination& destination) {
  for (const Route& route : check_routes(egress, destination)) {
    if (on_left_ && !table_.excluded().bars(route)) on_left_(route);
  }
}

// Returns the routes that buckets have left.
std::vector<Route> Steering::check_routes(RouterId egress, Destination& destination) {
  destination.revision = table_.revision();
  on_change_(egress);
  const routing::Topology& topology = table_.topology();
  Buckets& buckets = destination.buckets;
  for (const Bucket& bucket : buckets) check_for_relapse(bucket);
  if (suspects_.has_any(egress)) suspects_.guess(egress, table_, unharmed_routers(buckets));
  const Route old_primary = destination.primary_of(0);
  const auto is_down = [&](const Route& primary) { return !routing::is_up(topology, primary); };
  if (std::ranges::any_of(destination.primaries.all(), is_down)) destination.primary_failed = clock_.now();
  destination.primaries.set(
      planner_.primaries(egress, destination.primary_failed > clock_.now() - routing::kLongestGoingDark));
  destination.is_overdue = false;
  for (const Route& primary : destination.primaries.all()) table_.on_walk(primary);
  // Detours were chosen for a mesh that was worse off. It was planned for the shorter route.
  const Route& new_primary = destination.primary_of(0);
  const bool has_healed = !new_primary.empty() && new_primary != old_primary &&
                          cost_of(topology, new_primary) < cost_of(topology, old_primary) &&
                          (!suspects_.has_any(egress) || planner_.risk(new_primary) == 0);
  while (buckets.size() < destination.primaries.least_buckets()) buckets.divide();
  std::vector<Route> left;
  for (size_t index = 0; index < buckets.size(); ++index) {
    const Route& primary = destination.primary_of(index);
    Bucket& bucket = buckets[index];
    if (may_stay(bucket, primary, has_healed)) continue;
    if (!bucket.route.empty() && bucket.route != primary && std::ranges::count(left, bucket.route) == 0)
      left.push_back(bucket.route);
    bucket.revert(topology, primary);
  }
  return left;
}

// Away from the primary route, unless its route has failed or has a new verdict. A suspect on it only makes the bucket
// look around. No change of the mesh sends it from a safe route to a primary route that it shuns: a dropper can make
// such changes at will.
bool Steering::may_stay(Bucket& bucket, const Route& primary, bool has_healed) {
  if (primary.empty() || bucket.route == primary || !routing::is_up(table_.topology(), bucket.route)) return false;
  if (planner_.is_a_gamble(primary, bucket)) {
    if (!std::exchange(bucket.is_away, true)) bucket.why = "the usual route has a suspect, and this one works";
    bucket.is_at_risk = false;
    return true;
  }
  if (shunned_.is_worse(primary, bucket.route) && planner_.is_as_safe(bucket.route, primary)) {
    if (!std::exchange(bucket.is_away, true)) bucket.why = kShuns;
  } else if (has_healed && probes_first(primary, bucket)) {
    if (!std::exchange(bucket.is_away, true))
      bucket.why = "the usual route may be too thin, and has not been probed yet";
    bucket.patience = draw_patience() / 4;
    bucket.primary_wait = 2 * limits::kPriceLife;
  } else if (has_healed || !bucket.is_away) {
    return false;
  }
  bucket.is_at_risk = planner_.risk(bucket.route) > planner_.risk(primary);
  const routing::Penalty verdicts = planner_.public_risk(bucket.route);
  return verdicts <= std::max(std::exchange(bucket.verdicts, verdicts), planner_.public_risk(primary));
}

// The links of routers that return come up one by one, and the first cannot carry all that the shortest route will.
// And a primary route that is wider than the way of each part of a flow may still be too thin for the whole.
bool Steering::probes_first(const Route& primary, const Bucket& bucket) {
  if (bucket.bps == 0) return false;
  const bool is_safe = planner_.is_as_safe(bucket.route, primary);
  if (bucket.bps > planner_.most_bps(bucket)) return is_safe || bucket.is_away;
  const double bps = routing::narrowest(table_.topology(), primary);
  return is_safe && (bps < bucket.narrowest_bps || (bucket.is_away && bps == bucket.narrowest_bps));
}

// A suspect may reset a link to cover what it drops. So for a bucket that has gone back to one, one failure is enough.
// Resets also cut traces short, so the same holds for a bucket that has taken what is `unstable` for relief.
void Steering::check_for_relapse(const Bucket& bucket) {
  const Route& route = bucket.route;
  const auto is_back_at = [&](RouterId router) {
    if (bucket.is_at_risk && suspects_.holds(route.back(), router)) return true;
    return bucket.bps > 0 && router != route.back() && suspects_.is_acquitted(route.back(), router);
  };
  if (!bucket.has_ventured && std::ranges::none_of(route, is_back_at)) return;
  const auto hop = find_hop(route, [&](RouterId a, RouterId b) { return !table_.topology().is_up(a, b); });
  if (!hop) return;
  std::vector<RouterId> ends{route[*hop], route[*hop + 1]};
  const bool is_unstable = bucket.has_ventured && table_.excluded().touches(ends[0], ends[1]);
  // A router that fails as a whole explains the failure, and its neighbour is no suspect.
  const auto fails_as_a_whole = [&](RouterId end) {
    return table_.excluded().verdict_on(std::array{end}) || table_.excluded().amid_failures().contains(end);
  };
  if (is_unstable && std::ranges::any_of(ends, fails_as_a_whole)) std::erase_if(ends, std::not_fn(fails_as_a_whole));
  std::erase_if(
      ends, [&](RouterId end) { return is_unstable ? end == route.front() || end == route.back() : !is_back_at(end); });
  if (!ends.empty()) suspect(audit::Incident::of_failure(route, std::move(ends), clock_.now()));
}

void Steering::check_all_routes() {
  for (Destination& destination : destinations_) destination.revision = 0;
  ++checks_of_all_;
}

void Steering::on_suspicion(const audit::Incident& incident) {
  const Route& route = incident.route;
  if (table_.observe_only()) return;
  claims_.on_suspicion(route);
  Destination& known = destination(route.back());
  const auto is_on_it = [&](const Bucket& bucket) { return bucket.route == route; };
  const size_t witness = (std::ranges::find_if(known.buckets, is_on_it) - known.buckets.begin()) % known.buckets.size();
  const Route before = known.buckets[witness].route;
  suspect(incident);
  for (Bucket& bucket : known.buckets) bucket.is_away &= !is_on_it(bucket);
  check_routes(route.back(), known);
  const Route& after = known.buckets[witness].route;
  if (after != before) on_move_({before, after, incident.why, false});
}

void Steering::on_excluded_set_changed(const verdict::ExcludedSet& excluded) {
  if (suspects_.narrow(excluded, self_.certificate.max_adjacent)) check_all_routes();
}

void Steering::forgive(RouterId router) {
  look_toward_primary(shunned_.forgive(router));
  if (suspects_.forgive(router)) check_all_routes();
}

void Steering::forgive(const Route& part, Instant until) {
  look_toward_primary(shunned_.forgive(part, until));
  if (suspects_.forgive(part, until, table_.excluded())) check_all_routes();
}

// A doubt changes no primary route, so its end does not bring traffic back by itself.
void Steering::look_toward_primary(const std::set<RouterId>& egresses) {
  for (const RouterId egress : egresses) {
    if (number(egress) >= destinations_.size()) continue;
    for (Bucket& bucket : destinations_[number(egress)].buckets) {
      if (bucket.is_away) bucket.patience = 0;
    }
  }
}

void Steering::set_observe_only(bool observe_only) {
  if (table_.observe_only() == observe_only) return;
  table_.set_observe_only(observe_only);
  suspects_ = {};
  destinations_.clear();
  overdue_.clear();
  looks_.clear();
  is_shunning_due_ = false;
  bps_ = 0;
}

void Steering::prefetch_report(const Route& route) const {
  claims_.prefetch_outcomes(route);
  prices_.prefetch(route);
  if (number(route.back()) < destinations_.size()) destinations_[number(route.back())].buckets.prefetch_candidates();
}

void Steering::on_outcomes(const Route& route, std::span<const count::Outcome> outcomes) {
  prices_.on_outcomes(route, outcomes);
  const auto is_lost = [](const count::Outcome& one) { return one.fate >= count::Outcome::Fate::kCongestion; };
  loss_.add(clock_.now(), static_cast<double>(outcomes.size()),
            static_cast<double>(std::ranges::count_if(outcomes, is_lost)));
  Buckets& buckets = destination(route.back()).buckets;
  std::array<std::pair<float, float>, limits::kMostBuckets> counts{};  // sent, lost
  for (const count::Outcome& outcome : outcomes) {
    if (outcome.bucket == count::kNoBucket) continue;
    auto& [sent, lost] = counts[buckets.index_of(outcome.bucket)];
    ++sent;
    lost += outcome.fate != count::Outcome::Fate::kArrived;
  }
  for (size_t index = 0; index < buckets.size(); ++index) {
    const auto [sent, lost] = counts[index];
    if (sent > 0 && buckets[index].route == route) buckets[index].loss.add(clock_.now(), sent, lost);
  }
  watch_for_victims(route, outcomes);
}

std::vector<Route> Steering::poll(bool is_lagging, bool is_cpu_scarce, bool is_amid_stalls) {
  const Instant now = clock_.now();
  if (!is_round_due()) return go_on();
  const Duration elapsed = now - std::exchange(round_began_, now);
  if (sweeps_.due(now)) sweep();
  if (!destinations_.empty() && table_.reachable() > surveyed_routers_) {
    planner_.survey();
    surveyed_routers_ = table_.reachable();
  }
  const auto is_gone = [&](RouterId one) { return one != self_.id() && table_.shortest().route_to(one).empty(); };
  if (suspects_.excuse_failures(now, is_gone)) check_all_routes();
  table_.set_suspects(suspects_.all());
  acquittals_.poll(packets_, [&](const Route& route) {
    return routing::is_up(table_.topology(), route) && !table_.excluded().bars(route) &&
           !table_.is_drained_without_need(route);
  });
  trials_.call_off([&](const Route& route) { return table_.is_drained_without_need(route); });

  const double earned = seconds(elapsed) / seconds(2 * limits::kSteeringRound) +
                        static_cast<double>(std::exchange(packets_, 0)) / kPacketsPerProbe;
  probes_allowed_ = std::min(probes_allowed_ + earned, earned * seconds(limits::kPriceLife) / seconds(elapsed));

  std::vector<Look> looks;
  prices_.forget_parts();
  for (size_t egress = 0; egress < destinations_.size(); ++egress) {
    if (destinations_[egress].buckets.has_news(now)) tend(wire::router_id(egress), looks);
  }
  if (table_.observe_only()) return {};
  // What a shortage of CPU loses, a longer route would lose too, and each new route costs more of it.
  if (is_lagging) {
    std::erase_if(looks, [&](const Look& look) { return !overflows(bucket_of(look)); });
  } else if (is_cpu_scarce) {
    std::erase_if(looks, [&](const Look& look) { return loses_by_stalls(bucket_of(look)); });
  }
  if (is_amid_stalls) ration(looks);
  std::vector<Route> probes;
  seek_whole_ways(probes);
  begin_relief(looks);
  is_shunning_due_ = !is_lagging && (shunnings_.due(now) || is_shunning_due_);
  return go_on(std::move(probes));
}

// Stalls overflow every queue in turn, so moves would never end. Victims are not held back.
void Steering::ration(std::vector<Look>& looks) {
  const auto is_victim = [&](const Look& one) { return bucket_of(one).is_at_risk; };
  const auto others = std::stable_partition(looks.begin(), looks.end(), is_victim);
  if (others == looks.end()) return;
  std::iter_swap(others, std::ranges::max_element(others, looks.end(), {}, &Look::worth));
  looks.erase(others + looks_amid_stalls_.due(clock_.now()), looks.end());
}

// By its links' load as well as by its own loss.
bool Steering::overflows(const Bucket& bucket) const {
  return bucket.pressure(clock_.now()) > kLeastOverflow &&
         (prices_.overflow(bucket.route, bucket.bps, bucket.route) > kLeastOverflow ||
          (bucket.bps > planner_.most_bps(bucket) && is_swamped(bucket, kStallsBurst)));
}

// A router that stalls overflows queues that have room on average. Victims and heavy loss get no benefit of that doubt.
bool Steering::loses_by_stalls(const Bucket& bucket) const {
  const double pressure = bucket.pressure(clock_.now());
  return pressure > 0 && pressure <= limits::kHeavyLoss && !bucket.is_at_risk &&
         prices_.overflow(bucket.route, bucket.bps, bucket.route) == 0 && !is_swamped(bucket, kStallsBurst);
}

// By the latest load, since the usual one takes seconds to show what a verdict has displaced.
bool Steering::is_swamped(const Bucket& bucket, double overflow) const {
  return prices_.latest_overflow(bucket.route) > overflow;
}

void Steering::sweep() {
  prices_.forget_stale();
  forget_old_victims();
  leave_last_resorts();
  surveyed_routers_ = 0;
}

void Steering::tend(RouterId egress, std::vector<Look>& looks) {
  Destination& known = destinations_[number(egress)];
  Buckets& buckets = known.buckets;
  bps_ -= buckets.bps();
  const Duration elapsed = buckets.measure(clock_.now());
  bps_ += buckets.bps();
  const auto is_too_large = [&](const Bucket& bucket) { return bucket.bps > planner_.most_bps(bucket); };
  if (buckets.can_divide() && std::ranges::any_of(buckets, is_too_large)) {
    buckets.divide();
    for (Bucket& bucket : buckets) bucket.patience = draw_patience();
    return on_change_(egress);
  }
  for (size_t index = 0; index < buckets.size(); ++index) {
    Bucket& bucket = buckets[index];
    if (bucket.is_split && buckets.try_to_join(clock_.now(), index, planner_.most_bps(bucket))) on_change_(egress);
    if (bucket.is_split) prices_.on_parts(buckets.parts_of(index));
    if (bucket.is_split && clock_.now() >= bucket.join_at) joins_.emplace_back(egress, index);
    if (bucket.bps == 0) {
      // Nothing can get out of order, so it needs no probe.
      const Route& primary = known.primary_of(index);
      if (!bucket.is_away || shunned_.is_worse(primary, bucket.route)) continue;
      bucket.revert(table_.topology(), primary);
      on_change_(egress);
      continue;
    }
    const double pressure = bucket.pressure(clock_.now());
    const double wear = wear_of(bucket, pressure);
    bucket.patience -= wear * seconds(elapsed);
    const bool has_thin_victim = bucket.dropper && (buckets.is_thin() || bucket.has_lost_small);
    if (has_thin_victim && pressure > 0 && bucket.patience <= 0 && thin_doubts_.take(clock_.now()))
      doubt_dropper(bucket);
    // One that is at risk may look in vain for long, and must not use up the searches of those that starve.
    const double urgency = std::max(pressure, bucket.is_at_risk ? limits::kStarvingLoss : 0);
    const bool rests = clock_.now() < bucket.rests_until && !suspects_.has_any(egress) && !is_too_large(bucket);
    if (wear == 0 || bucket.patience > 0 || rests) continue;
    // A part of a rescued flow weighs as the whole. Queues favour it, so in an overload all others would come first.
    bucket.is_rescued = is_too_large(bucket) && claims_.has_rescued(egress);
    looks.push_back({egress, index, urgency * bucket.bps * (bucket.is_rescued ? limits::kMostWays : 1)});
  }
}

// The patience that a bucket loses each second. By the square root, so that slight loss is acted on within seconds and
// yet heavy loss causes no stampede. Large buckets go first: a few of them relieve a link, and the many small ones,
// whose routes would cost just as much, can then stay.
double Steering::wear_of(const Bucket& bucket, double pressure) const {
  const double toward_primary = bucket.is_away ? 1 / seconds(bucket.primary_wait) : 0;
  if (bucket.is_at_risk) return toward_primary + 1;
  if (pressure == 0) return toward_primary;
  if (is_drowning(bucket)) return toward_primary + kUrgency * std::sqrt(pressure);
  const double size = size_of(bucket);
  const double loss = bucket.loss.proven(clock_.now());
  const double weight = std::min(1.0, std::max(size, loss / limits::kHeavyLoss));
  const bool is_one_of_many = size <= 2;
  return toward_primary + (is_one_of_many ? kHaste : 1) * weight * weight * std::sqrt(pressure);
}

// From 1 on it is large, beside its link or beside all that this ingress sends.
double Steering::size_of(const Bucket& bucket) const {
  return bucket.bps / std::min(planner_.most_bps(bucket) / 2, bps_ / limits::kMostBuckets);
}

// Where all ways are overloaded, a search still finds links of which nothing is known, and each probe over those makes
// segments. So a bucket waits ever longer, and the smaller it is the longer.
void Steering::rest(Bucket& bucket) {
  constexpr Duration kFirstRest = 2s;
  constexpr Duration kLongestRest = 1min;
  if (bucket.bps == 0) return;
  const double times = std::min(std::exp2(bucket.vain_probes++) / size_of(bucket), 1.0 * kLongestRest / kFirstRest);
  bucket.rests_until = clock_.now() + std::chrono::round<Duration>(times * draw_patience() * kFirstRest);
}

void Steering::look(const Look& look, std::vector<Route>& probes) {
  Destination& known = destination(look.egress);
  Bucket& bucket = known.buckets[look.bucket];
  if (is_probing(bucket)) return;
  const Route& primary = known.primary_of(look.bucket);
  const std::optional<Route> found = primary.empty() ? std::nullopt : planner_.candidate(bucket, primary);
  if (!found) return;
  bucket.patience = draw_patience();
  try_suspects(bucket);
  // Few buckets are so large, so they make no stampede. And it may take several probes to find room for one.
  if (is_large_and_loses(bucket) && !is_drowning(bucket)) bucket.patience /= kUrgency;
  const bool may_split = !known.buckets.can_divide() && !known.buckets.is_part(look.bucket);
  const Planner::Step step = planner_.step_for(bucket, *found, primary, may_split);
  if (step == Planner::Step::kStay) return;
  if (step == Planner::Step::kSplit) {
    known.buckets.split(clock_.now(), look.bucket);
    return on_change_(look.egress);
  }
  probe(bucket, *found, probes);
  prices_.on_probe(bucket.route, *found, bucket.bps);
  planner_.on_probe(bucket);
}

void Steering::probe(Bucket& bucket, const Route& route, std::vector<Route>& probes) {
  bucket.candidate = route;
  bucket.is_probing_for_all = false;
  bucket.probed = clock_.now();
  if (std::ranges::count(probes, route) == 0) probes.push_back(route);
}

// A router that swallows probes would look best for ever, and hide the next best route.
bool Steering::is_probing(Bucket& bucket) {
  if (bucket.candidate.empty()) return false;
  const Duration extra = 2 * routing::extra_time(table_.topology(), bucket.candidate);
  if (clock_.now() < bucket.probed + limits::kLifetime + limits::kReportSlack + extra) return true;
  if (bucket.leave_at) prices_.on_silence(bucket.candidate, bucket.route);
  suspects_.pause(clock_.now(), std::exchange(bucket.candidate, {}), bucket.route);
  return false;
}

void Steering::on_report(const Route& route, std::span<const wire::Note> notes) {
  prices_.on_report(route, notes);
  Destination& known = destination(route.back());
  for (size_t index = 0; index < known.buckets.size(); ++index) {
    Bucket& bucket = known.buckets[index];
    if (bucket.candidate != route) continue;
    bucket.candidate.clear();
    const Route& primary = known.primary_of(index);
    if (primary.empty() || !routing::is_up(table_.topology(), route)) continue;
    if (bucket.is_probing_for_all) {
      try_to_join(known, index, route);
      continue;
    }
    const bool is_overloaded = prices_.overflow(route, bucket.bps, bucket.route) > kLeastOverflow;
    if (is_overloaded && route != primary) rest(bucket);
    if (!planner_.is_better(route, bucket, primary)) continue;
    if (!is_overloaded) bucket.end_rest();
    move(bucket, route, primary);
  }
}

void Steering::move(Bucket& bucket, const Route& to, const Route& primary, std::string_view why) {
  INVARIANT(to.front() == self_.id() && to.back() == primary.back());
  const double loss = bucket.loss.lasting(clock_.now());
  const bool shuns = shunned_.is_better(to, bucket.route) && loss == 0;
  bucket.leave_at.reset();
  if (shunned_.is_worse(to, bucket.route)) bucket.leave_at = clock_.now() + limits::kDrivenBackTime;
  if (to == primary) bucket.reverted = clock_.now();
  if (!bucket.is_away) {
    const bool is_relapse = clock_.now() < bucket.reverted + bucket.primary_wait;
    bucket.primary_wait = is_relapse ? std::min(2 * bucket.primary_wait, limits::kDetourTime) : 2 * limits::kPriceLife;
  }
  bucket.is_away = to != primary;
  bucket.verdicts = planner_.public_risk(to);
  bucket.is_at_risk = planner_.risk(to) > planner_.risk(primary);
  bucket.has_ventured = table_.common().of(to) > table_.common().of(primary);
  bucket.why = !why.empty()                        ? std::string(why)
               : !bucket.is_away                   ? "the usual route has room again"
               : shuns                             ? std::string(kShuns)
               : bucket.bps > bucket.narrowest_bps ? "its last route was too thin for it"
                                                   : fmt::format("its last route lost {:.1f}%", 100 * loss);
  prices_.on_move(bucket.route, to, bucket.bps);
  on_move_({bucket.route, to, bucket.why, true});
  bucket.set_route(table_.topology(), to);
  on_change_(to.back());
  bucket.patience = 0.25 + draw_patience();  // it takes time to learn how the new route fares
}

// At random, so that the buckets on a full link do not all leave it at once. And never so little that a few
// lost packets move one: a victim that left before it was found to be one would come back to its attacker.
double Steering::draw_patience() { return 0.25 + 0.75 * std::ldexp(static_cast<double>(random_()), -64); }

}  // namespace tallymesh::steer
