// Harm is evidence about a stretch of a route: one of its routers is at fault, and most are not. So a clean way may
// have more suspects than the way that has just lost everything, and no sum over routers tells them apart.
//
// The ingress guesses instead: it keeps off a few routers that explain the stretches and leave a way. If that way fails
// too, its stretch holds none of them, and counts for the next guess. See journal/decisions/stretches.md.
#pragma once

#include <functional>
#include <span>

#include "control/audit/investigation.h"
#include "control/steer/trouble.h"

namespace tallymesh::steer {

// Those in transit; or the egress, which stands for the one link.
inline std::span<const RouterId> suspectable(const Route& route) {
  return std::span(route).subspan(1, std::max<size_t>(route.size() - 2, 1));
}

struct Stretch {
  // Where a router stood, the likeliest first. One that is earlier on the route can cut a trace short wherever it
  // likes.
  enum class Place : uint8_t { kAtTheLink, kNear, kEarlier };

  explicit Stretch(const audit::Incident& incident);
  // At the trouble or near it.
  bool has(RouterId router) const;
  // Whether the route has all the routers that were at the trouble or near it.
  bool spoils(const Route& route) const;

  std::vector<std::pair<RouterId, Place>> routers;  // in the route's order
  audit::Incident latest;                           // without its reason
  double weight = 1;                                // how often it has done harm. That fades with each harm elsewhere
};

using Guess = std::set<RouterId>;

// The latest stretch comes first. An honest fault can spoil the only clean way, so a stretch stays unexplained if those
// that weigh more leave no way round it.
Guess explain(std::vector<Stretch> stretches, const std::function<bool(const Guess&)>& leaves_a_way);

}  // namespace tallymesh::steer
