#include "audit/inquest.h"

#include <numeric>

namespace tallymesh::audit {
namespace {

constexpr size_t kMostCases = 2048;
constexpr size_t kMostVictims = 256;
constexpr Duration kUnconfirmedMemory = 20s;
constexpr Duration kConfirmedMemory = 24h;
constexpr Duration kTraceSpacing = 200ms;  // on one route: the first answer usually makes the others needless
constexpr size_t kTracesPerOccasion = 3;
constexpr Duration kSurplusSpacing = limits::kOccasionSpacing / 2;
constexpr size_t kMostToTrace = 8;
constexpr Duration kFailureWindow = 15s;  // honest failures on the way to one egress are further apart

}  // namespace

std::vector<CustomerId> Inquest::Case::customers() const {
  std::vector<CustomerId> all;
  all.reserve(victims.size());
  for (const auto& [customer, harm] : victims) all.push_back(customer);
  return all;
}

void Inquest::on_damage(const Route& route, const tally::Damage& damage) {
  if (cases_.size() >= kMostCases && !cases_.contains(route)) {
    const auto by_worth = [](const auto& entry) {
      return std::pair(entry.second.is_confirmed, entry.second.last_damage);
    };
    cases_.erase(std::ranges::min_element(cases_, {}, by_worth));
  }
  Case& known = cases_[route];
  const Instant now = known.last_damage = context_.clock.now();
  if (!damage.sender.is_copy &&
      (known.victims.size() < kMostVictims || known.victims.contains(damage.sender.customer))) {
    Harm& harm = known.victims.try_emplace(damage.sender.customer, Harm{.first = now}).first->second;
    harm.packets[static_cast<size_t>(damage.kind)] += damage.count;
    harm.last = now;
    harm.bucket = damage.sender.bucket;
  }
  known.saw_malice |= damage.kind != tally::Damage::Kind::kDropped;
  if (const auto hop = accused_hop(route)) react(route, known, hop, "a link on it was accused");
  if (damage.kind !=
      tally::Damage::Kind::kDropped) {  // never happens between correct routers; the egress is asking where
    react(route, known, std::nullopt, "packets came forged, altered or twice");
  } else {
    keep_for_tracing(known, damage);
  }
}

// Only losses that will count as separate occasions at every router that may have to act, and the earliest of those.
// More while excuses are being counted: colluders take turns to make them, and each link has its own count.
void Inquest::keep_for_tracing(Case& known, const tally::Damage& damage) const {
  Duration apart = limits::kOccasionSpacing + limits::kSpacingPerHop * context_.self.certificate.max_adjacent + 50ms;
  if (known.is_confirmed && !known.is_proven) apart /= kTracesPerOccasion;
  const auto is_close = [&](wire::StampTime other) {
    return std::chrono::abs(wire::between(damage.time, other)) < apart;
  };
  if (std::ranges::any_of(known.traced, is_close)) return;
  const auto close = std::ranges::find_if(known.to_trace, is_close, &tally::Damage::time);
  if (close == known.to_trace.end()) {
    if (known.to_trace.size() < kMostToTrace) known.to_trace.push_back(damage);
  } else if (damage.sequence > close->sequence && age_of(*close) > context_.trace_age() - 1s) {
    *close = damage;  // logs will hold it longer
  }
}

Duration Inquest::age_of(const tally::Damage& damage) const {
  const MeshTime now = context_.clock.mesh();
  return now - wire::nearest(damage.time, now);
}

// The egress's own trace is often quicker than its report, so the verdict may come before the damage is known here.
std::optional<size_t> Inquest::accused_hop(const Route& route) const {
  return find_hop(route, [&](RouterId a, RouterId b) { return context_.ledger.excluded().is_accused(a, b); });
}

void Inquest::on_silence(const Route& route) {
  if (const auto found = cases_.find(route); found != cases_.end()) {
    react(route, found->second, std::nullopt, "the egress's reports stopped");
  }
}

// A link that is down needs no excuse, and traffic goes round it, often through the same router. One that fails a
// link after each strike is left only by remembering the failures. routing/flaps counts them by link, for every router;
// here they count by egress, whichever links they were, and only if they cost us packets.
void Inquest::on_link_failure(const Route& route, size_t hop) {
  if (context_.links.strain().is_overloaded()) return;  // links then fail everywhere, and each detour costs a search
  const Instant now = context_.clock.now();
  Occasions& failures = failures_.try_emplace(route.back(), limits::kOccasionSpacing, kFailureWindow).first->second;
  if (failures.any_since(now - limits::kOccasionSpacing) || failures.add(now) < limits::kOccasionsToAct) return;
  listener_.on_suspicion(route, suspects_near(route, hop), "links on the way keep failing");
}

void Inquest::on_trouble(const Route& route, size_t hop, std::string_view why) {
  examiner_.encourage(std::span(route).subspan(hop, 2));
  examiner_.keep_copying(route);
  const auto found = cases_.find(route);
  if (found == cases_.end()) return;
  Case& known = found->second;
  if (why == kContradiction && !std::exchange(known.saw_malice, true)) known.next_reaction = {};
  react(route, known, hop, why);
}

// Another router's trace may have found what harmed our traffic.
void Inquest::on_excluded(const verdict::Exclusion& exclusion) {
  if (exclusion.routers.size() > 2) return;
  const RouterId a = exclusion.routers.front().id;
  const RouterId b = exclusion.routers.back().id;
  a == b ? examiner_.on_conviction(a) : examiner_.encourage(std::array{a, b});
  for (auto& [route, known] : cases_) {
    if (context_.clock.now() - known.last_damage > kUnconfirmedMemory) continue;
    for (size_t hop = 0; hop + 1 < route.size(); ++hop) {
      if (a == b && route[hop] == a && hop > 0) known.is_confirmed = true;
      if (link_between(route[hop], route[hop + 1]) == link_between(a, b)) react(route, known, hop, exclusion.detail);
    }
  }
}

void Inquest::react(const Route& route, Case& known, std::optional<size_t> hop, std::string_view why) {
  // An overload loses packets on every route, and would have every ingress examine every suspect.
  if (context_.links.strain().is_overloaded() && !known.saw_malice) return;
  const Instant now = context_.clock.now();
  // A mere excuse may be a fault's. Copies along the route itself settle that, before any are spent on suspects.
  const bool is_proven = hop && context_.is_excluded(route);
  const bool is_news = hop && (hop != known.located || is_proven != known.is_proven);
  if (known.victims.empty() || (now < known.next_reaction && !is_news)) return;
  known.is_confirmed = true;
  known.next_reaction = now + kUnconfirmedMemory;
  if (hop) known.located = hop;
  if (hop) known.is_proven = is_proven;
  std::vector<RouterId> suspects = hop ? suspects_near(route, *hop) : std::vector<RouterId>();
  examiner_.examine(route, known.customers(), is_proven ? suspects : std::vector<RouterId>(), known.saw_malice);
  listener_.on_suspicion(route, std::move(suspects), why);
}

// Up to k routers in a row can agree on where the trouble shall seem to lie.
std::vector<RouterId> Inquest::suspects_near(const Route& route, size_t hop) const {
  const size_t reach = std::max<size_t>(context_.self.certificate.max_adjacent, 1) - 1;
  const size_t first = hop == 0 ? 0 : std::max(hop - std::min(hop, reach), size_t{1});
  return {route.begin() + first, route.begin() + std::min(hop + 2 + reach, route.size() - 1)};
}

// A route is never used again once it is accused or convicted. A lossy one may be, and may still hide a liar.
bool Inquest::is_barred(const Route& route) const { return context_.ledger.excluded().bars(route); }

// Even on a barred route: its ingress may be kept from hearing of that, by a second attacker.
void Inquest::on_surplus(const wire::Packet& packet) {
  const Instant now = context_.clock.now();
  const Route route = packet.stamp.route.copy();
  if (surplus_asked_.contains(route)) return;
  if (!surplus_traces_.take(now, limits::traces_worth(route.size()))) return;
  surplus_asked_[route] = now;
  tracer_.ask(pb::SURPLUS, packet.bytes);
}

void Inquest::poll() {
  const Instant now = context_.clock.now();
  std::erase_if(surplus_asked_, [&](const auto& asked) { return now - asked.second > kSurplusSpacing; });
  std::erase_if(cases_, [&](const auto& entry) {
    return now - entry.second.last_damage > (entry.second.is_confirmed ? kConfirmedMemory : kUnconfirmedMemory);
  });
  // The route that has waited longest goes first. In an overload so many wait that an examination would never end.
  const bool copies_first = context_.links.strain().is_overloaded();
  while (missing_traces_.has_room(now)) {
    const auto turn = [&](const auto& entry) {
      const Case& known = entry.second;
      if (known.to_trace.empty()) return Instant::max();
      const bool is_urgent = copies_first && known.to_trace.front().sender.is_copy && known.next_trace <= now;
      return is_urgent && examiner_.is_examining(entry.first.back()) ? Instant::min() : known.next_trace;
    };
    const auto next = std::ranges::min_element(cases_, {}, turn);
    if (next == cases_.end() || turn(*next) > now) return;
    trace(next->first, next->second);
  }
}

void Inquest::trace(const Route& route, Case& known) {
  const auto oldest = std::ranges::min_element(known.to_trace, {}, &tally::Damage::sequence);
  const tally::Damage damage = *oldest;
  known.to_trace.erase(oldest);
  if (is_barred(route) || age_of(damage) > context_.trace_age()) return;
  if (known.traced.size() == kMostToTrace) known.traced.erase(known.traced.begin());
  known.traced.push_back(damage.time);
  known.next_trace = context_.clock.now() + kTraceSpacing;
  missing_traces_.spend(limits::traces_worth(route.size()) *
                        (context_.links.strain().is_overloaded() ? limits::kOverloadPatience : 1));
  Buffer stamp;
  wire::Stamp::put(stamp, route, damage.run, damage.sequence, damage.time, damage.sender.ecn_capable);
  tracer_.ask(pb::MISSING, stamp);
  if (context_.links.strain().is_overloaded() || !is_young(route) || ++known.traces_while_young < 2) return;
  examiner_.examine(route, known.customers(), {});
  examiner_.keep_copying(route);
}

// No excuse is held against a link that has just come up. The victims may have left by the time that one would be, so
// only copies can still show it.
bool Inquest::is_young(const Route& route) const {
  const Instant since = context_.clock.now() - limits::kSettling - context_.interval;
  return any_hop(route, [&](RouterId a, RouterId b) { return !context_.is_steady_since(a, b, since); });
}

std::vector<std::tuple<Route, CustomerId, Inquest::Harm>> Inquest::worst_harm(size_t most) const {
  std::vector<std::tuple<Route, CustomerId, Harm>> all;
  for (const auto& [route, known] : cases_) {
    if (!known.is_confirmed) continue;
    for (const auto& [customer, harm] : known.victims) all.emplace_back(route, customer, harm);
  }
  std::ranges::stable_sort(all, std::greater(), [](const auto& entry) {
    const auto& packets = std::get<Harm>(entry).packets;
    return std::accumulate(packets.begin(), packets.end(), uint64_t{0});
  });
  all.resize(std::min(all.size(), most));
  return all;
}

}  // namespace tallymesh::audit
