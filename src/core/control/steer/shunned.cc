#include "control/steer/shunned.h"

namespace tallymesh::steer {
namespace {

// Routers that are shunned, times routers in the mesh: all of 45, or 12 of 160. See journal/decisions/few-routes.md.
constexpr size_t kMostShunnedWays = 2048;

std::span<const RouterId> transit_of(const Route& route) {
  return route.size() > 2 ? std::span(route).subspan(1, route.size() - 2) : std::span<const RouterId>();
}

}  // namespace

void Shunned::doubt(RouterId router, const Trouble& trouble, Instant until) {
  Doubt& known = doubts_[{trouble.route.back(), router}];
  if (trouble.last_harm >= known.trouble.last_harm) known.trouble = trouble;
  known.until = std::max(known.until, until);
}

void Shunned::lift(RouterId egress, RouterId router, Instant until) {
  const auto known = doubts_.find({egress, router});
  if (known != doubts_.end() && known->second.until <= until) doubts_.erase(known);
}

std::set<RouterId> Shunned::forgive(RouterId pardoned) {
  return forget([&](RouterId, const Trouble& trouble) { return trouble.passes(pardoned); });
}

// A doubt outlasts the suspicions that a conviction on its route ends. So the order may also name that very router.
std::set<RouterId> Shunned::forgive(const Route& part, Instant until) {
  return forget([&](RouterId router, const Trouble& trouble) {
    const bool is_named = trouble.last_harm <= until && std::ranges::count(part, router) > 0;
    return (is_named || trouble.is_cleared(part, until, table_.excluded())) &&
           !table_.excluded().is_in_accusation(router);
  });
}

std::set<RouterId> Shunned::forget(const std::function<bool(RouterId, const Trouble&)>& is_forgiven) {
  std::set<RouterId> egresses;
  std::erase_if(doubts_, [&](const auto& entry) {
    if (!is_forgiven(entry.first.second, entry.second.trouble)) return false;
    egresses.insert(entry.first.first);
    return true;
  });
  return egresses;
}

void Shunned::forget_old(Instant now) {
  std::erase_if(doubts_, [&](const auto& entry) { return entry.second.until <= now; });
}

// Where many say so, it is the mesh that is full. All its traffic would wander in search of room, and each new route
// needs summaries. The larger the mesh, the more routes cross each router, and so the fewer routers are shunned. But
// the compromised ones alone can never be too many.
bool Shunned::is_mesh_full() const {
  const size_t congested = table_.congested().size();
  return congested > limits::kMostShunned ||
         (congested > certificate_.max_compromised && congested * table_.topology().size() > kMostShunnedWays);
}

bool Shunned::is_congested(RouterId router) const { return !is_mesh_full() && table_.is_congested(router); }

size_t Shunned::congested_on(const Route& route) const {
  if (table_.observe_only()) return 0;
  return std::ranges::count_if(transit_of(route), [&](RouterId router) { return is_congested(router); });
}

bool Shunned::is_in_doubt(RouterId egress, RouterId router) const {
  return !table_.observe_only() && (doubts_.contains({egress, router}) || table_.implicated().contains(router));
}

// All ingresses hear of a `lossy` segment, and would send all that crosses its hubs over the same few spare links.
bool Shunned::drives_off(const Route& route) const {
  if (!is_mesh_full()) return congested_on(route) > 0 || has_doubt_on(route);
  return std::ranges::any_of(transit_of(route), [&](RouterId one) { return doubts_.contains({route.back(), one}); });
}

bool Shunned::adds_doubt(const Route& route, const Route& present) const {
  return std::ranges::any_of(transit_of(route), [&](RouterId router) {
    return is_in_doubt(route.back(), router) && std::ranges::count(present, router) == 0;
  });
}

bool Shunned::is_worse(const Route& route, const Route& present) const {
  return congested_on(route) > congested_on(present) || adds_doubt(route, present);
}

void Shunned::charge(routing::Avoid& avoid, const Route& present) const {
  for (size_t id = 0; id < table_.topology().size(); ++id) {
    const RouterId router = wire::router_id(id);
    if (is_congested(router) || table_.implicated().contains(router)) avoid.add(router, kShunned);
    if (!present.empty() && is_in_doubt(present.back(), router))
      avoid.add(router, std::ranges::count(present, router) > 0 ? kShunned : kNoWayOut);
  }
}

}  // namespace tallymesh::steer
