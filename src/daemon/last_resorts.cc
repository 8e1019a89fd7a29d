#include "daemon/last_resorts.h"

#include "daemon/own_routes.h"
#include "operator/endpoint.h"

namespace tallymesh {

LastResorts LastResorts::shown_by(std::span<const PlainRoute> own) {
  LastResorts shown;
  absl::flat_hash_set<wire::Prefix> routed;
  for (const PlainRoute& route : own) (route.metric == kRank ? shown.ranked_lower : routed).insert(route.prefix);
  for (const wire::Prefix& prefix : routed) {
    const auto is_routed = [&](const wire::Prefix& half) { return routed.contains(half); };
    if (prefix.length < 128 && std::ranges::all_of(halves_of(prefix), is_routed)) shown.null_routed.insert(prefix);
  }
  return shown;
}

void LastResortFinder::see(const nlmsghdr& message, const RouteChange& route) {
  using Kind = RouteChange::Kind;
  if (route.table != RouteChange::kMainTable || route.source.length != 0 || route.tos != 0) return;
  const bool is_ranked_lower = route.metric > LastResorts::kRank && route.metric < OwnRoutes::kMetricWithSource;
  if (route.kind != Kind::kDelete &&
      (is_ranked_lower ? !is_unicast_route_of_bird(message) : is_null_route_of_frr(message)))
    has_news_ |= routes_.emplace(route.prefix, route.metric).second;
  else if (route.kind == Kind::kDelete || route.kind == Kind::kReplace)
    has_news_ |= routes_.erase({route.prefix, route.metric}) > 0;
}

void LastResortFinder::forget() {
  has_news_ |= !routes_.empty();
  routes_.clear();
}

std::optional<LastResorts> LastResortFinder::take_news() {
  if (!std::exchange(has_news_, false)) return std::nullopt;
  LastResorts all;
  for (const auto& [prefix, metric] : routes_)
    (metric > LastResorts::kRank ? all.ranked_lower : all.null_routed).insert(prefix);
  return all;
}

}  // namespace tallymesh
