// The part of Steering that finds the victims of a dropper which pleads congestion, and puts that router in doubt.
#include "steer/steering.h"
#include "tally/floors.h"

namespace tallymesh::steer {

void Steering::watch_for_victims(const Route& route, std::span<const tally::Outcome> outcomes) {
  const auto culprit = table_.observe_only() ? std::nullopt : claims_.on_outcomes(route, outcomes);
  if (culprit) doubt_queue(route, *culprit);
}

// All that goes to the route's egress over the link that leaves that position.
double Steering::bps_by(const Route& route, size_t position) {
  const Route link{route[position], route[position + 1]};
  double sum = 0;
  for (const Bucket& bucket : destination(route.back()).buckets)
    sum += position_in(bucket.route, link) ? bucket.bps : 0;
  return sum;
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
         bps_by(route, position) / 8 < tally::floor_of(table_.topology(), std::span(route).subspan(position - 1, 3));
}

// A queue need not drop a victim that fits its part of a link that is not overloaded, unless other victims fill it.
// That may be so, and therefore nothing is moved at once: each bucket leaves when it has found a route that can carry
// it.
void Steering::doubt_queue(const Route& route, size_t position) {
  Destination& known = destination(route.back());
  const Route link{route[position], route[position + 1]};
  const double own_bps = bps_by(route, position);
  constexpr double kVictimsPart = limits::kOneClaimant / (1 + limits::kOneClaimant);
  if (own_bps > kVictimsPart * routing::narrowest(table_.topology(), link)) return;
  if (prices_.overflow(link, own_bps, route) > limits::kHeavyLoss) return;
  suspects_.doubt(clock_.now(), route, link[0], "a queue keeps dropping a victim's packets");
  for (Bucket& bucket : known.buckets) {
    if (bucket.pressure(clock_.now()) > 0) bucket.patience = 0;
    if (bucket.bps > 0 && !std::exchange(bucket.is_away, true)) bucket.verdicts = planner_.public_risk(bucket.route);
  }
  check_routes(route.back(), known);
}

// Verdicts are public, so a dropper can behave until it is readmitted. Its victims have no need to find that out.
void Steering::remember_droppers() {
  for (const RouterId router : table_.within_lossy()) {
    for (size_t id = 0; id < destinations_.size(); ++id) {
      const RouterId egress = wire::router_id(id);
      if (suspects_.holds(egress, router)) shunned_.doubt(egress, router, clock_.now() + limits::kCaseMemory);
    }
  }
}

// Its loss moves a thin bucket before it can show a victim, and a probe would find room with the attacker.
void Steering::doubt_dropper(Bucket& bucket) {
  const std::optional<RouterId> dropper = std::exchange(bucket.dropper, {});
  if (!dropper) return;
  shunned_.doubt(bucket.route.back(), *dropper, clock_.now() + limits::kDetourTime);
  if (!bucket.leave_at) bucket.leave_at = clock_.now();
}

}  // namespace tallymesh::steer
