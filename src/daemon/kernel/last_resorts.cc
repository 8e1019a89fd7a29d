#include "daemon/kernel/last_resorts.h"

#include "daemon/kernel/own_routes.h"
#include "operator/endpoint.h"

namespace tallymesh {
namespace {

void add_to(LastResorts::Counts& counts, const wire::Prefix& prefix, int routes) {
  if ((counts[prefix] += routes) == 0) counts.erase(prefix);
}

}  // namespace

LastResorts LastResorts::shown_by(std::span<const PlainRoute> own) {
  LastResorts shown;
  absl::flat_hash_set<wire::Prefix> routed;
  for (const PlainRoute& route : own) {
    if (route.metric == kRank)
      shown.ranked_lower[route.prefix] = 1;
    else
      routed.insert(route.prefix);
  }
  for (const wire::Prefix& prefix : routed) {
    const auto is_routed = [&](const wire::Prefix& half) { return routed.contains(half); };
    if (prefix.length < 128 && std::ranges::all_of(halves_of(prefix), is_routed)) shown.null_routed[prefix] = 1;
  }
  return shown;
}

void LastResorts::add(const wire::Prefix& prefix, uint32_t metric, int routes) {
  add_to(metric > kRank ? ranked_lower : null_routed, prefix, routes);
}

void LastResorts::add(const LastResorts& more) {
  for (const auto& [prefix, routes] : more.ranked_lower) add_to(ranked_lower, prefix, routes);
  for (const auto& [prefix, routes] : more.null_routed) add_to(null_routed, prefix, routes);
}

bool LastResorts::has_any_of(const absl::flat_hash_set<wire::Prefix>& prefixes) const {
  const auto is_one = [&](const auto& count) { return prefixes.contains(count.first); };
  return std::ranges::any_of(ranked_lower, is_one) || std::ranges::any_of(null_routed, is_one);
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
  news_.add(route.prefix, route.metric, (known.empty() ? 0 : 1) - (was_known ? 1 : 0));
  if (known.empty()) routes_.erase(key);
  return is_sure;
}

void LastResortFinder::forget() {
  for (const auto& [key, known] : routes_) news_.add(key.first, key.second, -1);
  routes_.clear();
}

std::optional<LastResorts> LastResortFinder::take_news() {
  if (std::exchange(has_told_, true) && news_.empty()) return std::nullopt;
  return std::exchange(news_, {});
}

}  // namespace tallymesh
