#include "daemon/early_drop.h"

#include <algorithm>
#include <cmath>

namespace tallymesh {
namespace {

constexpr Duration kTarget = 3ms;
constexpr Duration kInterval = 50ms;
constexpr Duration kMemory = 16 * kInterval;  // a queue that is back by then is met at nearly the old rate
// Transit traffic, which cannot be dropped here, may be what fills a link. Our own customers must not starve for it.
constexpr uint32_t kLeastPassed = 20;
// Smaller packets are acknowledgements, voice and routing protocols, whose loss would slow nobody down.
constexpr size_t kBulkBytes = 600;

}  // namespace

void Codel::observe(Instant now, bool has_queue) {
  if (!has_queue) due_ = Instant::max();
  if (!has_queue || due_ != Instant::max()) return;
  due_ = now + kInterval;
  drops_ = now - last_drop_ < kMemory ? drops_ / 2 : 0;
}

bool Codel::drops(Instant now) {
  if (!is_due(now) || (drops_ > 0 && ++passed_ <= kLeastPassed)) return false;
  passed_ = 0;
  last_drop_ = now;
  due_ = now + std::chrono::duration_cast<Duration>(kInterval / std::sqrt(++drops_));
  return true;
}

void EarlyDrop::on_departure(Instant now, RouterId neighbor, Duration wait) {
  if (wait > kTarget || links_.contains(neighbor)) links_[neighbor].observe(now, wait > kTarget);
}

bool EarlyDrop::drops(Instant now, Bytes packet, const std::function<std::optional<RouterId>()>& first_hop) {
  if (packet.size() < kBulkBytes) return false;
  bool is_dropped = tun_.drops(now);
  if (!is_dropped && std::ranges::any_of(links_, [&](const auto& link) { return link.second.is_due(now); })) {
    const auto neighbor = first_hop();
    const auto link = neighbor ? links_.find(*neighbor) : links_.end();
    is_dropped = link != links_.end() && link->second.drops(now);
  }
  dropped_ += is_dropped;
  return is_dropped;
}

}  // namespace tallymesh
