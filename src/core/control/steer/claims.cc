#include "control/steer/claims.h"

#include "base/limits.h"

namespace tallymesh::steer {
namespace {

using Fate = count::Outcome::Fate;

bool is_loss(const count::Outcome& outcome) { return outcome.fate != Fate::kArrived; }

}  // namespace

std::optional<Claims::Doubt> Claims::on_outcomes(const Route& route, std::span<const count::Outcome> outcomes) {
  const bool has_lost = std::ranges::any_of(outcomes, is_loss);
  if (!has_lost && !losses_.contains(route)) return std::nullopt;
  Losses& losses = losses_[route];
  if (has_lost) losses.last_loss = clock_.now();
  for (const count::Outcome& outcome : outcomes) {
    const bool is_lost = is_loss(outcome);
    for (Watch& one : losses.watches) {
      const bool is_own = one.whose.includes(outcome.customer, outcome.flow);
      Count& count = is_own ? one.own : one.others;
      one.ordinary += !is_own && !outcome.is_protected;
      ++count.sent;
      count.lost += is_lost && one.is_for(outcome);
    }
    if (!is_lost) continue;
    for (const Whose& whose : {Whose{outcome.customer}, {outcome.customer, outcome.flow}})
      watch(losses, whose, outcome);
  }
  return judge(route, losses);
}

void Claims::watch(Losses& losses, Whose whose, const count::Outcome& loss) {
  std::vector<Watch>& watches = losses.watches;
  auto known = std::ranges::find_if(watches, [&](const Watch& one) {
    return one.whose == whose && one.is_protected == loss.is_protected && one.is_for(loss);
  });
  if (known == watches.end()) {
    const auto weight = [](const Watch& one) { return std::pair(one.own.lost, one.is_unexplained); };
    if (watches.size() == limits::kLossWatches) watches.erase(std::ranges::min_element(watches, {}, weight));
    known = watches.insert(watches.end(), {whose, loss.is_protected, loss.dropped_at, losses.last_loss, loss.time});
  } else if (wire::between(known->last_loss, loss.time) >= limits::kLossSpacing) {
    known->last_loss = loss.time;
    ++known->occasions;
  }
  known->is_unexplained |= loss.fate == Fate::kLost && !whose.flow;
}

void Claims::on_suspicion(const Route& route) {
  Losses& losses = losses_[route];
  losses.is_suspected = true;
  losses.last_loss = clock_.now();
  judge(route, losses);
}

std::optional<Claims::Doubt> Claims::judge(const Route& route, Losses& losses) {
  const RouterId egress = route.back();
  std::optional<Doubt> doubt;
  std::optional<CustomerId> released;
  std::erase_if(losses.watches, [&](const Watch& one) {
    const double excess = one.own.lost - limits::kClaimedLoss * one.own.sent;
    const double others_loss = (one.others.lost + 1) / (one.others.sent + 1);
    const double times_worse = one.own.lost / (one.own.sent + 1) / others_loss;
    // A glaring case is claimed in half the time: before the steering loop has moved it, only to bring it back to the
    // primary route later.
    const bool is_glaring = times_worse >= limits::kSingledOut * limits::kSingledOut;
    // No correct queue drops a victim far more than the ordinary packets beside it, even in one burst.
    const bool is_flagrant = is_glaring && one.is_protected && one.own.lost >= limits::kLossOccasions;
    const bool is_lasting =
        excess > 0 && (is_flagrant || one.occasions >= limits::kLossOccasions / (is_glaring ? 2 : 1));
    // By the odds: beside others that lose half, one that loses everything loses only twice as much.
    const double own_odds = one.own.lost / (one.own.sent - one.own.lost + 1);
    const double others_odds = (one.others.lost + 1) / (one.others.sent - one.others.lost + 1);
    const bool fares_worse = own_odds >= limits::kSingledOut * others_odds;
    const bool is_singled_out =
        fares_worse || (!one.whose.flow && (others_loss < limits::kClaimedLoss || one.own.sent > one.others.sent));
    const bool is_harmed = one.is_unexplained && losses.is_suspected;
    if (is_harmed || is_shared_without_need(route, losses, one) ||
        (is_lasting && is_singled_out && !one.is_protected)) {
      add(egress, one.whose, is_harmed);
    } else if (!is_lasting) {
      return excess < -2 && !one.is_unexplained;
    } else if (one.is_protected) {
      if (one.dropped_at > 0)
        doubt = {one.dropped_at, one.whose, (one.own.lost + one.others.lost) / (one.own.sent + one.others.sent),
                 is_glaring, !is_glaring && one.others.lost > 0};
      if (one.whose.flow || one.is_unexplained || one.own.lost < limits::kHeavyLoss * one.own.sent) return true;
      if (has_rescued(egress, one.whose.customer)) crowded_until_ = clock_.now() + limits::kPriceLife;
      if (!fares_worse && !released && waits_behind_a_surge(one)) released = one.whose.customer;
    }
    return true;
  });
  if (released) {
    end(egress, *released);
    // The others' counts do not have it among what is ordinary.
    std::erase_if(losses.watches, [](const Watch& one) { return one.is_protected && !one.is_unexplained; });
  }
  return doubt;
}

// Else a dropper could hide by harming all customers alike.
bool Claims::is_shared_without_need(const Route& route, const Losses& losses, const Watch& watch) const {
  if (watch.is_protected || watch.whose.flow || watch.dropped_at == 0) return false;
  if (losses.last_loss - watch.began < limits::kLossOccasions * limits::kLossSpacing) return false;  // a burst
  const double excess =
      watch.own.lost + watch.others.lost - limits::kClaimedLoss * (watch.own.sent + watch.others.sent);
  return excess >= limits::kFewPackets && fits_(route, watch.dropped_at);
}

// A line of victims serves them as they come, and one that overflows is beyond its guaranteed rate. So a claim only
// harms a customer that would fit, with all that is ordinary, into the ordinary line's part of what gets through.
bool Claims::waits_behind_a_surge(const Watch& watch) {
  return (watch.own.sent + watch.ordinary) * (1 + limits::kVictimsWeight) <= watch.others.sent - watch.others.lost;
}

void Claims::end(RouterId egress, CustomerId customer) {
  if (claims_.contains(egress))
    std::erase_if(claims_[egress], [&](const Claim& one) { return one.whose.customer == customer; });
  on_change_(egress);
}

void Claims::add(RouterId egress, Whose whose, bool is_harmed) {
  std::vector<Claim>& claims = claims_[egress];
  const Instant until = clock_.now() + limits::kDetourTime;
  Instant rescued_until = Instant::never();
  if (const auto old = std::ranges::find(claims, whose, &Claim::whose); old != claims.end()) {
    rescued_until = old->rescued_until;
    claims.erase(old);
  }
  if (claims.size() == limits::kMostClaims) claims.erase(std::ranges::min_element(claims, {}, &Claim::used));
  claims.push_back({whose, until, clock_.now(), is_harmed ? until : rescued_until});
  on_change_(egress);
}

std::vector<boundary::SetRoutes::Claim> Claims::all_for(RouterId egress) const {
  std::vector<boundary::SetRoutes::Claim> all;
  if (const auto known = claims_.find(egress); known != claims_.end()) {
    for (const Claim& claim : known->second) all.push_back({claim.whose, claim.rescued_until});
  }
  return all;
}

bool Claims::has_rescued(RouterId egress, std::optional<CustomerId> customer) const {
  return claims_.contains(egress) && std::ranges::any_of(claims_.at(egress), [&](const Claim& one) {
           return (!customer || one.whose.customer == customer) && one.rescued_until > clock_.now();
         });
}

bool Claims::covers(RouterId egress, CustomerId customer, uint32_t flow) {
  const auto known = claims_.find(egress);
  if (known == claims_.end()) return false;
  bool is_covered = false;
  // Each one, or an older claim for a flow would make its customer's rescue look idle.
  for (Claim& claim : known->second) {
    if (!claim.whose.includes(customer, flow)) continue;
    claim.used = clock_.now();
    is_covered = true;
  }
  return is_covered;
}

void Claims::forget_old() {
  const Instant now = clock_.now();
  losses_.erase_if([&](const auto& entry) { return now - entry.second.last_loss > limits::kPenaltyHalfLife; });
  for (const auto& [egress, claims] : claims_.in_order()) {
    if (std::erase_if(claims, [&](const Claim& claim) { return claim.until <= now; }) > 0) on_change_(egress);
  }
  claims_.erase_if([](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tallymesh::steer
