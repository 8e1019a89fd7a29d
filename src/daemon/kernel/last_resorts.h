// The host's routes that are meant to serve only while the mesh's route to the same prefix is gone, although their
// metric is the better one. OwnRoutes looks them up in the copy of the kernel's tables, while the loop changes that.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {

class LastResorts {
 public:
  // A route with a greater metric is one of them.
  static constexpr uint32_t kRank = 2048;

  struct Kinds {
    bool is_ranked_lower = false;
    bool is_null_routed = false;  // by FRR, which gives all its routes one metric
    // If not, no reading has shown the prefix yet, and they include those that tallyd's own routes were laid against.
    bool are_known = false;

    bool operator==(const Kinds&) const = default;
  };

  // Of a route in the main table.
  static bool is_one(const nlmsghdr& message, const RouteChange& route);

  explicit LastResorts(KernelRoutes& routes) : routes_(routes) {}

  // The only way to change the copy. True if an answer of the latest look may no longer hold.
  [[nodiscard]] bool apply(std::span<const KernelChange> changes);

  // These two are for one look at a time, during which an answer stays the same. `own` are in the kernel.
  void begin_look(std::span<const PlainRoute> own);
  Kinds of(const wire::Prefix& prefix);

 private:
  struct Look {
    absl::flat_hash_set<wire::Prefix> routed;
    absl::flat_hash_set<wire::Prefix> outranking;
    absl::flat_hash_map<wire::Prefix, Kinds> answers;
  };

  Kinds find(const wire::Prefix& prefix) const;

  std::mutex mutex_;
  KernelRoutes& routes_;
  Look look_;
};

}  // namespace tallymesh
