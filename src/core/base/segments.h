// A segment is some routers in a row, taken either way. This finds those that a route crosses, cheaply enough for
// every packet.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace tallymesh {

inline Route reversed(std::span<const RouterId> route) { return {route.rbegin(), route.rend()}; }

inline bool begins_with(std::span<const RouterId> route, std::span<const RouterId> segment) {
  const auto fits = [](RouterId wanted, RouterId router) { return wanted == router || wanted == kAnyRouter; };
  return segment.size() <= route.size() && std::ranges::equal(segment, route.first(segment.size()), fits);
}

template <typename Value>
class SegmentIndex {
 public:
  struct Entry {
    Route segment;
    Value value;
  };

  void add(std::span<const RouterId> segment, Value value) {
    by_end_.resize(std::max<size_t>(by_end_.size(), number(std::max(segment.front(), segment.back())) + 1));
    by_end_[number(segment.front())].push_back({{segment.begin(), segment.end()}, value});
    if (segment.size() > 1) by_end_[number(segment.back())].push_back({reversed(segment), value});
  }

  bool empty() const { return by_end_.empty(); }
  // Those with this router at one end, turned so that it comes first.
  std::span<const Entry> from(RouterId end) const {
    return number(end) < by_end_.size() ? by_end_[number(end)] : std::span<const Entry>();
  }

  template <typename Visit>
  void for_each_in(std::span<const RouterId> route, Visit visit) const {
    for (size_t hop = 0; hop < route.size(); ++hop) {
      for (const Entry& entry : from(route[hop])) {
        if (begins_with(route.subspan(hop), entry.segment)) visit(entry);
      }
    }
  }

 private:
  std::vector<std::vector<Entry>> by_end_;
};

}  // namespace tallymesh
