// How many packets of each segment this router's full queues dropped: what it notes on that segment's summaries.
#pragma once

#include "tally/census.h"

namespace tallymesh::tally {

class Overflows {
 public:
  // What was forgotten in a restart may have been any number.
  static constexpr uint32_t kAnyNumber = UINT32_MAX;

  Overflows(const Context& context, const Census& census) : context_(context), census_(census) {}

  // Counts for every segment in which this router is not the last. `marks` are those that it was to leave with.
  void add(const wire::Stamp& stamp, size_t position, const wire::Marks& marks = {});
  // `segment` is in the packets' direction. For a span that is not exact, this is the most that it may have been.
  Packets of(const Route& segment, Span span) const;
  bool is_exact(Span span) const { return span.first >= std::max(census_.counted_from(), census_.oldest()); }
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
  const Census& census_;
  std::map<Interval, Page> pages_;
  Interval trimmed_ = 0;
};

}  // namespace tallymesh::tally
