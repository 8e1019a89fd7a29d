#include "dataplane/count/overflows.h"

namespace tallymesh::count {

void Overflows::add(const wire::RouteHeader& header, size_t position, const wire::FrameMetadata& metadata) {
  const Route route = header.route.copy();
  const size_t longest = context_.self.certificate.max_adjacent + 2;
  const Packets one{1, header.traffic_class() == wire::Class::kProtected};
  absl::InlinedVector<Interval, limits::kLongestSegment> totalled;
  for (size_t first = position - std::min({position, longest - 2, metadata.dates.size() - 1}); first <= position;
       ++first) {
    const wire::Date date = metadata.dates[position - first];
    if (date == wire::kVoidDate) continue;
    const Interval interval = interval_of(wire::nearest(time_of(header, date), context_.clock.packet_time()));
    Page& page = pages_[interval];
    if (std::ranges::count(totalled, interval) == 0) page.total += one;
    totalled.push_back(interval);
    // A drop that is not listed is not pleaded, and so reads as loss. The segment counters bound the segments that
    // begin here.
    if (first < position && page.segments.size() >= limits::kMostInnerSegments) continue;
    for (size_t end = std::max(first + 3, position + 2); end <= std::min(first + longest, route.size()); ++end) {
      page.segments[Route(route.begin() + first, route.begin() + end)] += one;
    }
  }
}

Packets Overflows::of(const Route& segment, Span span) const {
  if (span.first < segment_counters_.counted_from()) return {kAnyNumber, kAnyNumber};
  // While k is being changed, others may watch longer segments than we do. A part has at least the drops of the whole.
  const size_t longest = context_.self.certificate.max_adjacent + 2;
  if (segment.size() > longest) {
    const size_t end = std::ranges::find(segment, context_.self.id()) - segment.begin() + 2;
    const auto last = segment.begin() + std::clamp(end, longest, segment.size());
    return of(Route(last - longest, last), span);
  }
  Packets drops;
  for (auto at = pages_.lower_bound(span.first); at != pages_.end() && at->first < span.end; ++at) {
    const auto& [interval, page] = *at;
    if (interval < segment_counters_.oldest()) {
      drops += page.total;
    } else if (page.segments.contains(segment)) {
      drops += page.segments.at(segment);
    }
  }
  return drops;
}

uint64_t Overflows::total() const {
  uint64_t packets = 0;
  for (const auto& [interval, page] : pages_) packets += page.total.all;
  return packets;
}

void Overflows::poll() {
  if (std::exchange(trimmed_, segment_counters_.oldest()) == segment_counters_.oldest()) return;
  // Those of a boot's first intervals are not the whole count, but do show that this router drops packets.
  std::erase_if(pages_, [&](const auto& page) {
    return page.first + limits::kLongProbation / limits::kSummaryInterval < segment_counters_.closed();
  });
  for (auto& [interval, page] : pages_) {
    if (interval < segment_counters_.oldest()) page.segments = {};
  }
}

}  // namespace tallymesh::count
