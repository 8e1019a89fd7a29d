// The host's routes that are meant to serve only while the mesh's route to the same prefix is gone, although their
// metric is the better one.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "daemon/rtnetlink.h"

namespace tallymesh {

struct LastResorts {
  // Until they have been read: those that an earlier run must have known, to leave these routes of its own.
  static LastResorts shown_by(std::span<const PlainRoute> own);

  // A route with a greater metric is one of them, unless BIRD forwards by it: those may be a full table.
  static constexpr uint32_t kRank = 2048;

  absl::flat_hash_set<wire::Prefix> ranked_lower;
  absl::flat_hash_set<wire::Prefix> null_routed;  // by FRR, which gives all its routes one metric
};

// Finds them among the kernel's messages.
class LastResortFinder {
 public:
  // False if all routes must be read again, as the kernel does not say which of several it has replaced.
  [[nodiscard]] bool see(const nlmsghdr& message, const RouteChange& route);
  // Before all routes are read again.
  void forget();
  // Empty if they are as at an earlier call.
  std::optional<LastResorts> take_news();

 private:
  // By prefix and metric, as RouteChange::Hop tells them apart.
  absl::flat_hash_map<std::pair<wire::Prefix, uint32_t>, std::set<uint32_t>> routes_;
  bool has_news_ = true;
};

}  // namespace tallymesh
