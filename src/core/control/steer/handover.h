// The one rule by which flows change their way and stay whole and in order: what they have sent by the way that they
// leave, and may not have arrived yet, is repeated on the new way ahead of all later packets. This says when, and how
// much. The worker has the packets: see forward/resends.h.
#pragma once

#include "boundary/routes.h"
#include "control/steer/prices.h"

namespace tallymesh::forward {

class Handover {
 public:
  enum class Cause : uint8_t { kFault, kPlannedWork };

  Handover(const routing::Topology& topology, const steer::Prices& prices) : topology_(topology), prices_(prices) {}

  // Some buckets may have left this way.
  void leave(boundary::SetRoutes::Left left, Cause cause) { left_.emplace_back(std::move(left), cause); }
  // An egress whose routes must be sent before any further packet.
  std::optional<RouterId> due() const {
    return left_.empty() ? std::nullopt : std::optional(left_.back().first.way.back());
  }
  // Adds all that is due for their egress.
  void add_to(boundary::SetRoutes& routes);

 private:
  double most_resent(const Route& way, std::span<const boundary::SetRoutes::Left> left, bool has_fault) const;

  const routing::Topology& topology_;
  const steer::Prices& prices_;
  std::vector<std::pair<boundary::SetRoutes::Left, Cause>> left_;
};

}  // namespace tallymesh::forward
