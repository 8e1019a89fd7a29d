#include "dataplane/forward/blocked_routes.h"

#include <set>

namespace tallymesh::forward {

void BlockedRoutes::set(const verdict::Verdicts& verdicts, Instant from) {
  if (from == Instant::never()) all_.clear();
  std::set<Route> fresh(verdicts.blamed().begin(), verdicts.blamed().end());
  for (auto& [routers, period] : all_) {
    if (period.until == Instant::max() && fresh.erase(routers) == 0) period.until = from;
  }
  for (const Route& routers : fresh) all_.emplace_back(routers, Period{from});
  index_ = {};
  for (const auto& [routers, period] : all_) index_.add(routers, period);
}

void BlockedRoutes::forget_before(Instant time) {
  std::erase_if(all_, [&](const auto& one) { return one.second.until <= time; });
}

BlockedRoutes::Barred BlockedRoutes::since(Instant time, const Route& route) const {
  absl::InlinedVector<Period, 8> periods;
  index_.for_each_in(route, [&](const auto& part) {
    const bool is_an_end =
        part.segment.size() == 1 && (part.segment[0] == route.front() || part.segment[0] == route.back());
    if (!is_an_end && part.value.until > time) periods.push_back(part.value);
  });
  if (periods.empty()) return Barred::kNever;
  std::ranges::sort(periods, {}, &Period::from);
  for (const Period& period : periods) {
    if (period.from <= time) time = std::max(time, period.until);
  }
  return time == Instant::max() ? Barred::kThroughout : Barred::kAtTimes;
}

}  // namespace tallymesh::forward
