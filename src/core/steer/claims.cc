#include "steer/claims.h"

#include "base/limits.h"

namespace tallymesh::steer {
namespace {

using Fate = tally::Outcome::Fate;

// The ingress needs no promise from its own queue.
bool is_loss(const tally::Outcome& outcome) {
  return outcome.fate != Fate::kArrived && (outcome.fate != Fate::kCongestion || outcome.dropped_at > 0);
}

}  // namespace

void Claims::on_outcomes(const Route& route, std::span<const tally::Outcome> outcomes) {
  const bool has_lost = std::ranges::any_of(outcomes, is_loss);
  if (!has_lost && !losses_.contains(route)) return;
  Losses& losses = losses_[route];
  if (has_lost) losses.last_loss = clock_.now();
  for (const tally::Outcome& outcome : outcomes) {
    const bool is_lost = is_loss(outcome);
    for (Watch& one : losses.watches) {
      Count& count = one.whose.includes(outcome.customer, outcome.flow) ? one.own : one.others;
      ++count.sent;
      count.lost += is_lost;
    }
    if (!is_lost) continue;
    for (const Whose& whose : {Whose{}, {outcome.customer}, {outcome.customer, outcome.flow}})
      watch(losses, whose, outcome);
  }
  judge(route, losses);
}

void Claims::watch(Losses& losses, Whose whose, const tally::Outcome& loss) {
  std::vector<Watch>& watches = losses.watches;
  auto known = std::ranges::find(watches, whose, &Watch::whose);
  if (known == watches.end()) {
    const auto weight = [](const Watch& one) { return std::pair(one.own.lost, one.is_unexplained); };
    if (watches.size() == limits::kLossWatches) watches.erase(std::ranges::min_element(watches, {}, weight));
    known = watches.insert(watches.end(), {whose, loss.time});
  } else if (wire::between(known->last_loss, loss.time) >= limits::kLossSpacing) {
    known->last_loss = loss.time;
    ++known->occasions;
  }
  known->is_unexplained |= loss.fate == Fate::kLost && whose.customer != kAllCustomers && !whose.flow;
}

void Claims::on_suspicion(const Route& route) {
  Losses& losses = losses_[route];
  losses.is_suspected = true;
  losses.last_loss = clock_.now();
  judge(route, losses);
}

void Claims::judge(const Route& route, Losses& losses) {
  std::erase_if(losses.watches, [&](const Watch& one) {
    const double excess = one.own.lost - limits::kClaimedLoss * one.own.sent;
    const double others_loss = (one.others.lost + 1) / (one.others.sent + 1);
    const double times_worse = one.own.lost / (one.own.sent + 1) / others_loss;
    // A glaring case is claimed in half the time: before the steering loop has moved it, only to bring it home later.
    const size_t needed = limits::kLossOccasions / (times_worse >= limits::kSingledOut * limits::kSingledOut ? 2 : 1);
    if (one.is_unexplained && losses.is_suspected) {
      add(route, one.whose, pb::Request::HARMED);
    } else if (one.occasions >= needed && excess > 0) {
      times_worse >= limits::kSingledOut ? add(route, one.whose, pb::Request::SINGLED_OUT)
                                         : add(route, {}, pb::Request::LOSING);
    } else {
      return excess < -2 && !one.is_unexplained;
    }
    return true;
  });
}

// If there are too many to tell apart, the whole route is claimed instead.
void Claims::add(const Route& route, Whose whose, pb::Request::Reason reason) {
  std::vector<Claim>& claims = claims_[route.back()];
  std::erase_if(claims, [&](const Claim& old) {
    return old.whose == whose && old.reason == reason && (reason != pb::Request::LOSING || old.route == route);
  });
  if (reason != pb::Request::LOSING && std::ranges::count(claims, reason, &Claim::reason) >= limits::kMostClaims) {
    return add(route, {}, pb::Request::LOSING);
  }
  const auto weaker = std::ranges::find_if(claims, [&](const Claim& old) { return old.reason < reason; });
  claims.insert(weaker,
                {whose, reason, reason == pb::Request::LOSING ? route : Route(), clock_.now() + limits::kDetourTime});
}

Claim* Claims::find(const Route& route, CustomerId customer, uint32_t flow) {
  const auto claims = claims_.find(route.back());
  if (claims == claims_.end()) return nullptr;
  const auto claim = std::ranges::find_if(claims->second, [&](const Claim& one) {
    return one.whose.includes(customer, flow) && (one.reason != pb::Request::LOSING || one.route == route);
  });
  return claim == claims->second.end() ? nullptr : &*claim;
}

void Claims::check_routes(RouterId egress, const std::function<bool(const Route&)>& is_allowed) {
  if (!claims_.contains(egress)) return;
  for (Claim& claim : claims_[egress]) {
    if (claim.reason != pb::Request::LOSING && !claim.route.empty() && !is_allowed(claim.route)) claim.route.clear();
  }
}

void Claims::forget_old() {
  const Instant now = clock_.now();
  losses_.erase_if([&](const auto& entry) { return now - entry.second.last_loss > limits::kReservationLife; });
  for (const auto& [egress, claims] : claims_.in_order()) {
    std::erase_if(claims, [&](const Claim& claim) { return claim.until <= now; });
  }
  claims_.erase_if([](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tallymesh::steer
