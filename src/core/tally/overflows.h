// How many packets of each segment this router's full queues dropped: what it notes on that segment's summaries.
#pragma once

#include "tally/census.h"

namespace tallymesh::tally {

class Overflows {
 public:
  Overflows(const Context& context, const Census& census) : context_(context), census_(census) {}

  // Counts for every segment in which this router is not the last.
  void add(const wire::Stamp& stamp, size_t position) {
    const Route route = stamp.route.copy();
    const size_t longest = context_.self.certificate.max_adjacent + 2;
    Page& page = pages_[interval_of(wire::nearest(stamp.time, context_.clock.mesh()))];
    for (size_t first = position - std::min(position, longest - 2); first <= position; ++first) {
      for (size_t end = std::max(first + 3, position + 2); end <= std::min(first + longest, route.size()); ++end) {
        auto& counts = page[Route(route.begin() + first, route.begin() + end)];
        ++counts[0];
        counts[1] += stamp.traffic_class() == wire::Class::kProtected;
      }
    }
  }

  // What it has forgotten may have been any number.
  uint32_t of(const Route& segment, Span span, bool protected_only = false) const {
    if (span.first < std::max(census_.counted_from(), census_.oldest())) return UINT32_MAX;
    uint32_t all = 0;
    for (auto page = pages_.lower_bound(span.first); page != pages_.end() && page->first < span.end; ++page) {
      if (page->second.contains(segment)) all += page->second.at(segment)[protected_only];
    }
    return all;
  }

  void clear() { pages_.clear(); }
  void poll() { pages_.erase(pages_.begin(), pages_.lower_bound(census_.oldest())); }

 private:
  using Page = HashMap<Route, std::array<uint32_t, 2>>;  // all, and the protected

  const Context& context_;
  const Census& census_;
  std::map<Interval, Page> pages_;
};

}  // namespace tallymesh::tally
