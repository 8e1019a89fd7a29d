// The equal routes to one egress, and which of them is each bucket's primary route. When a route fails, only its
// buckets get another. When one comes, it takes its share, and no bucket moves between the others.
#pragma once

#include <vector>

#include "base/limits.h"

namespace tallymesh::steer {

class PrimaryRoutes {
 public:
  void set(std::vector<Route> routes);
  // Empty if there is no route. A bucket that is divided leaves its parts the same primary route.
  const Route& of(size_t bucket) const;
  const std::vector<Route>& all() const { return routes_; }
  // With fewer, some of the routes would lack their share. Zero if any number will do.
  size_t least_buckets() const { return routes_.size() > 1 ? kSlots : 0; }

 private:
  static constexpr size_t kSlots = limits::kFanOut * limits::kFanOut;
  static constexpr size_t kSlotBits = 4;
  static_assert(kSlots * kSlotBits <= 64 && limits::kMostWays <= 1 << kSlotBits);

  std::vector<Route> routes_;
  uint64_t slots_ = 0;  // an index into those for each. Packed, as every ingress has one for every router
};

}  // namespace tallymesh::steer
