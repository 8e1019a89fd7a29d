#include "steer/steering.h"

#include <fmt/format.h>

#include <cmath>

namespace tallymesh::steer {

Steering::Steering(const wire::Self& self, const Clock& clock, crypto::Random& random, routing::RouteTable& table,
                   std::function<void(const Move&)> on_move)
    : self_(self), clock_(clock), random_(random), table_(table), on_move_(std::move(on_move)) {}

Steering::Choice Steering::steer(RouterId egress, uint32_t flow, size_t bytes) {
  Buckets& buckets = destination(egress).buckets;
  const tally::BucketId id = buckets.take(flow, bytes);
  ++packets_;
  return {buckets[buckets.index_of(id)].route, id};
}

const Route& Steering::route_of(RouterId egress, uint32_t flow) {
  const Buckets& buckets = destination(egress).buckets;
  return buckets[buckets.index_of(Buckets::id_of(flow))].route;
}

// A bucket that is divided leaves its parts the same home.
const Route& Steering::Destination::home_of(size_t bucket) const {
  static const Route none;
  return homes.empty() ? none : homes[bucket % (limits::kFanOut * limits::kFanOut) % homes.size()];
}

Steering::Destination& Steering::destination(RouterId egress) {
  while (number(egress) >= destinations_.size()) {
    destinations_.push_back({Buckets(clock_.now())});
    destinations_.back().buckets[0].patience = draw_patience();
  }
  Destination& known = destinations_[number(egress)];
  if (known.revision != table_.revision()) check_routes(egress, known);
  return known;
}

// A bucket that is away stays there for as long as that is allowed.
void Steering::check_routes(RouterId egress, Destination& destination) {
  destination.revision = table_.revision();
  const Route old_home = destination.home_of(0);
  destination.homes = planner_.homes(egress);
  // Detours were chosen for a mesh that was worse off. It was planned for the shorter route.
  const routing::Topology& topology = table_.topology();
  const bool has_healed = cost_of(topology, destination.home_of(0)) < cost_of(topology, old_home);
  Buckets& buckets = destination.buckets;
  while (destination.homes.size() > 1 && buckets.size() <= limits::kFanOut) buckets.divide();
  const bool may_dare = clock_.now() >= destination.next_dare;
  bool has_dared_in_vain = false;
  for (size_t index = 0; index < buckets.size(); ++index) {
    Bucket& bucket = buckets[index];
    const Route& home = destination.home_of(index);
    const bool may_stay = bucket.is_away && planner_.allows(bucket.route, home, bucket.dares && may_dare);
    // One that has starved looks before it goes back.
    if (may_stay && has_healed) bucket.patience = 0;
    if (may_stay && (!has_healed || bucket.dares)) continue;
    has_dared_in_vain |= bucket.dares && may_dare && !routing::is_up(topology, bucket.route);
    bucket.is_away = bucket.dares = false;
    bucket.set_route(topology, home);
  }
  if (!has_dared_in_vain) return;
  // A failure may be an attacker's. But it costs a moment, and starving goes on, so the pause stays short.
  const bool is_relapse = clock_.now() < destination.next_dare + limits::kPenaltyHalfLife;
  destination.dare_pause = is_relapse
                               ? std::clamp(4 * destination.dare_pause, limits::kRecentTime, 4 * limits::kLastingTime)
                               : limits::kRecentTime;
  destination.next_dare = clock_.now() + destination.dare_pause;
}

void Steering::check_all_routes() {
  for (Destination& destination : destinations_) destination.revision = 0;
}

void Steering::on_suspicion(const Route& route, std::vector<RouterId> suspects, std::string_view why) {
  if (table_.observe_only()) return;
  claims_.on_suspicion(route);
  leave({route, std::move(suspects), std::string(why)});
}

void Steering::leave(const Incident& incident) {
  const Route& route = incident.route;
  Destination& known = destination(route.back());
  const auto is_on_it = [&](const Bucket& bucket) { return bucket.route == route; };
  const size_t witness = (std::ranges::find_if(known.buckets, is_on_it) - known.buckets.begin()) % known.buckets.size();
  const Route before = known.buckets[witness].route;
  suspects_.add(clock_.now(), incident);
  const auto has_dared_it = [&](const Bucket& bucket) { return bucket.dares && is_on_it(bucket); };
  if (std::ranges::any_of(known.buckets, has_dared_it)) known.next_dare = clock_.now() + limits::kDetourTime;
  for (Bucket& bucket : known.buckets) bucket.is_away &= !is_on_it(bucket) || bucket.dares;
  check_routes(route.back(), known);
  const Route& after = known.buckets[witness].route;
  if (after != before) on_move_({before, after, incident.why, false});
}

void Steering::on_excluded_set_changed(const verdict::ExcludedSet& excluded) {
  if (suspects_.narrow(excluded, self_.certificate.max_adjacent)) check_all_routes();
}

void Steering::forgive(RouterId router) {
  if (suspects_.forget([&](const Incident& one) { return std::ranges::count(one.route, router) > 0; })) {
    check_all_routes();
  }
}

void Steering::set_observe_only(bool observe_only) {
  if (table_.observe_only() == observe_only) return;
  table_.set_observe_only(observe_only);
  suspects_ = {};
  destinations_.clear();
}

void Steering::on_outcomes(const Route& route, std::span<const tally::Outcome> outcomes) {
  prices_.on_outcomes(route, outcomes);
  const auto is_lost = [](const tally::Outcome& one) { return one.fate >= tally::Outcome::Fate::kCongestion; };
  loss_.add(clock_.now(), static_cast<double>(outcomes.size()),
            static_cast<double>(std::ranges::count_if(outcomes, is_lost)));
  Buckets& buckets = destination(route.back()).buckets;
  std::array<std::pair<float, float>, limits::kMostBuckets> counts{};  // sent, lost
  for (const tally::Outcome& outcome : outcomes) {
    if (outcome.bucket == tally::kNoBucket) continue;
    auto& [sent, lost] = counts[buckets.index_of(outcome.bucket)];
    ++sent;
    lost += outcome.fate != tally::Outcome::Fate::kArrived;
  }
  for (size_t index = 0; index < buckets.size(); ++index) {
    const auto [sent, lost] = counts[index];
    if (sent > 0 && buckets[index].route == route) buckets[index].loss.add(clock_.now(), sent, lost);
  }
  const auto culprit = table_.observe_only() ? std::nullopt : claims_.on_outcomes(route, outcomes);
  if (!culprit) return;
  const auto first = route.begin() + std::max<size_t>(*culprit - 1, 1);
  const auto end = std::min(route.begin() + *culprit + 2, route.end() - 1);
  leave({route, {first, end}, "a queue keeps dropping a victim's packets", true});
}

std::vector<Route> Steering::poll() {
  const Instant now = clock_.now();
  if (now - round_began_ < limits::kSteeringRound) return {};
  const Duration elapsed = now - std::exchange(round_began_, now);
  if (sweeps_.due(now) || table_.reachable() > surveyed_routers_) sweep();
  table_.set_suspects(suspects_.all());

  const double earned = seconds(elapsed) / seconds(2 * limits::kSteeringRound) +
                        static_cast<double>(std::exchange(packets_, 0)) / limits::kPacketsPerProbe;
  probes_allowed_ = std::min(probes_allowed_ + earned, earned * seconds(limits::kPriceLife) / seconds(elapsed));

  std::vector<Look> looks;
  for (size_t egress = 0; egress < destinations_.size(); ++egress) {
    if (destinations_[egress].buckets.has_news(now)) tend(wire::router_id(egress), looks);
  }
  if (looks.empty() || table_.observe_only()) return {};

  // Those that lose most go first. The rest stay impatient until their turn comes.
  std::ranges::stable_sort(looks, std::greater(), &Look::worth);
  const Look& middle = looks[looks.size() / 2];
  planner_.begin_round(destinations_[number(middle.egress)].buckets[middle.bucket].bps);
  std::vector<Route> probes;
  for (const Look& one : looks) {
    if (static_cast<double>(probes.size() + 1) <= probes_allowed_) look(one, probes);
  }
  probes_allowed_ -= static_cast<double>(probes.size());
  return probes;
}

void Steering::sweep() {
  prices_.forget_stale();
  claims_.forget_old();
  if (suspects_.forget([&](const Incident& one) { return one.until <= clock_.now(); })) check_all_routes();
  planner_.survey();
  surveyed_routers_ = table_.reachable();
}

void Steering::tend(RouterId egress, std::vector<Look>& looks) {
  Destination& known = destinations_[number(egress)];
  Buckets& buckets = known.buckets;
  const Duration elapsed = buckets.measure(clock_.now());
  const auto is_large = [&](const Bucket& bucket) { return bucket.bps > planner_.most_bps(bucket); };
  if (buckets.can_divide() && std::ranges::any_of(buckets, is_large)) {
    buckets.divide();
    for (Bucket& bucket : buckets) bucket.patience = draw_patience();
    return;
  }
  for (size_t index = 0; index < buckets.size(); ++index) {
    Bucket& bucket = buckets[index];
    if (bucket.is_split) buckets.try_to_join(clock_.now(), index, planner_.most_bps(bucket));
    if (bucket.bps == 0) {
      // Nothing can get out of order, so it needs no probe.
      if (std::exchange(bucket.is_away, false)) bucket.set_route(table_.topology(), known.home_of(index));
      continue;
    }
    // By the square root, so that slight loss is acted on within seconds and yet heavy loss causes no stampede.
    const double pressure = bucket.pressure(clock_.now());
    const double wear = std::sqrt(pressure) + (bucket.is_away ? 1 / seconds(bucket.home_wait) : 0);
    bucket.patience -= wear * seconds(elapsed);
    if (wear > 0 && bucket.patience <= 0) looks.push_back({egress, index, pressure, pressure * bucket.bps});
  }
}

void Steering::look(const Look& look, std::vector<Route>& probes) {
  Destination& known = destination(look.egress);
  Bucket& bucket = known.buckets[look.bucket];
  if (bucket.route.empty()) return;
  const std::optional<Route> found = candidate(known, look);
  if (!found) return;
  bucket.patience = draw_patience();
  bucket.candidate.clear();
  if (found->empty()) return;
  if (!known.buckets.can_divide() && !bucket.is_split && fits_nowhere(bucket, *found)) {
    return known.buckets.split(look.bucket);
  }
  if (!is_better(*found, bucket, known.home_of(look.bucket))) return;
  bucket.candidate = *found;
  if (std::ranges::count(probes, *found) == 0) probes.push_back(*found);
}

// Home, if that will do; else the cheapest clean route; else, for one that starves, the cheapest that is not barred.
std::optional<Route> Steering::candidate(const Destination& destination, const Look& look) {
  const Bucket& bucket = destination.buckets[look.bucket];
  const Route& home = destination.home_of(look.bucket);
  if (look.pressure == 0 || is_better(home, bucket, home)) return home;
  std::optional<Route> clean = planner_.candidate(bucket);
  if (!clean || bucket.starved < limits::kLastingTime || clock_.now() < destination.next_dare) return clean;
  const bool works = prices_.of(*clean, bucket.bps, bucket.route) < price_of(0, limits::kStarvingLoss);
  if (!clean->empty() && (works || is_better(*clean, bucket, home))) return clean;
  const bool is_desperate =
      bucket.starved >= 4 * limits::kLastingTime && bucket.loss.recent(clock_.now()) >= limits::kDesperateLoss;
  return planner_.daring_candidate(bucket, is_desperate).value_or(*clean);
}

// Home is better unless it is dearer: the mesh returns to rest.
bool Steering::is_better(const Route& route, const Bucket& bucket, const Route& home) const {
  if (route == bucket.route) return false;
  const double here = prices_.of(bucket.route, bucket.bps, bucket.route);
  const double felt = std::max(here, price_of(0, bucket.loss.lasting(clock_.now())));
  const double gain = felt - prices_.of(route, bucket.bps, bucket.route);
  const double further = planner_.distance(route) - planner_.distance(bucket.route);
  return route == home ? gain - std::min(further, 0.0) >= 0 : gain - further > limits::kMargin;
}

// It is so large beside the links that it would lose heavily on the best route too. TCP would have slowed down.
bool Steering::fits_nowhere(const Bucket& bucket, const Route& best) const {
  const auto is_too_thin = [&](const Route& route) {
    return 2 * bucket.bps > routing::narrowest(table_.topology(), route) &&
           prices_.peak_load(route, bucket.bps, bucket.route) * (1 - limits::kHeavyLoss) > 1;
  };
  return bucket.loss.recent(clock_.now()) >= limits::kHeavyLoss && is_too_thin(best);
}

void Steering::on_report(const Route& route, std::span<const wire::Note> notes) {
  prices_.on_report(route, notes);
  Destination& known = destination(route.back());
  for (size_t index = 0; index < known.buckets.size(); ++index) {
    Bucket& bucket = known.buckets[index];
    if (bucket.candidate != route) continue;
    bucket.candidate.clear();
    const Route& home = known.home_of(index);
    if (home.empty() || !is_better(route, bucket, home)) continue;
    const bool dares = !planner_.allows(route, home, false);
    const bool may_dare = bucket.starved > Duration{} && clock_.now() >= known.next_dare;
    if (dares && !(may_dare && planner_.allows(route, home, true))) continue;
    bucket.dares = dares;
    move(bucket, route, home);
  }
}

void Steering::move(Bucket& bucket, const Route& to, const Route& home) {
  const double loss = bucket.loss.lasting(clock_.now());
  if (to == home) bucket.came_home = clock_.now();
  if (!bucket.is_away) {
    const bool is_relapse = clock_.now() - bucket.came_home < bucket.home_wait;
    bucket.home_wait = is_relapse ? std::min(2 * bucket.home_wait, limits::kDetourTime) : 2 * limits::kPriceLife;
  }
  bucket.is_away = to != home;
  bucket.why = !bucket.is_away                     ? "the usual route has room again"
               : bucket.bps > bucket.narrowest_bps ? "its last route was too thin for it"
                                                   : fmt::format("its last route lost {:.1f}%", 100 * loss);
  prices_.on_move(bucket.route, to, bucket.bps);
  on_move_({bucket.route, to, bucket.why, true});
  bucket.set_route(table_.topology(), to);
  bucket.patience = 0.5 + draw_patience();  // it takes time to learn how the new route fares
}

// At random, so that the buckets on a full link do not all leave it at once.
double Steering::draw_patience() { return static_cast<double>(random_()) / static_cast<double>(crypto::Random::max()); }

std::vector<Steering::Entry> Steering::entries() {
  std::vector<Entry> entries;
  for (size_t id = 0; id < table_.topology().size(); ++id) {
    const RouterId egress = wire::router_id(id);
    if (egress == self_.id() || !table_.topology().certificate(egress)) continue;
    Buckets& buckets = destination(egress).buckets;
    double total = 0;
    for (const Bucket& bucket : buckets) total += bucket.bps;
    const Incident* incident = suspects_.latest(egress);
    const auto first = std::ssize(entries);
    for (const Bucket& bucket : buckets) {
      if (total > 0 && bucket.bps == 0) continue;
      auto entry = std::ranges::find(entries.begin() + first, entries.end(), bucket.route, &Entry::route);
      if (entry == entries.end()) {
        entry = entries.insert(entry, {egress, bucket.route, 0,
                                       bucket.is_away ? bucket.why
                                       : incident     ? incident->why
                                                      : ""});
      }
      entry->share += total > 0 ? bucket.bps / total : 1 / static_cast<double>(buckets.size());
    }
    std::ranges::stable_sort(entries.begin() + first, entries.end(), std::greater(), &Entry::share);
  }
  return entries;
}

}  // namespace tallymesh::steer
