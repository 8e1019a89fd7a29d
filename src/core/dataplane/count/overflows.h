// How many packets of each segment this router's full queues dropped: what it notes on that segment's summaries.
#pragma once

#include "dataplane/count/segment_counters.h"

namespace tallymesh::count {

class Overflows {
 public:
  Overflows(const Context& context, const SegmentCounters& segment_counters)
      : context_(context), segment_counters_(segment_counters) {}

  // Counts for every segment in which this router is not the last. `metadata` is that that it was to leave with.
  void add(const wire::RouteHeader& header, size_t position, const wire::FrameMetadata& metadata = {});
  // `segment` is in the packets' direction. For a span that is not exact, this is the most that it may have been.
  Packets of(const Route& segment, Span span) const;
  // Of all segments, for as far back as any is asked about.
  uint64_t total() const;

  void clear() { pages_.clear(); }
  void poll();

 private:
  struct Page {
    Packets total;
    HashMap<Route, Packets> segments;  // not kept as long: an ingress can make many
  };

  const Context& context_;
  const SegmentCounters& segment_counters_;
  std::map<Interval, Page> pages_;
  Interval trimmed_ = 0;
};

}  // namespace tallymesh::count
