// The thin segments that must not save up their intervals, because there is a sign of harm that their accounts do not
// show. A restart or a pardon wipes out what a segment has lost, and promise 2 has no time for two long waits.
#pragma once

#include <map>

#include "base/clock.h"
#include "base/limits.h"

namespace tallymesh::audit {

class Watchlist {
 public:
  explicit Watchlist(const Clock& clock) : clock_(clock) {}

  void on_pardon(RouterId router) { until_[{router}] = clock_.now() + limits::kAccountMemory; }
  // This router has passed a trace on along the rest of a route, and got no answer.
  void on_silence(std::span<const RouterId> rest) {
    if (rest.size() >= kShortestSegment)
      until_[start_of(rest)] = clock_.now() + limits::kThinIntervals * limits::kSummaryInterval;
  }
  void forget_old() {
    std::erase_if(until_, [&](const auto& one) { return one.second < clock_.now(); });
  }

  bool has(const Route& segment) const {
    return !until_.empty() && (until_.contains(start_of(segment)) || has_pardoned_router(segment));
  }
  // A segment shows only what its inner routers drop.
  bool has_pardoned_router(const Route& segment) const {
    const auto is_pardoned = [&](RouterId router) { return until_.contains({router}); };
    return !until_.empty() && std::any_of(segment.begin() + 1, segment.end() - 1, is_pardoned);
  }

 private:
  static constexpr size_t kShortestSegment = 3;

  static Route start_of(std::span<const RouterId> route) {
    return {route.data(), route.data() + std::min(route.size(), kShortestSegment)};
  }

  const Clock& clock_;
  std::map<Route, Instant> until_;  // by one router, or by the start of a segment
};

}  // namespace tallymesh::audit
