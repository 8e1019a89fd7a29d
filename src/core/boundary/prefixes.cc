#include "boundary/prefixes.h"

namespace tallymesh::forward {
namespace {

RouterId nearest(const Prefixes::Owners& owners, Prefixes::StandingOf standing) {
  if (owners.size() == 1) return owners.front();
  return std::ranges::min(owners, {}, [&](RouterId owner) { return std::pair(standing(owner).distance, owner); });
}

}  // namespace

// The first next hop whose owner is in reach. Only then may the destination fall to a shorter prefix.
std::optional<RouterId> Prefixes::egress_of(const wire::Address& destination, const wire::NextHops& next_hops,
                                            StandingOf standing) const {
  std::optional<RouterId> egress;
  bool is_direct = next_hops.empty();
  for (const wire::Address& hop : next_hops) {
    is_direct |= hop == destination;
    if (is_direct && next_hops.size() == 1) break;
    if (const auto owner = owner_of(hop, /*is_gateway=*/hop != destination, standing)) egress = owner;
    if (next_hops.size() > 1 && egress && standing(*egress).is_in_reach) return egress;
  }
  const auto heir = is_direct ? owner_or_heir_of(destination, standing) : std::nullopt;
  return heir ? heir : egress;
}

// A gateway names one router, and the packets for it may be a tenant's. So neither a default route nor an aggregate
// stands in for that router, whatever has become of it.
std::optional<RouterId> Prefixes::owner_of(const wire::Address& address, bool is_gateway, StandingOf standing) const {
  std::optional<RouterId> owner;
  const auto longest = [&](const Owners& owners) { return (owner = nearest(owners, standing)).has_value(); };
  table_.any_match(address, longest, /*with_default=*/!is_gateway);
  return owner && is_gateway && is_in_a_hole(address, *owner) ? std::nullopt : owner;
}

// By the longest prefix that has an owner in reach. A router that is down, cut off or removed thus gives up its
// prefixes, although its certificate is still known.
std::optional<RouterId> Prefixes::owner_or_heir_of(const wire::Address& destination, StandingOf standing) const {
  const Owners* last = nullptr;
  // Nearly always there is one candidate, and then its standing is never asked.
  table_.any_match(destination, [&](const Owners& owners) {
    if (last && standing(nearest(*last, standing)).is_in_reach) return true;
    last = &owners;
    return false;
  });
  return last ? std::optional(nearest(*last, standing)) : std::nullopt;
}

// A shorter prefix counts only where an answer would go by it too.
std::optional<RouterId> Prefixes::other_owner(const wire::Address& source, RouterId ingress,
                                              StandingOf standing) const {
  std::optional<RouterId> other;
  const auto settles = [&](const Owners& owners) {
    if (std::ranges::count(owners, ingress) > 0) return other.reset(), true;
    if (std::ranges::all_of(owners, [&](RouterId owner) { return standing(owner).has_lost_its_claim; })) return false;
    other = nearest(owners, standing);
    return standing(*other).is_in_reach;
  };
  table_.any_match(source, settles, /*with_default=*/false);
  return other;
}

bool Prefixes::is_in_a_hole(const wire::Address& address, RouterId owner) const {
  const auto holes = more_specifics_.find(owner);
  if (holes == more_specifics_.end()) return false;
  const auto length = holes->second.longest_match(address);
  return length && length > table_.longest_match(address);
}

bool Prefixes::has_way_in(const wire::Address& address, RouterId ingress) const {
  const auto sources = source_prefixes_.find(ingress);
  return sources != source_prefixes_.end() && sources->second.find(address);
}

}  // namespace tallymesh::forward
