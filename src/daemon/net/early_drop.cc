#include "daemon/net/early_drop.h"

#include <algorithm>
#include <cmath>

#include "wire/ip.h"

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

Bytes EarlyDrop::filter(Instant now, Bytes packet, const FirstHop& first_hop) {
  if (packet.size() < kBulkBytes || !picks(now, first_hop)) return packet;
  const auto header = wire::IpHeader::parse(packet);
  if (!header || header->is_expedited()) return packet;
  if (!header->is_ecn_capable()) {
    ++dropped_;
    return {};
  }
  marked_.assign(packet.begin(), packet.end());
  wire::mark_congested(marked_);
  return marked_;
}

bool EarlyDrop::picks(Instant now, const FirstHop& first_hop) {
  if (tun_.drops(now)) return true;
  if (std::ranges::none_of(links_, [&](const auto& link) { return link.second.is_due(now); })) return false;
  const auto neighbor = first_hop();
  const auto link = neighbor ? links_.find(*neighbor) : links_.end();
  return link != links_.end() && link->second.drops(now);
}

}  // namespace tallymesh
