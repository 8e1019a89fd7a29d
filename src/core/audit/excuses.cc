#include "audit/excuses.h"

namespace tallymesh::audit {
namespace {

constexpr size_t kMostRemembered = 4096;
constexpr Duration kTimeGrain = 25ms;

// Whatever their order of arrival. Counted as they come, one in the middle would hide two, and a nearer router, which
// sees more, could count less.
size_t most_apart(const std::set<Instant>& times, Duration spacing) {
  size_t count = 0;
  for (auto time = times.begin(); time != times.end(); time = times.lower_bound(*time + spacing)) ++count;
  return count;
}

void remember(std::set<Instant>& times, Instant time) {
  times.insert(time - time.time_since_epoch() % kTimeGrain);
  times.erase(times.begin(), times.lower_bound(*times.rbegin() - limits::kOccasionWindow));
}

}  // namespace

// If the nearer routers are correct, they have seen every occasion that we have, and act first. If they do not, they
// are accomplices: at most k in a row.
void Excuses::hold_against(std::span<const RouterId> path, Occasion occasion, std::string_view why, Duration waited) {
  const size_t links_beyond = path.size() - 2;
  if (links_beyond > context_.self.certificate.max_adjacent) return;
  const Route key(path.begin(), path.end());
  if (context_.is_excluded(path) || (grievances_.size() >= kMostRemembered && !grievances_.contains(key))) return;
  if (!were_nearer_routers_up(path, occasion.arrived - limits::kSettling)) return;
  if (links_beyond > 1 && may_have_hidden_a_failure(path.last(2), occasion.arrived - limits::kSettling)) return;
  Grievance& grievance = grievances_[key];
  remember(grievance.stamps, occasion.stamped);
  remember(grievance.arrivals, occasion.arrived);
  grievance.why = why;
  // Only stamps are the same at every router, so those further off count them. They wait for one more, in case a nearer
  // router did not yet know the link to be up, and because a faulty ingress can stamp one moment as three.
  const Duration spacing = limits::kOccasionSpacing + links_beyond * limits::kSpacingPerHop;
  const bool is_due = most_apart(grievance.stamps, spacing) > limits::kOccasionsToAct ||
                      (links_beyond == 0 && most_apart(grievance.arrivals, spacing) >= limits::kOccasionsToAct);
  if (!is_due) return;
  const Duration patience =
      std::max<Duration>(limits::kPatiencePerHop * static_cast<int64_t>(links_beyond) - waited, 0s);
  grievance.act_at = std::min(grievance.act_at, context_.clock.now() + patience);
}

// Only a router's last word is relayed, so two faulty ends can show their link down to a nearer router and not to us.
bool Excuses::may_have_hidden_a_failure(std::span<const RouterId> ends, Instant since) const {
  return std::ranges::all_of(ends, [&](RouterId end) { return context_.topology.node(end).renewed > since; });
}

// One that was away has missed occasions, or its verdict has not reached us: that it has not acted then means nothing.
bool Excuses::were_nearer_routers_up(std::span<const RouterId> path, Instant since) const {
  const auto nearer = path.first(path.size() - 1);
  return !any_hop(nearer, [&](RouterId a, RouterId b) { return !context_.is_steady_since(a, b, since); });
}

// A router that lags, or has a long dead time, can keep a link up for seconds after its far end has died. That is a
// failure and no excuse. The occasions stay counted, as they do at the routers behind us.
bool Excuses::close_if_dead(RouterId neighbor) {
  link::Link* link = context_.links.find(neighbor);
  if (!link || !link->session() || context_.clock.now() - link->session()->heard() < limits::kIdleDeadTime)
    return false;
  link->close("it fell silent");
  return true;
}

void Excuses::act_on_grievances() {
  const Instant now = context_.clock.now();
  const bool has_stalled = now - std::exchange(looked_at_, now) >= limits::kStall;
  const link::Strain& strain = context_.links.strain();
  const bool may_be_our_fault = strain.is_overloaded() && strain.has_lagged_since(now - limits::kOverloadMemory);
  for (auto& [path, grievance] : grievances_) {
    if (grievance.act_at <= now && path.size() == 2 && close_if_dead(path[1])) grievance.act_at = Instant::max();
  }
  std::erase_if(grievances_, [&](const auto& entry) {
    const auto& [path, grievance] = entry;
    if (context_.is_excluded(path) || !were_nearer_routers_up(path, now)) return true;
    if (has_stalled && grievance.act_at != Instant::max()) return true;  // we have not heard who acted meanwhile
    if (grievance.act_at <= now && !may_be_our_fault) declare(path[1], grievance.why);
    return grievance.act_at <= now || *grievance.arrivals.rbegin() < now - limits::kOccasionWindow;
  });
}

bool Excuses::is_beyond_provoking(RouterId maker, RouterId asker) {
  auto& askers = put_off_[maker];
  const size_t times = askers[asker].add(context_.clock.now());
  const size_t witnesses = std::ranges::count_if(askers, [&](const auto& one) { return one.second.count() >= times; });
  return witnesses > context_.self.certificate.max_compromised;
}

void Excuses::poll() {
  const Instant now = context_.clock.now();
  if (!context_.links.caught_up()) return;
  act_on_grievances();
  if (!period_.due(now)) return;
  for (auto& [maker, askers] : put_off_) {
    std::erase_if(askers, [&](const auto& asker) { return !asker.second.any_since(now - limits::kOccasionWindow); });
  }
  std::erase_if(put_off_, [](const auto& maker) { return maker.second.empty(); });
}

void Excuses::declare(RouterId neighbor, std::string_view why) {
  context_.ledger.declare({context_.self.id(), neighbor}, verdict::Verdict::kLossy, why);
}

}  // namespace tallymesh::audit
