#include "control/audit/copy_tester.h"

namespace tallymesh::audit {
namespace {

// More than the costs of a route's links, and less than to come to a suspect from the same neighbour again.
constexpr routing::Penalty kTaken = routing::kPercent / 64;
// Routers that the searches of one poll may pass: 3 to 8 ms. A victim does not wait for RouteTable::has_time, so this
// comes on top.
constexpr size_t kSearchWork = 12'800;
// For an ingress that has seen no malice itself. A large one has lost some packet across every accused link, and has
// the least time to spare.
constexpr size_t kBystandersSearchWork = kSearchWork / 8;
constexpr int kMaliceWeight = 2;

// So long after an accusation, quick copies take twice their share of a link. Most routes round a suspect have a thin
// link that is idle, and that sets the time to name it. See journal/runs/where-the-time-goes.md.
constexpr Duration kHaste = 1s;

}  // namespace

CopyTester::Copies CopyTester::copies(RouterId egress, CustomerId customer, size_t bytes) {
  const auto found = copy_tests_.find(egress);
  if (found == copy_tests_.end()) return {};
  const bool is_victim = found->second.victims.contains(customer) || found->second.victims.contains(kAllCustomers);
  copies_.clear();
  if (found->second.harmed_length > 0) bytes = found->second.harmed_length;
  // Suspects share links, so they take turns at going first.
  auto& suspects = found->second.suspects;
  const auto first = std::next(suspects.begin(), static_cast<ptrdiff_t>(found->second.turn % suspects.size()));
  for (auto at = first; at != suspects.end(); ++at) copy_through(at->second, bytes, is_victim);
  for (auto at = suspects.begin(); at != first; ++at) copy_through(at->second, bytes, is_victim);
  found->second.turn += !copies_.empty();
  return {copies_, bytes};
}

// An accused link carries nothing, so a victim of a packet a second would leave the liar unnamed for minutes. Others
// get only the quick copies that it has left over: the liar may pick on the victim, which keeps all the rest.
bool CopyTester::takes_stand_ins(const Suspect& suspect) const {
  return suspect.accused_since && suspect.quick_left > 0 &&
         context_.clock.now() - *suspect.accused_since > limits::kVictimsGoFirst;
}

// At most one on each route, so that its traffic looks like the victim's own.
void CopyTester::copy_through(Suspect& suspect, size_t bytes, bool is_victim) {
  if (!is_victim && !takes_stand_ins(suspect)) return;
  const size_t first = suspect.turn;
  for (size_t tried = 0; tried < suspect.routes.size(); ++tried) {
    const Route& route = suspect.routes[(first + tried) % suspect.routes.size()];
    if (suspect.copies_left == 0 || !suspect.rate.has_room(context_.clock.now())) return;
    const bool is_quick = suspect.accused_since && suspect.quick_left > 0;
    if (!take_room(route, bytes, is_quick && context_.clock.now() < *suspect.accused_since + kHaste)) continue;
    suspect.rate.spend(is_quick ? limits::kCopiesPerSecond / limits::kQuickCopiesPerSecond : 1);
    --(is_quick ? suspect.quick_left : suspect.copies_left);
    ++suspect.turn;
    copies_.push_back(&route);
  }
}

// Copies must not crowd out the victim, nor become the congestion that hides the next strike. A thin link has no slack
// for their headers, so there those count too.
bool CopyTester::take_room(const Route& route, size_t bytes, bool is_hasty) {
  absl::InlinedVector<TokenBucket*, 12> budgets;
  size_t headers = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    const uint64_t capacity = routing::capacity_of(context_.topology, route[hop - 1], route[hop]);
    if (capacity == 0) continue;
    const double share = limits::kCopiesShare * static_cast<double>(capacity) / 8;
    budgets.push_back(&room_.try_emplace(link_between(route[hop - 1], route[hop]), share, share / 10).first->second);
    if (!budgets.back()->has_room(context_.clock.now())) return false;
    if (static_cast<double>(capacity) / 8 * seconds(limits::kQueueTime) < limits::kLeastStanding)
      headers = wire::packet_overhead(route.size());
  }
  for (TokenBucket* budget : budgets) budget->spend(static_cast<double>(bytes + headers) / (is_hasty ? 2 : 1));
  return true;
}

// One fault can open many copy tests, and those of thin victims last for minutes. They must not shield a liar.
bool CopyTester::make_room(int weight) {
  if (copy_tests_.size() < limits::kMostCopyTests) return true;
  const auto claim = [&](const auto& one) { return is_idle(one.second) ? -1 : one.second.weight; };
  const auto weakest = std::ranges::min_element(copy_tests_, {}, claim);
  if (claim(*weakest) >= weight) return false;
  copy_tests_.erase(weakest);
  return true;
}

