#include "control/steer/suspects.h"

namespace tallymesh::steer {
namespace {

// Those in transit; or the egress, which stands for the one link.
std::span<const RouterId> suspectable(const Route& route) {
  return std::span(route).subspan(1, std::max<size_t>(route.size() - 2, 1));
}

}  // namespace

void Suspects::Suspect::raise(const audit::Incident& incident) {
  const bool goes_on = incident.when >= raised + limits::kStrikeSpacing && incident.when < watched_until();
  const int next = std::clamp(level + goes_on, incident.suspects.empty() ? 0 : 1, limits::kMostDoublings);
  if (std::exchange(level, next) != next) raised = incident.when;
}

// It grows only if traffic has gone back and been harmed again. Most links that fail do so honestly, however often,
// but not just as the traffic returns.
void Suspects::Suspect::begin_pause(const audit::Incident& incident) {
  if (incident.when >= paused_until) {
    const bool is_relapse =
        incident.when < paused_until + (incident.is_link_failure ? limits::kStrikeSpacing : limits::kRunIdle);
    pause = is_relapse ? std::clamp(4 * pause, limits::kFirstPause, limits::kDetourTime) : limits::kFirstPause;
  }
  paused_until = std::max(paused_until, incident.when + pause);
}

routing::Penalty Suspects::Suspect::charge() const {
  if (level > 1) return (level - 1) * routing::kPersistent;
  return level == 1 ? routing::kSuspect : routing::kShared;
}

// Trouble near a router that was acquitted finds it as it was.
Suspects::Suspect& Suspects::entry_for(Known& known, const audit::Incident& incident, RouterId router, bool is_near) {
  const auto acquittal = is_near ? acquitted_.find({incident.route.back(), router}) : acquitted_.end();
  if (acquittal != acquitted_.end()) known.suspects[router] = acquitted_.extract(acquittal).mapped().before;
  return known.suspects.try_emplace(router, Suspect{.raised = incident.when}).first->second;
}

void Suspects::add(const audit::Incident& incident) {
  const Route& route = incident.route;
  Known& known = by_egress_[route.back()];
  known.why = incident.why;
  const bool is_all = route.size() == 2 || incident.suspects.empty();
  for (const RouterId router : suspectable(route)) {
    const bool is_near = is_all || std::ranges::count(incident.suspects, router) > 0;
    Suspect& suspect = entry_for(known, incident, router, is_near);
    if (!is_near && suspect.level > 0) continue;
    if (!incident.is_link_failure) {
      known.before_failure.erase(router);
    } else if (suspect.level > 0 && router != route.back()) {
      known.before_failure.try_emplace(router, incident.when, suspect);
    }
    suspect.grounds = Grounds::kIncident;
    if (is_near) suspect.raise(incident);
    if (is_near) suspect.last_found = std::max(suspect.last_found, incident.found);
    if (suspect.level > 0) suspect.begin_pause(incident);
    suspect.last_harm = std::max(suspect.last_harm, incident.when);
    suspect.route = route;
    if (incident.is_near_egress) known.egress_watched = std::max(known.egress_watched, {suspect.watched_until()});
  }
}

void Suspects::doubt(Instant now, const Route& route, RouterId router, Grounds grounds) {
  Known& known = by_egress_[route.back()];
  known.why = "a queue keeps dropping a victim's packets";
  acquitted_.erase({route.back(), router});
  Suspect& suspect = known.suspects[router];
  if (suspect.level == 0) suspect = {.level = 1, .raised = now, .last_harm = now, .route = route, .grounds = grounds};
  suspect.grounds = std::max(suspect.grounds, grounds);
}

bool Suspects::is_only_doubted(RouterId egress, RouterId router) const {
  return holds(egress, router) && by_egress_.at(egress).suspects.at(router).grounds < Grounds::kIncident;
}

bool Suspects::clear(RouterId egress, RouterId router) {
  return is_only_doubted(egress, router) &&
         forget([&](RouterId one, const Suspect& suspect) { return one == router && suspect.route.back() == egress; });
}

void Suspects::acquit(Instant now, RouterId egress, RouterId router) {
  Suspect before{.raised = now};
  if (holds(egress, router)) {
    before = by_egress_.at(egress).suspects.at(router);
    before.level = 1;
    before.paused_until = now;
  }
  acquitted_[{egress, router}] = {now, std::move(before)};
  forget([&](RouterId one, const Suspect& suspect) { return one == router && suspect.route.back() == egress; });
}

std::set<RouterId> Suspects::of(RouterId egress) const {
  std::set<RouterId> routers;
  if (!has_any(egress)) return routers;
  for (const auto& [router, suspect] : by_egress_.at(egress).suspects) routers.insert(router);
  return routers;
}

bool Suspects::is_sure_of(const Route& route) const {
  if (!has_any(route.back())) return false;
  const auto& suspects = by_egress_.at(route.back()).suspects;
  return std::ranges::any_of(suspectable(route), [&](RouterId router) {
    return suspects.contains(router) && suspects.at(router).grounds > Grounds::kOverflow;
  });
}

std::vector<audit::Incident> Suspects::incidents() const {
  std::map<Route, audit::Incident> by_route;
  for (const auto& [egress, known] : by_egress_) {
    for (const auto& [router, suspect] : known.suspects) {
      audit::Incident& incident =
          by_route.try_emplace(suspect.route, audit::Incident{.route = suspect.route, .when = suspect.last_harm})
              .first->second;
      incident.when = std::max(incident.when, suspect.last_harm);
      if (suspect.level > 0) incident.suspects.push_back(router);
    }
  }
  std::vector<audit::Incident> all;
  all.reserve(by_route.size());
  for (auto& [route, incident] : by_route) all.push_back(std::move(incident));
  std::ranges::stable_sort(all, std::greater(), &audit::Incident::when);
  return all;
}

void Suspects::recall(const audit::Incident& incident) {
  const Route& route = incident.route;
  Known& known = by_egress_[route.back()];
  known.why = incident.why;
  for (const RouterId router : suspectable(route)) {
    const int level = std::ranges::count(incident.suspects, router) > 0 ? 1 : 0;
    const Suspect recalled{.level = level, .raised = incident.when, .last_harm = incident.when, .route = route};
    Suspect& suspect = known.suspects.try_emplace(router, recalled).first->second;
    if (level > suspect.level) suspect = recalled;
    if (level == suspect.level) suspect.last_harm = std::max(suspect.last_harm, incident.when);
  }
}

void Suspects::pause(Instant now, const Route& probed, const Route& present) {
  if (!has_any(probed.back())) return;
  for (auto& [router, suspect] : by_egress_.at(probed.back()).suspects) {
    if (std::ranges::count(probed, router) > std::ranges::count(present, router))
      suspect.paused_until = std::max(suspect.paused_until, now + limits::kFirstPause);
  }
}

bool Suspects::narrow(const verdict::ExcludedSet& excluded, size_t k) {
  return forget([&](RouterId router, const Suspect& suspect) {
    const Route& route = suspect.route;
    const auto is_convicted = [&](RouterId one) { return excluded.is_convicted(one); };
    const auto culprit = std::find_if(route.begin() + 1, route.end() - 1, is_convicted);
    const auto distance = static_cast<size_t>(std::abs(std::ranges::find(route, router) - culprit));
    return culprit != route.end() - 1 && distance >= std::max<size_t>(k, 1);
  });
}

// A suspect's link also fails when the router beside it crashes or pauses, and that takes a moment to show.
bool Suspects::excuse_failures(Instant now, const std::function<bool(RouterId)>& is_gone) {
  bool has_excused = false;
  for (auto& [egress, known] : by_egress_) {
    std::erase_if(known.before_failure, [&, &suspects = known.suspects](const auto& entry) {
      const auto& [when, before] = entry.second;
      if (!suspects.contains(entry.first)) return true;
      Suspect& suspect = suspects.at(entry.first);
      const auto* const place = std::ranges::find(suspect.route, entry.first);
      if (!is_gone(place[-1]) && !is_gone(place[1])) return now - when > limits::kDeathKnown;
      suspect = before;
      return has_excused = true;
    });
  }
  return has_excused;
}

bool Suspects::forgive(RouterId pardoned) {
  return forget([&](RouterId, const Suspect& suspect) { return suspect.trouble().passes(pardoned); });
}

bool Suspects::forgive(const Route& part, Instant until, const verdict::ExcludedSet& excluded) {
  return forget([&](RouterId, const Suspect& suspect) { return suspect.trouble().is_cleared(part, until, excluded); });
}

// Only trouble that still goes on outweighs a drain, or another router's word.
bool Suspects::forget_old(Instant now, const std::function<void(RouterId, const Trouble&)>& on_forgotten) {
  std::erase_if(acquitted_, [&](const auto& one) { return now - one.second.when > limits::kDetourTime; });
  bool has_fallen = false;
  for (auto& [egress, known] : by_egress_) {
    if (known.egress_watched && now >= *known.egress_watched + limits::kDetourTime) known.egress_watched.reset();
    for (auto& [router, suspect] : known.suspects) {
      if (suspect.level <= 1 || now <= suspect.watched_until()) continue;
      suspect.level = 1;
      has_fallen = true;
    }
  }
  const auto is_old = [&](RouterId router, const Suspect& one) {
    if (now < one.watched_until() + limits::kDetourTime) return false;
    if (on_forgotten && one.level > 0 && router != one.route.back()) on_forgotten(router, one.trouble());
    return true;
  };
  return forget(is_old) || has_fallen;
}

bool Suspects::forget(const std::function<bool(RouterId, const Suspect&)>& is_cleared) {
  size_t forgotten = 0;
  for (auto& [egress, known] : by_egress_) {
    forgotten += std::erase_if(known.suspects, [&](const auto& one) { return is_cleared(one.first, one.second); });
  }
  std::erase_if(by_egress_, [](const auto& entry) { return entry.second.suspects.empty(); });
  return forgotten > 0;
}

void Suspects::charge(RouterId egress, routing::Avoid& avoid, std::optional<Instant> lenient_at) const {
  if (!has_any(egress)) return;
  for (const auto& [router, suspect] : by_egress_.at(egress).suspects) {
    const bool is_only_costly = lenient_at >= suspect.paused_until;
    const routing::Penalty charge = is_only_costly ? suspect.level * routing::kDoubted : suspect.charge();
    router == egress ? avoid.add(suspect.route.front(), egress, charge) : avoid.add(router, charge);
    // Among ways with as many suspects, one that has not yet been tried goes first.
    if (suspect.level > 0 && router != egress && !is_only_costly)
      avoid.add(router, std::ranges::find(suspect.route, router)[1], routing::kShared);
  }
}

std::vector<RouterId> Suspects::still_harming(RouterId egress, Instant now) const {
  std::vector<RouterId> routers;
  if (!has_any(egress)) return routers;
  for (const auto& [router, suspect] : by_egress_.at(egress).suspects) {
    if (router != egress && suspect.last_found > now - limits::kFirstPause) routers.push_back(router);
  }
  return routers;
}

bool Suspects::holds(RouterId egress, RouterId router) const {
  if (!has_any(egress) || router == egress) return false;
  const auto& suspects = by_egress_.at(egress).suspects;
  return suspects.contains(router) && suspects.at(router).level > 0;
}

std::set<RouterId> Suspects::all() const {
  std::set<RouterId> all;
  for (const auto& [egress, known] : by_egress_) {
    if (known.egress_watched) all.insert(egress);
    for (const auto& [router, suspect] : known.suspects) {
      if (suspect.level > 0 && router != egress) all.insert(router);
    }
  }
  return all;
}

}  // namespace tallymesh::steer
