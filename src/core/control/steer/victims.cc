// The part of Steering that finds the victims of a dropper which pleads congestion, and puts that router in doubt.
#include "base/search.h"
#include "boundary/guarantees.h"
#include "control/steer/steering.h"

namespace tallymesh::steer {

void Steering::watch_for_victims(const Route& route, std::span<const count::Outcome> outcomes) {
  if (table_.observe_only()) return;
  note_droppers(route, outcomes);
  const auto claim = claims_.on_outcomes(route, outcomes);
  // No queue protects a convict's packets, so to drop them is no ground for a doubt.
  if (table_.excluded().is_convicted(self_.id())) return;
  if (claim && had_room_for(route, *claim)) {
    const bool seems_full = claim->is_shared && !claims_.has_rescued(route.back());
    seems_full ? shun_queue(route, route[claim->position]) : doubt_queue(route, *claim, Suspects::Grounds::kOverflow);
  }
  const auto was_long = [&](const count::Outcome& loss) { return was_in_a_long_line(route, loss); };
  if (const auto doubt = drop_order_.on_outcomes(route, outcomes, was_long))
    doubt_queue(route, *doubt, Suspects::Grounds::kDropsOutOfTurn);
  if (trials_.has_any(route.back())) try_doubted_queues(route);
}

// A thin victim may hide among much other traffic. But then its rank is well below the mean: see link/fair_queue.h.
void Steering::note_droppers(const Route& route, std::span<const count::Outcome> outcomes) {
  const auto is_owned = [](const count::Outcome& one) {
    return one.fate == count::Outcome::Fate::kCongestion && one.dropped_at > 0 && one.bucket != count::kNoBucket;
  };
  if (std::ranges::none_of(outcomes, is_owned)) return;
  size_t ranks = 0;
  for (const count::Outcome& one : outcomes) ranks += one.rank;
  Buckets& buckets = destination(route.back()).buckets;
  for (const count::Outcome& one : outcomes) {
    if (!is_owned(one)) continue;
    Bucket& bucket = buckets[buckets.index_of(one.bucket)];
    if (bucket.route != route) continue;
    if (std::exchange(bucket.dropper, route[one.dropped_at]) != route[one.dropped_at]) bucket.has_lost_small = false;
    bucket.has_lost_small |= (one.rank + size_t{1}) * outcomes.size() < ranks;
  }
}

// A queue gives one ingress's victims a third of a link that is not overloaded, but less beside the victims of others,
// and on a thin link much less in a burst.
bool Steering::had_room_for(const Route& route, const Claims::Doubt& doubt) {
  constexpr double kVictimsPart = limits::kOneClaimant / (1 + limits::kOneClaimant);
  constexpr double kSurePart = 0.1;
  const Route link{route[doubt.position], route[doubt.position + 1]};
  const double passed = share_at(route, doubt.position) * (1 - doubt.loss);
  return passed < (doubt.is_glaring ? kVictimsPart : kSurePart) &&
         prices_.overflow(link, bps_by(route, doubt.position), route) <= limits::kHeavyLoss;
}

// A thin link queues only a few packets in all. A short line of victims is served first, and so is seldom the one to
// lose.
bool Steering::was_in_a_long_line(const Route& route, const count::Outcome& loss) {
  constexpr double kLongLineShare = 0.2;
  const double bps = routing::narrowest(table_.topology(), {route[loss.dropped_at], route[loss.dropped_at + 1]});
  return bps / 8 * seconds(limits::kQueueTime) > 2 * limits::kLeastStanding &&
         (loss.is_protected || share_at(route, loss.dropped_at) > kLongLineShare);
}

// A victim does not return while its detour works.
void Steering::try_doubted_queues(const Route& detour) {
  const auto loses = [&](const Bucket& one) { return one.route == detour && one.pressure(clock_.now()) > 0; };
  if (std::ranges::none_of(destination(detour.back()).buckets, loses)) return;
  trials_.on_lossy_detour(detour, [&](const Route& route, RouterId router) {
    const bool is_open = suspects_.is_only_doubted(route.back(), router) && routing::is_up(table_.topology(), route) &&
                         planner_.public_risk(route) <= planner_.public_risk(detour);
    if (!is_open || prices_.overflow(route, 0, detour) > limits::kFullLoss) return 0.0;
    return limits::kCopiesShare * routing::narrowest(table_.topology(), route);
  });
}

void Steering::on_copy(const Route& route, const count::Outcome& outcome) {
  judge_copy(route, outcome);
  const std::optional<RouterId> cleared = trials_.on_copy(route, outcome);
  if (!cleared) return;
  if (!suspects_.holds(route.back(), *cleared))
    shunned_.lift(route.back(), *cleared, clock_.now() + limits::kDetourTime);
  if (suspects_.clear(route.back(), *cleared)) check_all_routes();
}

// Time proves nothing: an attacker has only to wait. So a doubt that keeps traffic from the primary route goes on until
// copies have passed that way. One for whose trial there is no place ends, or a mesh that was full would never come to
// rest.
void Steering::try_old_doubts() {
  for (const auto& [whose, doubt] : shunned_.doubts()) {
    if (doubt.until <= clock_.now() && try_primary(whose.first, whose.second))
      shunned_.doubt(whose.second, doubt.trouble, clock_.now() + limits::kDetourTime);
  }
}

bool Steering::try_primary(RouterId egress, RouterId router) {
  if (number(egress) >= destinations_.size()) return false;
  const Destination& known = destination(egress);
  for (size_t index = 0; index < known.buckets.size(); ++index) {
    const Bucket& bucket = known.buckets[index];
    const Route& primary = known.primary_of(index);
    const auto position = static_cast<size_t>(std::ranges::find(primary, router) - primary.begin());
    if (bucket.bps > 0 && position < primary.size() && std::ranges::count(bucket.route, router) == 0)
      return trials_.try_primary(primary, position,
                                 limits::kCopiesShare * routing::narrowest(table_.topology(), primary));
  }
  return false;
}

void Steering::forget_old_victims() {
  claims_.forget_old();
  drop_order_.forget_old();
  trials_.forget_old();
  try_old_doubts();
  shunned_.forget_old(clock_.now());
  remember_droppers();
  const auto doubt = [&](RouterId router, const Trouble& trouble) { shunned_.doubt(router, trouble, clock_.now()); };
  if (suspects_.forget_old(clock_.now(), doubt)) check_all_routes();
}

// All that goes to the route's egress over the link that leaves that position.
double Steering::bps_by(const Route& route, size_t position) {
  const Route link{route[position], route[position + 1]};
  double sum = 0;
  for (const Bucket& bucket : destination(route.back()).buckets)
    sum += position_in(bucket.route, link) ? bucket.bps : 0;
  return sum;
}

// The same, over that link's capacity.
double Steering::share_at(const Route& route, size_t position) {
  return bps_by(route, position) / routing::narrowest(table_.topology(), {route[position], route[position + 1]});
}

bool Steering::leaves_no_room_for_copies(const Route& route) {
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const auto capacity = static_cast<double>(routing::capacity_of(table_.topology(), route[at], route[at + 1]));
    if (capacity > 0 && bps_by(route, at) > (1 - limits::kCopiesShare) * capacity) return true;
  }
  return false;
}