void CopyTester::examine(const Route& route, std::span<const CustomerId> victims, std::span<const RouterId> suspects,
                         size_t harmed_length, bool saw_malice) {
  const int weight = (saw_malice ? kMaliceWeight : 0) + (suspects.empty() ? 0 : 1);
  std::erase_if(copy_tests_, [&](const auto& one) { return one.first == route.back() && one.second.is_retrial(); });
  if (table_.observe_only() || !(copy_tests_.contains(route.back()) || make_room(weight))) return;
  const auto [found, is_new] = copy_tests_.try_emplace(route.back());
  CopyTest& copy_test = found->second;
  if (is_new) copy_test.until = context_.clock.now() + limits::kLongestCopyTest;
  copy_test.last_routed = context_.clock.now();
  copy_test.weight = std::max(copy_test.weight, weight);
  if (harmed_length > 0) copy_test.harmed_length = harmed_length;
  copy_test.victims.insert(victims.begin(), victims.end());
  std::vector<Route>& left = copy_test.suspects[route.front()].routes;
  if (left.size() <= context_.ledger.f() && std::ranges::count(left, route) == 0) left.push_back(route);
  for (const RouterId router : suspects) {
    if (router != route.front() && router != route.back()) copy_test.suspects.try_emplace(router);
  }
}

bool CopyTester::retry(const Route& route, std::span<const CustomerId> victims, size_t harmed_length) {
  if (table_.observe_only() || is_examining(route.back()) || copy_tests_.size() >= limits::kMostCopyTests) return false;
  examine(route, victims, {}, harmed_length, false);
  copy_tests_.at(route.back()).weight = -1;
  return true;
}

bool CopyTester::is_retrying(const Route& route) const {
  const auto found = copy_tests_.find(route.back());
  return found != copy_tests_.end() && found->second.is_retrial() &&
         std::ranges::count(found->second.suspects.at(route.front()).routes, route) > 0;
}

bool CopyTester::is_testing_a_suspect(const Route& route) const {
  const auto found = copy_tests_.find(route.back());
  return found != copy_tests_.end() && std::ranges::any_of(found->second.suspects, [&](const auto& one) {
           return one.first != route.front() && std::ranges::count(one.second.routes, route) > 0;
         });
}

void CopyTester::encourage(std::span<const RouterId> routers) {
  for (auto& [egress, copy_test] : copy_tests_) {
    if (copy_test.is_retrial()) continue;
    for (auto& [router, suspect] : copy_test.suspects) {
      // The first finding only made it a suspect.
      if (std::ranges::count(routers, router) > 0 && suspect.turn > 0) suspect.copies_left = limits::kCopies;
    }
  }
}

void CopyTester::keep_copying(const Route& route) {
  const auto copy_test = copy_tests_.find(route.back());
  if (copy_test == copy_tests_.end() || copy_test->second.is_retrial()) return;
  Suspect& left = copy_test->second.suspects[route.front()];
  if (std::ranges::count(left.routes, route) > 0) left.copies_left = limits::kCopies;
}

void CopyTester::poll() {
  // The trouble that a convicted router meets is the mesh's answer to it, and no sign of another culprit.
  if (context_.ledger.excluded().is_convicted(context_.self.id())) copy_tests_.clear();
  if (copy_tests_.empty()) room_.clear();
  work_before_ = table_.work();
  for (auto& [egress, copy_test] : copy_tests_) plan(egress, copy_test);
  std::erase_if(copy_tests_, [&](const auto& entry) {
    return context_.clock.now() > entry.second.until || (is_idle(entry.second) && !is_unfinished(entry.second));
  });
}

bool CopyTester::is_idle(const CopyTest& copy_test) const {
  return context_.clock.now() > copy_test.last_routed + 3 * limits::kSearchPause;
}

// An accused link carries nothing that could open the case again. So it waits out an outage, or a suspect that hides.
bool CopyTester::is_unfinished(const CopyTest& copy_test) const {
  return std::ranges::any_of(copy_test.suspects,
                             [&](const auto& one) { return one.second.copies_left > 0 && is_accused(one.first); });
}

// A conviction explains every finding that holds the culprit. Who stands in no other accusation is examined no further.
void CopyTester::dismiss_bystanders(CopyTest& copy_test) const {
  const verdict::ExcludedSet& excluded = context_.ledger.excluded();
  const auto is_convicted = [&](const auto& one) { return excluded.is_convicted(one.first); };
  if (std::ranges::none_of(copy_test.suspects, is_convicted)) return;
  std::erase_if(copy_test.suspects, [&](const auto& one) {
    return one.first != context_.self.id() && !excluded.is_in_accusation(one.first);
  });
}

bool CopyTester::is_accused(RouterId suspect) const {
  return suspect != context_.self.id() && context_.ledger.excluded().is_in_accusation(suspect);
}

// Copies leave alone what is lossy, unless that is on trial, or the suspect is accused too: it is still to be named.
// They leave a drain or an order alone only if the traffic does, or a dropper on the only way would plead one.
routing::Penalty CopyTester::limit_for(RouterId egress, const CopyTest& copy_test, RouterId suspect) const {
  return is_accused(suspect) || copy_test.is_retrial() ? routing::kBarred
                                                       : routing::kDrained + table_.drains_toward(egress);
}

