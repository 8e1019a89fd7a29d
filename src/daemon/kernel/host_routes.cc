#include "daemon/kernel/host_routes.h"

#include "daemon/kernel/netlink.h"
#include "daemon/kernel/own_routes.h"

namespace tallymesh {

// The kernel answers only for one address at a time, so the routes within the prefix are stepped over.
uint8_t HostRoutes::length_for(const wire::Prefix& prefix) {
  for (wire::Address address = prefix.address;;) {
    const auto route = route_for(address);
    if (!route) return 0;
    if (route->prefix.length <= prefix.length) {
      if (OwnRoutes::is_own(route->metric) || route->prefix.length == 0) return 0;
      const LastResorts::Kinds kinds = last_resorts_.of(route->prefix);
      return route->prefix.length - (route->metric > LastResorts::kRank ? kinds.is_ranked_lower : kinds.is_null_routed);
    }
    address = last_address_in(wire::Prefix::covering(address, route->prefix.length));
    if (address == last_address_in(prefix)) return prefix.length;
    for (auto byte = address.rbegin(); ++*byte == 0;) ++byte;
  }
}

// The kernel does not say which route has discarded a packet, so that is looked up in a list.
std::optional<PlainRoute> HostRoutes::route_for(const wire::Address& address) {
  const auto [route, is_discarded] = route_towards(address);
  if (!is_discarded) return route;
  for (const bool with_objects : {false, true}) {
    if (const auto discard = discards_of(wire::is_ipv4(address), with_objects).find(address)) return discard;
  }
  return std::nullopt;
}

const HostRoutes::Discards& HostRoutes::discards_of(bool is_ipv4, bool with_objects) {
  const auto [entry, is_new] = discards_.try_emplace({is_ipv4, with_objects});
  if (!is_new) return entry->second;
  std::vector<PlainRoute> routes = read_discarding_routes(is_ipv4, with_objects);
  std::erase_if(routes, [](const PlainRoute& route) { return DiscardRoutes::is_own(route.metric); });
  std::ranges::sort(routes, {}, &PlainRoute::metric);  // the first of each prefix stays
  for (const PlainRoute& route : routes) entry->second.insert(route.prefix, route);
  return entry->second;
}

}  // namespace tallymesh
