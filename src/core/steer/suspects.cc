#include "steer/suspects.h"

#include "base/limits.h"

namespace tallymesh::steer {
namespace {

constexpr size_t kMostIncidents = 8;  // for one egress

bool narrow_one(Incident& incident, const verdict::ExcludedSet& excluded, size_t k) {
  const Route& route = incident.route;
  const auto culprit =
      std::find_if(route.begin() + 1, route.end() - 1, [&](RouterId router) { return excluded.is_convicted(router); });
  if (culprit == route.end() - 1 || incident.is_explained) return false;
  if (incident.suspects.empty()) incident.suspects.assign(route.begin() + 1, route.end() - 1);
  // A trace that ended elsewhere on the route is not explained by this conviction.
  if (std::ranges::count(incident.suspects, *culprit) == 0) return false;
  std::erase_if(incident.suspects, [&](RouterId suspect) {
    return static_cast<size_t>(std::abs(std::ranges::find(route, suspect) - culprit)) >= std::max<size_t>(k, 1);
  });
  incident.is_explained = true;
  return true;
}

}  // namespace

// More on the same route adds to what is known. Each other incident that is still remembered doubles the time.
void Suspects::add(Instant now, Incident incident) {
  std::vector<Incident>& incidents = incidents_[incident.route.back()];
  if (const auto same = std::ranges::find(incidents, incident.route, &Incident::route); same != incidents.end()) {
    for (const RouterId suspect : same->suspects) {
      if (std::ranges::count(incident.suspects, suspect) == 0) incident.suspects.push_back(suspect);
    }
    incident.is_weak &= same->is_weak;
    incidents.erase(same);
  }
  if (incidents.size() == kMostIncidents) incidents.erase(incidents.begin());
  incident.until = now + limits::kDetourTime * (1 << incidents.size());
  incidents.push_back(std::move(incident));
}

bool Suspects::narrow(const verdict::ExcludedSet& excluded, size_t k) {
  bool has_changed = false;
  for (auto& [egress, incidents] : incidents_) {
    for (Incident& incident : incidents) has_changed |= narrow_one(incident, excluded, k);
  }
  return has_changed;
}

bool Suspects::forget(const std::function<bool(const Incident&)>& is_over) {
  size_t forgotten = 0;
  for (auto& [egress, incidents] : incidents_) forgotten += std::erase_if(incidents, is_over);
  std::erase_if(incidents_, [](const auto& entry) { return entry.second.empty(); });
  return forgotten > 0;
}

void Suspects::charge(RouterId egress, routing::Avoid& avoid, routing::Penalty most) const {
  const auto found = incidents_.find(egress);
  if (found == incidents_.end()) return;
  for (const Incident& incident : found->second) {
    const routing::Penalty for_suspects = std::min(incident.is_weak ? routing::kDoubted : routing::kSuspect, most);
    const routing::Penalty for_others = for_suspects / (routing::kSuspect / routing::kShared);
    const Route& route = incident.route;
    for (const RouterId router : route) avoid.add(router, incident.is_explained ? 0 : for_others);
    for (const RouterId suspect : incident.suspects) avoid.add(suspect, for_suspects);
    if (route.size() == 2) avoid.add(route[0], route[1], for_suspects);
  }
}

std::set<RouterId> Suspects::all() const {
  std::set<RouterId> all;
  for (const auto& [egress, incidents] : incidents_) {
    for (const Incident& incident : incidents) all.insert(incident.suspects.begin(), incident.suspects.end());
  }
  return all;
}

const Incident* Suspects::latest(RouterId egress) const {
  const auto found = incidents_.find(egress);
  return found == incidents_.end() ? nullptr : &found->second.back();
}

}  // namespace tallymesh::steer
