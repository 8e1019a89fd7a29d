#include "tally/overflows.h"

namespace tallymesh::tally {

void Overflows::add(const wire::Stamp& stamp, size_t position) {
  const Route route = stamp.route.copy();
  const size_t longest = context_.self.certificate.max_adjacent + 2;
  auto& page = pages_[interval_of(wire::nearest(stamp.time, context_.clock.mesh()))];
  for (size_t first = position - std::min(position, longest - 2); first <= position; ++first) {
    for (size_t end = std::max(first + 3, position + 2); end <= std::min(first + longest, route.size()); ++end) {
      Drops& drops = page[Route(route.begin() + first, route.begin() + end)];
      ++drops.packets;
      drops.protected_packets += stamp.traffic_class() == wire::Class::kProtected;
    }
  }
}

Overflows::Drops Overflows::of(const Route& segment, Span span) const {
  if (span.first < std::max(census_.counted_from(), census_.oldest())) return {kAnyNumber, kAnyNumber};
  Drops all;
  for (auto page = pages_.lower_bound(span.first); page != pages_.end() && page->first < span.end; ++page) {
    if (!page->second.contains(segment)) continue;
    all.packets += page->second.at(segment).packets;
    all.protected_packets += page->second.at(segment).protected_packets;
  }
  return all;
}

}  // namespace tallymesh::tally
