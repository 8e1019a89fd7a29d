// FRR does not see discard routes. So when tallyd's device goes, it resolves a next hop in the mesh by any shorter
// route of the host's, and sends BGP's prefixes that way. Such a next hop is exposed. It gets a route of its own into
// the mesh, and under that a null route that FRR does see. See journal/bugs/next-hop-falls-to-a-shorter-route.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "daemon/kernel/last_resorts.h"

namespace tallymesh {

// For each of FRR's next hops in the mesh, the host's longest route that takes it elsewhere, unless that is a default.
using OtherWays = std::map<Gateway, wire::Prefix>;

// Finds those next hops among the kernel's messages. None is forgotten: all go with the device, when they matter.
class FrrsNextHops {
 public:
  explicit FrrsNextHops(const OtherWays& known);

  // For a message about FRR's route or nexthop object.
  void see(const KernelChange& change);
  const absl::flat_hash_set<Gateway>& all() const { return all_; }

 private:
  void add(const std::optional<Gateway>& gateway);

  absl::flat_hash_set<Gateway> all_;
};

OtherWays other_ways_of(const absl::flat_hash_set<Gateway>& next_hops, const KernelRoutes& routes);
// Until the host's routes have been read: those that an earlier run must have known, to leave these null routes.
OtherWays other_ways_shown_by(std::span<const wire::Prefix> null_routes);

// Those that `routes` take into the mesh, and that would go the other way without them.
std::vector<wire::Prefix> exposed_next_hops(const OtherWays& ways, std::span<const wire::Prefix> routes,
                                            const LastResorts& last_resorts);

}  // namespace tallymesh
