#include "routing/route_watch.h"

#include <fmt/format.h>

namespace tallymesh::routing {
namespace {

constexpr size_t kMostAccounts = 1 << 16;
constexpr size_t kSearchesAtOnce = 2;  // the customers that lose most go first
constexpr Duration kCongestionMemory = 5s;
constexpr Duration kMoveSpacing = 1s;         // and as much again at random, so that ingresses do not move in step
constexpr Duration kCongestionPatience = 4s;  // bursts pass by themselves

constexpr double kMovableShare = 0.005;  // of an ingress's traffic, each time that it looks
constexpr double kHopCost = 0.1;         // of the loss that is being fled, for each router: a longer route loads others
constexpr double kMuchBetter = 0.5;
constexpr double kPickedOn = 4;  // times the loss of the others on the route

}  // namespace

void RouteWatch::observe(const Route& route, std::span<const Outcome> outcomes) {
  const Instant now = clock_.now();
  if (outcomes.empty()) return;
  const bool ongoing = is_ongoing(outcomes[0].quarter);
  if (ongoing) spillways_.observe(route, outcomes);
  links_[ongoing].on_sent(now, route, outcomes.size());
  all_.fade(now);
  all_.sent += static_cast<float>(outcomes.size());
  const auto is_loss = [](const Outcome& outcome) { return outcome.fate != Outcome::Fate::kArrived; };
  if (!routes_.contains(route) && std::ranges::none_of(outcomes, is_loss)) return;
  auto& accounts = routes_[route];
  for (const Outcome& outcome : outcomes) {
    if (is_loss(outcome) && accounts_ < kMostAccounts) accounts_ += accounts.try_emplace(outcome.customer).second;
  }
  // Customers too small to show 2% each may show it together.
  Account& everyone = accounts[kAllCustomers];
  for (const Outcome& outcome : outcomes) {
    if (outcome.fate == Outcome::Fate::kCongestion) {
      links_[ongoing].on_overflow(now, link_between(route[outcome.dropped_at], route[outcome.dropped_at + 1]));
    }
    enter(route, kAllCustomers, outcome, everyone);
    if (const auto own = accounts.find(outcome.customer); own != accounts.end()) {
      enter(route, own->first, outcome, own->second);
    }
  }
}

void RouteWatch::enter(const Route& route, CustomerId customer, const Outcome& outcome, Account& account) {
  const Instant now = clock_.now();
  account.fade(now);
  account.loss.sent += 1;
  account.lost_in_a_row = outcome.fate == Outcome::Fate::kArrived ? 0 : account.lost_in_a_row + 1;
  if (outcome.fate == Outcome::Fate::kArrived) return;
  account.quarters |= 1 << outcome.quarter;
  account.loss.lost += 1;
  if (is_ongoing(outcome.quarter)) account.ongoing_lost += 1;
  if (outcome.fate == Outcome::Fate::kCongestion) {
    account.lost_to_congestion += 1;
    account.droppers |= uint64_t{1} << outcome.dropped_at;
  } else if (const Duration quiet = now - account.last_other_loss; quiet >= limits::kOccasionSpacing) {
    const size_t earlier = quiet > limits::kOccasionWindow ? 0 : account.other_occasions;
    account.other_occasions = std::min(earlier + 1, limits::kOccasionsToAct);
    account.last_other_loss = now;
  }
  if (account.occasions == 0 && outcome.fate == Outcome::Fate::kCongestion) {
    account.next_try = now + kCongestionPatience;
  }
  if (now - account.last_occasion < limits::kOccasionSpacing) return;
  account.last_occasion = now;
  account.occasions = std::min<size_t>(account.occasions + 1, limits::kOccasionsToAct);
  if (account.occasions == limits::kOccasionsToAct && now >= account.next_try) {
    candidates_.push_back({account.loss.lost, route, customer});
  }
}

void RouteWatch::poll() {
  if (sweeps_.due(clock_.now())) forget();
  for (const Spillways::Relief& relief : spillways_.poll()) relieve(relief);
  if (!moves_.due(clock_.now())) return;
  movable_ = std::min(movable_ + kMovableShare * all_.sent, 4 * kMovableShare * all_.sent);
  std::ranges::stable_sort(candidates_, std::greater(), &Candidate::lost);
  size_t searches = 0;
  for (const Candidate& candidate : std::exchange(candidates_, {})) {
    if (candidate.customer == kAllCustomers && is_mostly_one_customers(candidate)) continue;
    Account& account = routes_[candidate.route][candidate.customer];
    const bool is_bulk = candidate.customer == kAllCustomers && account.is_congestion() && !account.is_ongoing();
    if (is_bulk && balancer_.tends(candidate.route)) continue;
    if (account.quarters != 0 && account.rate() > limits::kWatchedLoss && !table_.observe_only()) {
      searches += consider(candidate, account);
    }
    if (searches == kSearchesAtOnce) break;
  }
}

// Then that customer's own account must act. Moving random quarters of everyone would use up what may be moved, and
// could miss the victim three times.
bool RouteWatch::is_mostly_one_customers(const Candidate& everyone) {
  return std::ranges::any_of(routes_[everyone.route].in_order(), [&](const auto& entry) {
    LossRate loss = entry.second.loss;
    loss.fade(clock_.now());
    return entry.first != kAllCustomers && 2 * loss.lost > everyone.lost;
  });
}

// A full queue treats all of one ingress's ongoing flows alike.
bool RouteWatch::is_picked_on(const Route& route, const Account& account) {
  Account& everyone = routes_[route][kAllCustomers];
  everyone.fade(clock_.now());
  const double others_lost = everyone.loss.lost - account.loss.lost;
  const double others_sent = everyone.loss.sent - account.loss.sent;
  const double expected = account.loss.sent * (others_lost + 1) / std::max(others_sent, 1.0);
  return account.is_ongoing() && account.loss.lost > kPickedOn * (expected + 1);
}

// Returns whether it took a search.
bool RouteWatch::consider(const Candidate& candidate, Account& account) {
  const auto& [lost, route, customer] = candidate;
  const RouterId egress = route.back();
  const double rate = account.rate();
  const bool is_usual = route == table_.usual_route(egress);
  const auto known = detours_.find({egress, customer});
  const bool has_failed = !is_usual && known != detours_.end() && rate > known->second.tolerated;
  std::vector<Quarter> quarters = quarters_on(candidate, account);
  if (is_picked_on(route, account)) spillways_.distrust(route);
  if (quarters.empty() || (account.is_congestion() && movable_ <= 0 && !has_failed)) return false;

  Detour& detour = detours_[{egress, customer}];
  detour.until = clock_.now() + limits::kDetourTime;
  if (is_usual) detour.tolerated = account.is_congestion() && !account.is_hopeless() ? kMuchBetter * rate : rate;
  const Route better = find_better(route, account, detour);
  pause(account, better.empty());
  if (better.empty() && !has_failed) return true;
  if (has_failed && routes_.contains(table_.usual_route(egress))) {
    auto& usual = routes_[table_.usual_route(egress)];
    if (usual.contains(customer)) pause(usual[customer], true);
  }
  // Only congestion grows with the load, so only that is left a quarter at a time.
  if (account.is_congestion() && !has_failed) {
    const Quarter drawn = quarters[random_.below(quarters.size())];
    const double each = account.loss.sent / static_cast<double>(quarters.size());
    std::erase_if(quarters, [&](Quarter other) { return quarter_of(other, false) != quarter_of(drawn, false); });
    movable_ -= each * static_cast<double>(quarters.size());
  }
  for (const Quarter quarter : quarters) table_.assign(egress, customer, quarter, better);
  // Heavy loss, or a route that is certified too thin, says nothing against its routers: they may still be worth a part
  // of the flow.
  const bool had_room = rate < limits::kHeavyLoss && narrowest(table_.topology(), route) >= spillways_.bps_on(route);
  for (size_t position = 1; position + 1 < route.size() && had_room; ++position) {
    if (account.is_ongoing() && account.droppers >> position & 1) spillways_.on_left(egress, route[position]);
  }
  table_.announce({route, better.empty() ? table_.usual_route(egress) : better, customer,
                   fmt::format("it lost {:.1f}%{}", 100 * rate, account.is_congestion() ? " to congestion" : "")});
  return true;
}

std::vector<Quarter> RouteWatch::quarters_on(const Candidate& candidate, const Account& account) {
  std::vector<Quarter> quarters;
  for (Quarter quarter = 0; quarter < kQuarters; ++quarter) {
    if ((!account.is_congestion() || account.quarters >> quarter & 1) &&
        table_.route(candidate.route.back(), candidate.customer, quarter) == candidate.route) {
      quarters.push_back(quarter);
    }
  }
  return quarters;
}

// Empty unless some route promises to lose much less. The routers that dropped this customer are avoided, and not
// just their links: one that picks on a customer has other links to do it on.
Route RouteWatch::find_better(const Route& route, const Account& account, Detour& detour) {
  const double rate = account.rate();
  std::vector<RouterId> droppers;
  for (size_t position = 1; position + 1 < route.size(); ++position) {
    if (!account.is_congestion() || account.droppers >> position & 1) droppers.push_back(route[position]);
  }
  for (const RouterId dropper : droppers) detour.droppers[dropper] = rate;
  // A route that delivers next to nothing is worse than any suspicion, and a detour need not be much better.
  const bool is_hopeless = account.is_hopeless();
  // Failures elsewhere choose between detours, but must not outweigh a loss that is certain.
  Avoid heeded = table_.avoiding(route.back(), account.is_congestion() ? 0 : penalty_for(kHopCost * rate / 4));
  for (const RouterId dropper : droppers) heeded.add(dropper, is_hopeless ? kDoubtful : 0);
  // The longer an ongoing flow has waited, the longer a way round it may take.
  const Penalty each_hop = penalty_for(kHopCost * rate) / (account.is_ongoing() ? 1 + account.failed_tries : 1);
  // What dropped everyone's packets will drop this customer's too.
  std::map<RouterId, double> known = detour.droppers;
  if (const auto common = detours_.find({route.back(), kAllCustomers}); common != detours_.end()) {
    for (const auto& [dropper, lost] : common->second.droppers) {
      if (lost > limits::kHeavyLoss) known.try_emplace(dropper, lost);
    }
  }
  Avoid losses;
  Avoid both = heeded;
  for (Avoid* avoid : {&losses, &both}) {
    links_[account.is_ongoing()].add_to(*avoid);
    avoid->add_to_every_router(each_hop);
    for (const auto& [dropper, lost] : known) avoid->add(dropper, penalty_for(lost));
    if (route.size() == 2) avoid->add(route[0], route[1], penalty_for(rate));
  }
  const auto is_better = [&](const Route& found) {
    if (found.empty() || found == route || heeded.of(found) / kShared > heeded.of(route) / kShared) return false;
    // Loss of no known place could be at any of the routers, so a route that shares fewer of them is better.
    if (is_hopeless || !account.is_congestion()) return losses.of(found) < losses.of(route);
    const Penalty unavoidable = each_hop * (route.size() - 2);
    return losses.of(found) < unavoidable + penalty_for(std::min(kMuchBetter * rate, detour.tolerated));
  };
  // A route with room for them all comes first. Failing that, spillways make do with thin ones.
  if (account.is_ongoing()) {
    Avoid roomy = both;
    roomy.need(spillways_.bps_on(route));
    if (Route found = table_.search(route.front(), route.back(), roomy); is_better(found)) return found;
  }
  const Route found = table_.search(route.front(), route.back(), both);
  return is_better(found) ? found : Route();
}

void RouteWatch::relieve(const Spillways::Relief& relief) {
  for (const CustomerId customer : table_.redirect(relief.from, relief.to)) {
    Detour& detour = detours_[{relief.to.back(), customer}];
    detour.until = clock_.now() + limits::kDetourTime;
    detour.tolerated = std::max(detour.tolerated, limits::kHeavyLoss);
    table_.announce({relief.from, relief.to, customer, "it had too little room"});
  }
}

void RouteWatch::pause(Account& account, bool failed) {
  if (failed) account.failed_tries = std::min(account.failed_tries + 1, 3);
  const Duration pause = kMoveSpacing * (1 << account.failed_tries);
  account.next_try = clock_.now() + pause + Duration(random_.below(pause.count()));
}

bool RouteWatch::is_congested(LinkId link) const {
  const Instant since = clock_.now() - kCongestionMemory;
  return links_[0].overflowed_since(link, since) || links_[1].overflowed_since(link, since);
}

bool RouteWatch::is_congested(const Route& route) const {
  return any_hop(route, [&](RouterId a, RouterId b) { return is_congested(link_between(a, b)); });
}

void RouteWatch::forget() {
  const Instant now = clock_.now();
  for (LinkLosses& links : links_) links.forget(now);
  std::erase_if(detours_, [&](const auto& entry) {
    if (entry.second.until > now) return false;
    const auto [egress, customer] = entry.first;
    for (Quarter quarter = 0; quarter < kQuarters; ++quarter) table_.assign(egress, customer, quarter, {});
    return true;
  });
  const auto is_stale = [&](const auto& entry) { return now - entry.second.last_occasion > limits::kOccasionWindow; };
  accounts_ = 0;
  for (auto& [route, accounts] : routes_.in_order()) {
    accounts.erase_if(is_stale);
    accounts_ += accounts.size();
  }
  routes_.erase_if([](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tallymesh::routing
