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

bool LastResortFinder::see(const nlmsghdr& message, const RouteChange& route) {
  using Kind = RouteChange::Kind;
  if (route.table != RouteChange::kMainTable || route.source.length != 0 || route.tos != 0) return true;
  const bool is_ranked_lower = route.metric > LastResorts::kRank && route.metric < OwnRoutes::kMetricWithSource;
  const bool is_added = route.kind != Kind::kDelete &&
                        (is_ranked_lower ? !is_unicast_route_of_bird(message) : is_null_route_of_frr(message));
  const std::pair key(route.prefix, route.metric);
  const bool was_known = routes_.contains(key);
  if (!is_added && !was_known) return true;

  std::set<uint32_t>& known = routes_[key];
  const bool is_sure = route.kind != Kind::kReplace || known.size() <= 1;
  if (route.kind == Kind::kReplace) known.clear();
  for (const RouteChange::Hop& hop : route.hops) {
    if (is_added) known.insert(hop.route);
    if (route.kind == Kind::kDelete) known.erase(hop.route);
  }
  has_news_ |= !was_known || known.empty();
  if (known.empty()) routes_.erase(key);
  return is_sure;
}

void LastResortFinder::forget() {
  has_news_ |= !routes_.empty();
  routes_.clear();
}

std::optional<LastResorts> LastResortFinder::take_news() {
  if (!std::exchange(has_news_, false)) return std::nullopt;
  LastResorts all;
  for (const auto& [key, known] : routes_)
    (key.second > LastResorts::kRank ? all.ranked_lower : all.null_routed).insert(key.first);
  return all;
}

}  // namespace tallymesh