bool CopyTester::may_use(const Route& route, const CopyTest& copy_test, RouterId suspect) const {
  return table_.common().of(route) < limit_for(route.back(), copy_test, suspect) &&
         !context_.ledger.has_gathered_on(route) && !table_.is_drained_without_need(route);
}

void CopyTester::plan(RouterId egress, CopyTest& copy_test) {
  dismiss_bystanders(copy_test);
  if (is_idle(copy_test) && table_.distance_to(egress) >= routing::kBarred)
    copy_test.until = context_.clock.now() + limits::kLongestCopyTest;
  for (const bool accused : {true, false}) {  // a poll may not have the searches for all
    for (auto& [router, suspect] : copy_test.suspects) {
      if (is_accused(router) == accused) tend(egress, copy_test, router, suspect);
    }
  }
  const auto has_routes = [](const auto& suspect) { return !suspect.second.routes.empty(); };
  if (std::ranges::any_of(copy_test.suspects, has_routes)) copy_test.last_routed = context_.clock.now();
}

void CopyTester::tend(RouterId egress, const CopyTest& copy_test, RouterId router, Suspect& suspect) {
  if (!is_accused(router))
    suspect.accused_since.reset();
  else if (!suspect.accused_since)
    suspect.accused_since = context_.clock.now();
  const size_t spent = std::erase_if(suspect.routes, [&](const Route& route) {
    return suspect.copies_left == 0 || !routing::is_up(context_.topology, route) || !may_use(route, copy_test, router);
  });
  if (router == context_.self.id() || suspect.copies_left == 0 ||
      table_.common().of(router) >= limit_for(egress, copy_test, router))
    return;
  if (spent > 0 || context_.clock.now() >= suspect.next_search) add_routes(egress, copy_test, router, suspect);
}

// f + 1 routes that differ in how they enter or leave the suspect, and that pass no other suspect if they can. Quick
// copies get some more, so that a conviction does not wait for the unluckiest.
void CopyTester::add_routes(RouterId egress, const CopyTest& copy_test, RouterId router, Suspect& suspect) {
  suspect.next_search = context_.clock.now() + limits::kSearchPause;
  const auto neighbors_on = [&](const Route& route) {
    const auto at = std::ranges::find(route, router);
    return std::pair(*std::prev(at), *std::next(at));
  };
  const size_t spare = suspect.accused_since && suspect.quick_left > 0 ? (context_.ledger.f() + 1) / 2 : 0;
  const size_t most_work = copy_test.weight >= kMaliceWeight ? kSearchWork : kBystandersSearchWork;
  while (suspect.routes.size() <= context_.ledger.f() + spare) {
    if (table_.work() >= work_before_ + most_work) {
      suspect.next_search = context_.clock.now();
      return;
    }
    routing::Avoid avoid = table_.common();
    for (const auto& [other, unused] : copy_test.suspects) avoid.add(other, routing::kShared);
    for (const Route& route : suspect.routes) {
      avoid.add(router, neighbors_on(route).first, routing::kPercent);
      avoid.add(router, neighbors_on(route).second, routing::kSuspect);
    }
    for (const Route& link : context_.ledger.gathered_links()) avoid.add(link, routing::kBarred);
    spare_thin_links(copy_test, avoid);
    Route route = join(context_.self.id(), router, egress, avoid);
    if (route.empty() || !may_use(route, copy_test, router))
      route = reversed(join(egress, router, context_.self.id(), avoid));
    if (route.empty() || !may_use(route, copy_test, router) ||
        std::ranges::count(suspect.routes, neighbors_on(route), neighbors_on) > 0)
      return;
    suspect.routes.push_back(std::move(route));
  }
}

// Routes that share a thin link share its room for copies, and the last accuser is found that much later.
void CopyTester::spare_thin_links(const CopyTest& copy_test, routing::Avoid& avoid) const {
  const double wanted_bps = 8 * limits::kQuickCopiesPerSecond * static_cast<double>(copy_test.harmed_length);
  for (const auto& [router, suspect] : copy_test.suspects) {
    for (const Route& route : suspect.routes) {
      for (size_t hop = 1; hop < route.size(); ++hop) {
        const auto capacity = static_cast<double>(routing::capacity_of(context_.topology, route[hop - 1], route[hop]));
        if (capacity > 0 && limits::kCopiesShare * capacity < wanted_bps) avoid.add(route[hop - 1], route[hop], kTaken);
      }
    }
  }
}

Route CopyTester::join(RouterId from, RouterId through, RouterId to, routing::Avoid avoid) const {
  avoid.add(to, routing::kBarred);
  Route route = table_.search(from, through, avoid);
  for (const RouterId passed : route) avoid.add(passed, routing::kBarred);
  const Route rest = route.empty() ? Route() : table_.search(through, to, avoid);
  if (rest.empty() || route.size() + rest.size() - 1 > wire::kMaxRoute) return {};
  route.insert(route.end(), rest.begin() + 1, rest.end());
  return route;
}

}  // namespace tallymesh::audit
