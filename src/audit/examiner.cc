#include "audit/examiner.h"

namespace tallymesh::audit {
namespace {

// For each suspect. 1,500 copies expect 30 strikes from a 2% attacker; most suspects are innocent, and get no more.
constexpr int64_t kFirstCopies = 1500;
constexpr int64_t kMoreCopies = 5000;
constexpr int64_t kCopiesAfterConviction = 300;  // for the others: enough to show an accomplice
constexpr double kCopiesPerSecond = 400;
constexpr double kShareOfCapacity = 0.25;
constexpr double kTypicalPacketBits = 8 * 400;
constexpr Duration kLongest = 3min;
constexpr Duration kSearchPause = 2s;
constexpr size_t kMostExaminations = 4;
constexpr size_t kMostRoutesLeft = 4;

}  // namespace

Examiner::Suspect::Suspect() : copies_left(kFirstCopies), rate(kCopiesPerSecond, kCopiesPerSecond / 20) {}

bool Examiner::Suspect::take_copy(Instant now) {
  if (copies_left == 0 || !rate.take(now)) return false;
  --copies_left;
  return true;
}

void Examiner::examine(const Route& route, std::span<const CustomerId> victims, std::span<const RouterId> suspects) {
  if (table_.observe_only() || (examinations_.size() == kMostExaminations && !examinations_.contains(route.back()))) {
    return;
  }
  const auto [found, is_new] = examinations_.try_emplace(route.back());
  Examination& examination = found->second;
  if (is_new) examination.until = context_.clock.now() + kLongest;
  examination.victims.insert(victims.begin(), victims.end());
  std::vector<Route>& left = examination.suspects[route.front()].routes;
  if (left.size() < kMostRoutesLeft && std::ranges::count(left, route) == 0) left.push_back(route);
  for (const RouterId router : suspects) {
    if (router != route.front() && router != route.back()) examination.suspects.try_emplace(router);
  }
}

void Examiner::encourage(std::span<const RouterId> routers) {
  for (auto& [egress, examination] : examinations_) {
    for (auto& [router, suspect] : examination.suspects) {
      // The first finding only made it a suspect.
      if (std::ranges::count(routers, router) > 0 && suspect.turn > 0) suspect.copies_left = kMoreCopies;
    }
  }
}

void Examiner::on_conviction(RouterId culprit) {
  for (auto& [egress, examination] : examinations_) {
    if (!examination.suspects.contains(culprit)) continue;
    for (auto& [router, suspect] : examination.suspects) {
      if (!context_.ledger.excluded().is_in_accusation(router)) {
        suspect.copies_left = std::min(suspect.copies_left, kCopiesAfterConviction);
      }
    }
  }
}

void Examiner::poll() {
  for (auto& [egress, examination] : examinations_) plan(egress, examination);
  std::erase_if(examinations_, [&](const auto& entry) {
    const auto is_done = [](const auto& suspect) { return suspect.second.routes.empty(); };
    return context_.clock.now() > entry.second.until || std::ranges::all_of(entry.second.suspects, is_done);
  });
}

void Examiner::plan(RouterId egress, Examination& examination) {
  const routing::Avoid& common = table_.common();
  for (auto& entry : examination.suspects) {
    const RouterId router = entry.first;
    Suspect& suspect = entry.second;  // Clang 14 cannot capture a structured binding
    const size_t spent = std::erase_if(suspect.routes, [&](const Route& route) {
      return suspect.copies_left == 0 || !routing::is_up(context_.topology, route) ||
             common.of(route) >= routing::kLossy;
    });
    if (router == context_.self.id() || suspect.copies_left == 0 || common.of(router) >= routing::kLossy) continue;
    if (spent > 0 || context_.clock.now() >= suspect.next_search) add_routes(egress, examination, router, suspect);
  }
}

// f + 1 routes that differ in how they enter or leave the suspect, and that pass no other suspect if they can.
void Examiner::add_routes(RouterId egress, const Examination& examination, RouterId router, Suspect& suspect) {
  suspect.next_search = context_.clock.now() + kSearchPause;
  const auto neighbors_on = [&](const Route& route) {
    const auto at = std::ranges::find(route, router);
    return std::pair(*std::prev(at), *std::next(at));
  };
  while (suspect.routes.size() <= context_.self.certificate.max_compromised) {
    routing::Avoid avoid = table_.common();
    for (const auto& [other, unused] : examination.suspects) avoid.add(other, routing::kShared);
    for (const Route& route : suspect.routes) {
      avoid.add(router, neighbors_on(route).first, routing::kPercent);
      avoid.add(router, neighbors_on(route).second, routing::kSuspect);
    }
    Route route = join(context_.self.id(), router, egress, avoid);
    if (route.empty()) {
      route = join(egress, router, context_.self.id(), avoid);
      std::ranges::reverse(route);
    }
    if (route.empty() || std::ranges::count(suspect.routes, neighbors_on(route), neighbors_on) > 0) return;
    suspect.routes.push_back(std::move(route));
    suspect.rate = copy_rate(suspect.routes);
  }
}

// Copies must not become the congestion that hides the next strike.
Budget Examiner::copy_rate(std::span<const Route> routes) const {
  double rate = kCopiesPerSecond;
  for (const Route& route : routes) {
    const auto capacity = static_cast<double>(routing::capacity_of(context_.topology, route));
    rate = std::min(rate, static_cast<double>(routes.size()) * kShareOfCapacity * capacity / kTypicalPacketBits);
  }
  return {rate, std::max(rate / 20, 2.0)};
}

Route Examiner::join(RouterId from, RouterId through, RouterId to, routing::Avoid avoid) const {
  avoid.add(to, routing::kBarred);
  Route route = table_.search(from, through, avoid);
  for (const RouterId passed : route) avoid.add(passed, routing::kBarred);
  const Route rest = route.empty() ? Route() : table_.search(through, to, avoid);
  if (rest.empty() || route.size() + rest.size() - 1 > wire::kMaxRoute) return {};
  route.insert(route.end(), rest.begin() + 1, rest.end());
  return table_.common().of(route) < routing::kLossy ? route : Route();
}

}  // namespace tallymesh::audit
