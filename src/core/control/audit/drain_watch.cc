#include "control/audit/drain_watch.h"

namespace tallymesh::audit {

void DrainWatch::poll() {
  const Drains& drains = topology_.drains();
  std::erase_if(last_used_, [&](const auto& one) { return !drains.contains(one.first); });
  for (const auto& [drain, since] : drains) {
    const auto [by, far_end] = drain;
    if (by == self_ || far_end == self_ || (by == far_end && links_.find(by)))
      last_used_.try_emplace(drain, clock_.now());
  }
}

void DrainWatch::use(RouterId by, RouterId far_end) {
  if (const auto drain = last_used_.find({by, far_end}); drain != last_used_.end()) drain->second = clock_.now();
}

void DrainWatch::on_packet(const Route& route, size_t position) {
  for (size_t at = std::max<size_t>(position, 1) - 1; at < std::min(position + 2, route.size()); ++at) {
    if (at > 0 && at + 1 < route.size()) use(route[at], route[at]);
    if (at == position) continue;
    use(self_, route[at]);
    use(route[at], self_);
  }
}

// A drain may have ended, or begun anew, since the last poll.
Duration DrainWatch::idle_time(Drains::key_type drain) const {
  const auto used = last_used_.find(drain);
  const auto began = topology_.drains().find(drain);
  if (used == last_used_.end() || began == topology_.drains().end()) return 0s;
  return clock_.now() - std::max(used->second, began->second);
}

}  // namespace tallymesh::audit
