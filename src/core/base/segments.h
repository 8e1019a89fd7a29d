// A segment is some routers in a row, taken either way. This finds those that a route crosses, cheaply enough for
// every packet.
#pragma once

#include <algorithm>

#include "base/search.h"
#include "base/types.h"

namespace tallymesh {

inline Route reversed(std::span<const RouterId> route) { return {route.rbegin(), route.rend()}; }

constexpr bool router_fits(RouterId router, RouterId wanted) { return wanted == router || wanted == kAnyRouter; }

inline bool begins_with(std::span<const RouterId> route, std::span<const RouterId> segment) {
  return segment.size() <= route.size() && std::ranges::equal(route.first(segment.size()), segment, router_fits);
}

inline std::optional<size_t> position_either_way(const Route& route, const Route& segment) {
  const auto forward = position_in(route, segment, router_fits);
  return forward ? forward : position_in(route, reversed(segment), router_fits);
}

template <typename Value>
class SegmentIndex {
 public:
  struct Entry {
    Route segment;
    Value value;
  };

  void add(std::span<const RouterId> segment, Value value) {
    list_of(segment.front()).push_back({{segment.begin(), segment.end()}, value});
    if (segment.size() > 1) list_of(segment.back()).push_back({reversed(segment), value});
  }

  bool empty() const { return lists_.empty(); }
  // Those with this router at one end, turned so that it comes first.
  std::span<const Entry> from(RouterId end) const {
    const size_t place = number(end) < places_.size() ? places_[number(end)] : 0;
    return place > 0 ? lists_[place - 1] : std::span<const Entry>();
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
  std::vector<Entry>& list_of(RouterId end) {
    places_.resize(std::max<size_t>(places_.size(), number(end) + 1));
    uint16_t& place = places_[number(end)];
    if (place > 0) return lists_[place - 1];
    place = static_cast<uint16_t>(lists_.size() + 1);
    return lists_.emplace_back();
  }

  // Few routers end a segment, and an index is often copied.
  std::vector<uint16_t> places_;  // by router: its place in lists_, counting from 1
  std::vector<std::vector<Entry>> lists_;
};

}  // namespace tallymesh
