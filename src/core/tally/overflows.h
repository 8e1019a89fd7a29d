// How many packets of each segment this router's full queues dropped: what it notes on that segment's summaries.
#pragma once

#include "tally/census.h"

namespace tallymesh::tally {

class Overflows {
 public:
  struct Drops {
    uint32_t packets = 0;
    uint32_t protected_packets = 0;
  };
  // What has been forgotten, as in a restart, may have been any number.
  static constexpr uint32_t kAnyNumber = UINT32_MAX;

  Overflows(const Context& context, const Census& census) : context_(context), census_(census) {}

  // Counts for every segment in which this router is not the last.
  void add(const wire::Stamp& stamp, size_t position);
  // `segment` is in the packets' direction.
  Drops of(const Route& segment, Span span) const;

  void clear() { pages_.clear(); }
  void poll() { pages_.erase(pages_.begin(), pages_.lower_bound(census_.oldest())); }

 private:
  const Context& context_;
  const Census& census_;
  std::map<Interval, HashMap<Route, Drops>> pages_;
};

}  // namespace tallymesh::tally
