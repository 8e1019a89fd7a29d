// The host's routes that are meant to serve only while the mesh's route to the same prefix is gone, although their
// metric is the better one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {

// How many each prefix has, or how many more than before: a feed of black holes is too long to hand on whole.
struct LastResorts {
  using Counts = absl::flat_hash_map<wire::Prefix, int>;  // none is 0

  // Until they have been read: those that an earlier run must have known, to leave these routes of its own.
  static LastResorts shown_by(std::span<const PlainRoute> own);

  // A route with a greater metric is one of them, unless BIRD forwards by it: those may be a full table.
  static constexpr uint32_t kRank = 2048;

  void add(const wire::Prefix& prefix, uint32_t metric, int routes);
  void add(const LastResorts& more);
  bool has_any_of(const absl::flat_hash_set<wire::Prefix>& prefixes) const;
  bool empty() const { return ranked_lower.empty() && null_routed.empty(); }

  Counts ranked_lower;
  Counts null_routed;  // by FRR, which gives all its routes one metric
};

// Finds them among the kernel's messages.
class LastResortFinder {
 public:
  // False if all routes must be read again, as the kernel does not say which of several it has replaced.
  [[nodiscard]] bool see(const nlmsghdr& message, const RouteChange& route);
  // Before all routes are read again.
  void forget();
  // What has come or gone since the last call. Empty if nothing has, but for the first call.
  std::optional<LastResorts> take_news();

 private:
  // By prefix and metric, as RouteChange::Hop tells them apart.
  absl::flat_hash_map<std::pair<wire::Prefix, uint32_t>, std::set<uint32_t>> routes_;
  LastResorts news_;
  bool has_told_ = false;
};

}  // namespace tallymesh
