#include "tally/floors.h"

#include <cmath>

#include "routing/paths.h"

namespace tallymesh::tally {

// Reports and summaries go first, and may fill a thin link.
double floor_of(const routing::Topology& topology, std::span<const RouterId> segment) {
  const double link = static_cast<double>(routing::capacity_of(topology, segment.end()[-2], segment.back())) / 8;
  if (link == 0) return INFINITY;
  double floor = link / 2 - limits::urgent_bytes_per_second(link);
  for (const RouterId inner : segment.subspan(1, segment.size() - 2)) {
    floor /= static_cast<double>(std::max<size_t>(topology.node(inner).edges.size(), 2) - 1);
  }
  return std::max(floor, 0.0);
}

bool Floors::add(const wire::Packet& packet, size_t position) {
  const Route route = packet.stamp.route.copy();
  const auto here = route.begin() + position;
  bool is_kept = false;
  // While k is being changed, the upstream end may take a longer segment for promised than this router watches.
  const auto is_watched = [&](size_t inner) {
    const wire::Certificate* upstream = topology_.certificate(route[position - inner]);
    return inner <= own_.max_adjacent || (upstream && inner <= upstream->max_adjacent);
  };
  for (size_t inner = 1; inner + 2 <= limits::kLongestSegment; ++inner) {
    if (inner <= own_.max_adjacent && position + inner + 1 < route.size())
      meter({here, here + inner + 2}, packet.bytes.size());
    if (position >= inner && is_watched(inner))
      is_kept |= meter({here - inner, here + 2}, packet.bytes.size()) <= limits::kKeptBurst;
  }
  return is_kept;
}

// Returns how far the segment now is ahead of its floor. A flood is forgotten soon after it ends.
Duration Floors::meter(const Route& segment, size_t bytes) {
  constexpr Duration kDepth = 2 * limits::kKeptBurst;
  const double floor = floor_of(topology_, segment);
  if (std::isinf(floor)) return 0s;
  const Instant now = clock_.now();
  const auto cost = std::chrono::duration_cast<Duration>(static_cast<double>(bytes) / std::max(floor, 1.0) * 1s);
  Meter& meter = meters_[segment];
  meter.empty_at = std::min(std::max(meter.empty_at, now) + cost, now + kDepth);
  if (meter.empty_at - now > limits::kPromisedBurst) meter.exceeded = now;
  return meter.empty_at - now;
}

bool Floors::held(Route segment, Instant since) const {
  for (; segment.size() > 2; segment.pop_back()) {
    if (meters_.contains(segment) && meters_.at(segment).exceeded >= since) return false;
  }
  return true;
}

void Floors::poll() {
  const Instant old = clock_.now() - limits::kFullnessMemory;
  meters_.erase_if([&](const auto& meter) { return meter.second.empty_at < old; });
}

}  // namespace tallymesh::tally
