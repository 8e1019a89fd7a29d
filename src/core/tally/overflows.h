// How many packets of each segment this router's full queues dropped, or may have let expire: what it notes on
// that segment's summaries.
#pragma once

#include "tally/census.h"

namespace tallymesh::tally {

class Overflows {
 public:
  Overflows(const Context& context, const Census& census) : context_(context), census_(census) {}

  // Counts for every segment in which this router is not the last.
  void add(const wire::Stamp& stamp, size_t position) { add(stamp, position, position); }

  // A packet that is about to wait in a busy queue. If it is already old it may expire there, and the upstream ends,
  // which saw it younger, cannot know that.
  void on_queued(const wire::Stamp& stamp, size_t position) {
    const Duration age = wire::between(stamp.time, wire::stamp_time(context_.clock.mesh()));
    if (position > 0 && age > limits::kLifetime / 2) add(stamp, position, position - 1);
  }

  // A segment that found no room may have lost any number. To say less would let an ingress frame it.
  uint32_t of(const Route& segment, Span span) const {
    uint32_t all = 0;
    for (auto page = pages_.lower_bound(span.first); page != pages_.end() && page->first < span.end; ++page) {
      const auto found = page->second.counts.find(segment);
      if (found != page->second.counts.end()) {
        all += found->second;
      } else if (page->second.is_partial) {
        return UINT32_MAX;
      }
    }
    return all;
  }

  void clear() { pages_.clear(); }
  void poll() { pages_.erase(pages_.begin(), pages_.lower_bound(census_.oldest())); }

 private:
  struct Page {
    HashMap<Route, uint32_t> counts;
    bool is_partial = false;
  };

  void add(const wire::Stamp& stamp, size_t position, size_t latest_start) {
    const Route route = stamp.route.copy();
    const size_t longest = context_.self.certificate.max_adjacent + 2;
    Page& page = pages_[interval_of(wire::nearest(stamp.time, context_.clock.mesh()))];
    for (size_t first = position - std::min(position, longest - 2); first <= latest_start; ++first) {
      for (size_t end = std::max(first + 3, position + 2); end <= std::min(first + longest, route.size()); ++end) {
        const Route segment(route.begin() + first, route.begin() + end);
        const bool has_room = page.counts.size() < limits::kSegmentsPerLink * context_.links.all().size();
        has_room || page.counts.contains(segment) ? void(++page.counts[segment]) : void(page.is_partial = true);
      }
    }
  }

  const Context& context_;
  const Census& census_;
  std::map<Interval, Page> pages_;
};

}  // namespace tallymesh::tally
