#include "daemon/kernel/last_resorts.h"

#include "daemon/kernel/own_routes.h"
#include "operator/endpoint.h"

namespace tallymesh {

// BIRD gives all its routes one metric too, and those into the mesh must win. A route that loses to tallyd's anyway
// counts only if it would forward past the discard route.
bool LastResorts::is_one(const nlmsghdr& message, const RouteChange& route) {
  if (route.metric <= kRank) return is_of_frr(message) && discards(message);
  const bool is_into_mesh = std::ranges::any_of(route.hops, [](const auto& hop) { return hop.gateway.has_value(); });
  if (route.metric < OwnRoutes::kMetricWithSource) return !(is_into_mesh && is_of_bird(message));
  return !is_into_mesh && !discards(message) && route.metric < DiscardRoutes::kFirstMetric + DiscardRoutes::kMetrics;
}

bool LastResorts::apply(std::span<const KernelChange> changes) {
  const std::lock_guard lock(mutex_);
  for (const KernelChange& change : changes) routes_.apply(change);
  return std::ranges::any_of(changes, [this](const KernelChange& change) {
    if (const auto* sweep = std::get_if<Sweep>(&change)) return sweep->shard == KernelRoutes::kShards - 1;
    const auto* route = std::get_if<RouteChange>(&change);
    const auto answer = route ? look_.answers.find(route->prefix) : look_.answers.end();
    return answer != look_.answers.end() && answer->second != find(answer->first);
  });
}

void LastResorts::begin_look(std::span<const PlainRoute> own) {
  Look look;  // made and freed without the lock
  for (const PlainRoute& route : own) (route.metric == kRank ? look.outranking : look.routed).insert(route.prefix);
  const std::lock_guard lock(mutex_);
  std::swap(look_, look);
}

LastResorts::Kinds LastResorts::of(const wire::Prefix& prefix) {
  const std::lock_guard lock(mutex_);
  const auto [answer, is_new] = look_.answers.try_emplace(prefix);
  if (is_new) answer->second = find(prefix);
  return answer->second;
}

LastResorts::Kinds LastResorts::find(const wire::Prefix& prefix) const {
  Kinds kinds{.are_known = routes_.has_read(prefix)};
  for (const uint32_t metric : routes_.metrics_of_last_resorts(prefix))
    (metric > kRank ? kinds.is_ranked_lower : kinds.is_null_routed) = true;
  if (kinds.are_known) return kinds;
  const auto is_routed = [this](const wire::Prefix& one) { return look_.routed.contains(one); };
  kinds.is_ranked_lower |= look_.outranking.contains(prefix);
  kinds.is_null_routed |= prefix.length < 128 && is_routed(prefix) && std::ranges::all_of(halves_of(prefix), is_routed);
  return kinds;
}

}  // namespace tallymesh
