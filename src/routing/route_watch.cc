#include "routing/route_watch.h"

#include <fmt/format.h>

#include <cmath>

namespace tallymesh::routing {
namespace {

constexpr size_t kMostAccounts = 1 << 16;
constexpr size_t kMovesAtOnce = 3;  // each is a path search; the customers that lose most go first
constexpr Duration kHotTime = 5s;
constexpr Duration kMoveSpacing = 500ms;  // and as much again at random, so that ingresses do not move in step
constexpr Penalty kMostPercent = 16;

}  // namespace

void RouteWatch::observe(const Route& route, std::span<const Outcome> outcomes) {
  const auto is_loss = [](const Outcome& outcome) { return outcome.fate != Outcome::Fate::kArrived; };
  if (!routes_.contains(route) && std::ranges::none_of(outcomes, is_loss)) return;
  Accounts& accounts = routes_[route];
  for (const Outcome& outcome : outcomes) {
    if (is_loss(outcome) && accounts_ < kMostAccounts) accounts_ += accounts.try_emplace(outcome.customer).second;
  }
  for (const Outcome& outcome : outcomes) {
    const auto found = accounts.find(outcome.customer);
    if (found == accounts.end()) continue;
    Account& account = found->second;
    if (account.faded != clock_.now()) fade(account);
    account.sent += 1;
    account.quarters |= 1 << outcome.quarter;
    if (is_loss(outcome)) charge(route, outcome, account);
  }
}

void RouteWatch::fade(Account& account) const {
  const Duration elapsed = clock_.now() - std::exchange(account.faded, clock_.now());
  const auto factor = static_cast<float>(std::exp2(-seconds(elapsed) / seconds(limits::kWatchHalfLife)));
  account.sent *= factor;
  account.lost *= factor;
  account.lost_to_congestion *= factor;
}

void RouteWatch::charge(const Route& route, const Outcome& outcome, Account& account) {
  const Instant now = clock_.now();
  account.lost += 1;
  if (outcome.fate == Outcome::Fate::kCongestion) {
    account.lost_to_congestion += 1;
    account.droppers |= uint64_t{1} << outcome.dropped_at;
    hot_[link_between(route[outcome.dropped_at], route[outcome.dropped_at + 1])] = now;
  }
  if (now - account.last_loss < limits::kOccasionSpacing) return;
  account.last_loss = now;
  account.occasions = std::min<size_t>(account.occasions + 1, limits::kOccasionsToAct);
  if (account.occasions == limits::kOccasionsToAct && now >= account.next_try) {
    candidates_.push_back({account.lost, route, outcome.customer});
  }
}

void RouteWatch::poll() {
  if (sweeps_.due(clock_.now())) forget();
  if (!moves_.due(clock_.now())) return;
  std::ranges::stable_sort(candidates_, std::greater(), &Candidate::lost);
  size_t tries = 0;
  for (const Candidate& candidate : std::exchange(candidates_, {})) {
    Account& account = routes_[candidate.route][candidate.customer];
    if (account.lost <= limits::kWatchedLoss * account.sent || account.quarters == 0) continue;
    try_move(candidate, account);
    if (++tries == kMovesAtOnce) break;
  }
}

// Congestion moves one quarter of the flows, away from the routers that dropped them. Any other loss has no known
// place, and moves them all to a route that shares as little as possible.
void RouteWatch::try_move(const Candidate& candidate, Account& account) {
  const Route& route = candidate.route;
  const double rate = account.lost / account.sent;
  const bool congestion = 2 * account.lost_to_congestion > account.lost;
  Incident incident{route,
                    {},
                    kNoted * std::min(kMostPercent, static_cast<Penalty>(100 * rate) + 1),
                    0,
                    fmt::format("it lost {:.1f}%{}", 100 * rate, congestion ? " to congestion" : "")};
  for (size_t position = 0; position + 1 < route.size(); ++position) {
    if (congestion ? account.droppers >> position & 1 : position > 0) incident.suspects.push_back(route[position]);
  }
  std::vector<Quarter> quarters;
  for (Quarter quarter = 0; quarter < kQuarters; ++quarter) {
    const bool is_here = table_.route(route.back(), candidate.customer, quarter) == route;
    if (is_here && (!congestion || account.quarters >> quarter & 1)) quarters.push_back(quarter);
  }
  if (quarters.empty()) return;
  if (congestion) quarters = {quarters[random_.below(quarters.size())]};
  std::vector<LinkId> hot;
  hot.reserve(hot_.size());
  for (const auto& [link, when] : hot_) hot.push_back(link);
  const bool moved = table_.move(candidate.customer, quarters, std::move(incident), hot);
  account.failed_tries = moved ? 0 : std::min(account.failed_tries + 1, 4);
  const Duration pause = kMoveSpacing * (1 << account.failed_tries);
  account.next_try = clock_.now() + pause + Duration(random_.below(pause.count()));
}

void RouteWatch::forget() {
  const Instant now = clock_.now();
  std::erase_if(hot_, [&](const auto& link) { return now - link.second > kHotTime; });
  accounts_ = 0;
  for (auto route = routes_.begin(); route != routes_.end();) {
    absl::erase_if(route->second,
                   [&](const auto& entry) { return now - entry.second.last_loss > limits::kOccasionWindow; });
    accounts_ += route->second.size();
    route->second.empty() ? routes_.erase(route++) : void(++route);
  }
}

}  // namespace tallymesh::routing
