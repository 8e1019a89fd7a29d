// The part of Steering that lets traffic go back to a suspect, on the evidence of copies: see acquittals.h.
// It does not while its own way works: while that loses under 2%, has no suspect, and keeps the flow whole.
#include "control/steer/steering.h"

namespace tallymesh::steer {
namespace {

constexpr double kMostTrialBps = 12e6;  // of copies, for one egress

// The egress stands for the link to it.
bool is_on(const Route& route, RouterId router) {
  return !route.empty() && (router == route.back() ? route.size() == 2 : std::ranges::count(route, router) > 0);
}

}  // namespace

const Route* Steering::route_of_copy(RouterId egress, CustomerId customer, uint32_t flow, size_t bytes) {
  if (const Route* route = trials_.route_of_copy(egress, customer, flow, bytes)) return route;
  if (!acquittals_.is_trying(egress) || !may_be_the_victim(egress, customer)) return nullptr;
  return acquittals_.route_of_copy(egress, bytes);
}

// A dropper that picks on one customer passes all copies of the others.
bool Steering::may_be_the_victim(RouterId egress, CustomerId customer) const {
  return !claims_.has_rescued(egress) || claims_.has_rescued(egress, customer);
}

void Steering::suspect(const audit::Incident& incident) {
  const Route& route = incident.route;
  const bool is_all = route.size() == 2 || incident.suspects.empty();
  for (const RouterId router : is_all ? std::span(route).subspan(1) : std::span(incident.suspects)) {
    if (is_on(route, router)) acquittals_.on_harm(route.back(), router, suspects_.is_acquitted(route.back(), router));
  }
  suspects_.add(incident);
  if (!incident.is_link_failure) return;
  // It can pass any number of copies, and reset the link when the traffic is back. So they must not shorten its pause.
  for (const RouterId router : incident.suspects)
    acquittals_.put_off(route.back(), router, suspects_.paused_until(route.back(), router));
}

std::set<RouterId> Steering::unharmed_routers(const Buckets& buckets) const {
  std::set<RouterId> routers;
  for (const Bucket& bucket : buckets) {
    if (planner_.works(bucket)) routers.insert(suspectable(bucket.route).begin(), suspectable(bucket.route).end());
  }
  return routers;
}

// Trouble that has gone on outweighs a drain, or another router's word, until copies show that it is over.
bool Steering::may_leave_last_resort(const Bucket& bucket) {
  return bucket.bps > 0 && !bucket.route.empty() && suspects_.is_quiet(bucket.route.back(), clock_.now()) &&
         planner_.last_resorts_on(bucket.route) >
             planner_.last_resorts_on(table_.shortest().route_to(bucket.route.back()));
}

void Steering::leave_last_resorts() {
  for (const Destination& known : destinations_) {
    for (const Bucket& bucket : known.buckets) {
      if (may_leave_last_resort(bucket)) try_suspects(bucket);
    }
  }
}

// The routers that traffic to that egress keeps off for what this ingress has seen itself.
std::set<RouterId> Steering::unacquitted(RouterId egress) {
  std::set<RouterId> routers = suspects_.of(egress);
  for (const RouterId router : table_.seen_lossy()) {
    if (router != egress && router != self_.id() && !suspects_.is_acquitted(egress, router)) routers.insert(router);
  }
  return routers;
}

// A queue that is only doubted has trials of its own.
bool Steering::may_try(RouterId egress, RouterId router) const {
  return !acquittals_.must_wait(egress, router) && !suspects_.is_only_doubted(egress, router);
}

// Suspects are only costly, but for those that may not be tried, and those that the traffic is to leave.
routing::Avoid Steering::avoid_in_trial(const Bucket& bucket) {
  const RouterId egress = bucket.route.back();
  routing::Avoid avoid = bucket.is_starving(clock_.now()) ? table_.lenient() : table_.common();
  for (const RouterId router : unacquitted(egress)) {
    const bool is_left = suspects_.holds(egress, router) && is_on(bucket.route, router);
    const routing::Penalty charge = is_left || !may_try(egress, router) ? routing::kSuspect : routing::kDoubted / 4;
    router == egress ? avoid.add(self_.id(), egress, charge) : avoid.add(router, charge);
  }
  return avoid;
}

bool Steering::has_any_to_try(RouterId egress) {
  if (!suspects_.has_any(egress) && table_.seen_lossy().empty()) return false;
  return std::ranges::any_of(unacquitted(egress), [&](RouterId router) { return may_try(egress, router); });
}

void Steering::try_suspects(const Bucket& bucket) {
  const RouterId egress = bucket.route.back();
  const double loss = std::max(bucket.loss.lasting(clock_.now()), bucket.pressure(clock_.now()));
  const auto is_suspect = [&](RouterId router) { return suspects_.holds(egress, router); };
  const bool is_content = loss < limits::kWorkingLoss && std::ranges::none_of(bucket.route, is_suspect);
  if (is_content && !may_leave_last_resort(bucket)) return;
  if (!has_any_to_try(egress) || !acquittals_.may_begin(egress)) return;
  const routing::Avoid avoid = avoid_in_trial(bucket);
  const Route route = planner_.cheapest(avoid, bucket);
  if (route.empty()) return;
  const routing::Penalty there = avoid.of(route) / routing::kShared;
  const routing::Penalty here = avoid.of(bucket.route) / routing::kShared;
  if (there > here || prices_.overflow(route, bucket.bps, bucket.route) > loss) return;
  const double felt = std::max(prices_.of(bucket.route, bucket.bps, bucket.route), prices_.price_of(0, loss));
  if (there < here || felt - prices_.of(route, bucket.bps, bucket.route) > limits::kMargin)
    begin_trial(route, bucket.route, loss);
}

void Steering::try_suspects_for_whole(const Buckets& buckets, size_t index) {
  const RouterId egress = buckets[index].route.back();
  if (!has_any_to_try(egress) || !acquittals_.may_begin(egress)) return;
  const Route route = planner_.whole_way(buckets, index, avoid_in_trial(buckets[index]));
  if (!route.empty() && fits_whole(buckets, index, route)) begin_trial(route, {}, limits::kWorkingLoss);
}

// For the suspects that the route has, and the `present` one has not.
void Steering::begin_trial(const Route& route, const Route& present, double loss) {
  if (prices_.overflow(route, 0, present) > 0) return;  // copies must not add to an overload
  std::vector<RouterId> tried;
  for (const RouterId router : unacquitted(route.back())) {
    if (!is_on(route, router) || is_on(present, router)) continue;
    if (!may_try(route.back(), router)) return;
    tried.push_back(router);
  }
  const double bps = std::min(limits::kCopiesShare * routing::narrowest(table_.topology(), route), kMostTrialBps);
  if (!tried.empty()) acquittals_.begin(route, std::move(tried), bps, loss);
}

// They stay in doubt, so traffic that loses nothing keeps away.
void Steering::judge_copy(const Route& route, const count::Outcome& outcome) {
  const RouterId egress = route.back();
  if (!acquittals_.is_trying(egress)) return;
  const std::vector<RouterId> passed = acquittals_.on_copy(route, outcome, may_be_the_victim(egress, outcome.customer));
  if (passed.empty()) return;
  for (const RouterId router : passed) {
    if (suspects_.holds(egress, router))
      shunned_.doubt(router, suspects_.trouble_near(egress, router), clock_.now() + limits::kDetourTime);
    suspects_.acquit(clock_.now(), egress, router);
  }
  for (Bucket& bucket : destination(egress).buckets) {
    if (bucket.pressure(clock_.now()) > 0) bucket.patience = 0;
    if (bucket.is_split) bucket.join_at = clock_.now();
  }
  check_all_routes();
}

}  // namespace tallymesh::steer