// Traffic that has another way takes it. In a storm nearly all would fit, and would starve the rest if it were
// protected.
bool Steering::needs_floor(const Route& route, size_t position) {
  return !planner_.has_way_round(route[position], route.back()) &&
         bps_by(route, position) / 8 <
             count::guarantee_of(table_.topology(), std::span(route).subspan(position - 1, 3));
}

// The queue may be a correct one, and therefore nothing is moved at once: each bucket leaves when it has found a route
// that can carry it.
void Steering::doubt_queue(const Route& route, const Claims::Doubt& doubt, Suspects::Grounds grounds) {
  Destination& known = destination(route.back());
  suspects_.doubt(clock_.now(), route, route[doubt.position], grounds);
  trials_.on_doubt(route, doubt);
  for (Bucket& bucket : known.buckets) {
    if (bucket.pressure(clock_.now()) > 0) bucket.patience = 0;
    if (bucket.bps > 0 && !std::exchange(bucket.is_away, true)) bucket.verdicts = planner_.public_risk(bucket.route);
  }
  check_routes(route.back(), known);
}

// A queue that spares nobody is most often just full. As a suspect it would keep traffic on detours that lose more.
void Steering::shun_queue(const Route& route, RouterId router) {
  shunned_.doubt(router, {route, clock_.now()}, clock_.now() + limits::kDetourTime);
  for (Bucket& bucket : destination(route.back()).buckets) {
    if (bucket.route != route) continue;
    if (bucket.pressure(clock_.now()) > 0) bucket.patience = 0;
    if (!bucket.leave_at) bucket.leave_at = clock_.now();
  }
}

// Verdicts are public, so a dropper can behave until it is readmitted. Its victims have no need to find that out.
void Steering::remember_droppers() {
  for (const RouterId router : table_.within_lossy()) {
    for (size_t id = 0; id < destinations_.size(); ++id) {
      const RouterId egress = wire::router_id(id);
      if (suspects_.holds(egress, router))
        shunned_.doubt(router, suspects_.trouble_near(egress, router), clock_.now() + limits::kCaseMemory);
    }
  }
}

// Its loss moves a thin bucket before it can show a victim, and a probe would find room with the attacker.
void Steering::doubt_dropper(Bucket& bucket) {
  const std::optional<RouterId> dropper = std::exchange(bucket.dropper, {});
  if (!dropper) return;
  shunned_.doubt(*dropper, {bucket.route, clock_.now()}, clock_.now() + limits::kDetourTime);
  if (!bucket.leave_at) bucket.leave_at = clock_.now();
}

}  // namespace tallymesh::steer
