#include "dataplane/count/guaranteed_rates.h"

#include <cmath>

#include "boundary/map.h"

namespace tallymesh::count {
namespace {

bool has_fixed_capacity(const routing::Map& topology, RouterId from, RouterId to) {
  const routing::Edge* link = topology.edge(from, to);
  return link && link->certified_bps > 0 && topology.certificate(from)->circuits_to(to).empty();
}

}  // namespace

bool GuaranteedRates::add(const wire::Packet& packet, size_t position) {
  const Route route = packet.header.route.copy();
  const auto here = route.begin() + position;
  bool is_kept = false;
  // While k is being changed, the upstream end may take a longer segment for promised than this router watches.
  const auto is_watched = [&](size_t inner) {
    return inner <= own_.max_adjacent || inner <= max_adjacent_of(route[position - inner]);
  };
  for (size_t inner = 1; inner + 2 <= limits::kLongestSegment; ++inner) {
    if (inner <= own_.max_adjacent && position + inner + 1 < route.size())
      meter({here, here + inner + 2}, packet.bytes.size());
    if (position >= inner && is_watched(inner))
      is_kept |= meter({here - inner, here + 2}, packet.bytes.size()) <= limits::kKeptBurst;
  }
  return is_kept;
}

uint64_t GuaranteedRates::input_limit_of(RouterId router) const {
  return !input_limits_.empty() && input_limits_.contains(router) ? input_limits_.at(router) : 0;
}

uint32_t GuaranteedRates::max_adjacent_of(RouterId router) {
  if (std::exchange(certificates_, topology_.certificates_seen()) != topology_.certificates_seen())
    max_adjacent_.clear();
  if (const auto known = max_adjacent_.find(router); known != max_adjacent_.end()) return known->second;
  const wire::Certificate* certificate = topology_.certificate(router);
  return max_adjacent_[router] = certificate ? certificate->max_adjacent : 0;
}

GuaranteedRates::Key::Key(std::span<const RouterId> segment) {
  static_assert(limits::kLongestSegment - 1 <= sizeof(uint64_t) / sizeof(RouterId));
  for (const RouterId router : segment.subspan(1)) first = first << 16 | number(router);
  second = segment.size() << 16 | number(segment[0]);
}

// Returns how far the segment now is ahead of its guaranteed rate. A flood is forgotten soon after it ends.
Duration GuaranteedRates::meter(std::span<const RouterId> segment, size_t bytes) {
  constexpr Duration kDepth = 2 * limits::kKeptBurst;
  // Without a meter nothing is kept, and all is owed.
  if (meters_.size() >= limits::kMostInnerSegments && !meters_.contains(segment)) return kDepth;
  Meter& meter = meters_[segment];
  const uint64_t limit_bps = input_limit_of(segment.back());
  if (meter.certificates != topology_.certificates_seen() || limit_bps > 0) {
    meter.guarantee = guarantee_of(topology_, segment, limit_bps);
    const bool is_fixed = limit_bps == 0 && has_fixed_capacity(topology_, segment.end()[-2], segment.back());
    meter.certificates = is_fixed ? std::optional(topology_.certificates_seen()) : std::nullopt;
  }
  if (std::isinf(meter.guarantee)) return 0s;
  const Instant now = clock_.now();
  const auto cost =
      std::chrono::duration_cast<Duration>(static_cast<double>(bytes) / std::max(meter.guarantee, 1.0) * 1s);
  meter.empty_at = std::min(std::max(meter.empty_at, now) + cost, now + kDepth);
  if (meter.empty_at - now > limits::kPromisedBurst) meter.exceeded = now;
  return meter.empty_at - now;
}

bool GuaranteedRates::held(Route segment, Instant since) const {
  for (; segment.size() > 2; segment.pop_back()) {
    if (meters_.contains(segment) && meters_.at(segment).exceeded >= since) return false;
  }
  return true;
}

void GuaranteedRates::poll() {
  const Instant old = clock_.now() - limits::kFullnessMemory;
  meters_.erase_if([&](const auto& meter) { return meter.second.empty_at < old; });
}

}  // namespace tallymesh::count
