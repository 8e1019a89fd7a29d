// The routers that a search has reached and not yet left, the nearest first and of those the lowest id.
//
// A 4-ary heap that holds each router once. On a dense map a router is offered several ever shorter ways, and
// std::priority_queue would have to pop them all.
#pragma once

#include <vector>

#include "wire/packet.h"

namespace tallymesh::routing {

class Frontier {
 public:
  explicit Frontier(size_t routers) : places_(routers) {}

  bool empty() const { return heap_.empty(); }
  RouterId nearest() const { return router_of(heap_[0]); }
  uint64_t least_distance() const { return static_cast<uint64_t>(heap_[0] >> 64); }

  // If it is here already, the distance must be less than it was.
  void offer(RouterId router, uint64_t distance) {
    size_t place = places_[number(router)];
    if (place == 0) heap_.emplace_back(), place = heap_.size();
    rise(place - 1, Key{distance} << 64 | number(router));
  }

  RouterId pop() {
    const RouterId router = nearest();
    places_[number(router)] = 0;
    const Key last = heap_.back();
    size_t hole = 0;
    // The last key stays in the heap for now, so that every choice among children is one among four.
    const size_t end = heap_.size() - 1;
    for (size_t first = 1; first < end; first = kChildren * hole + 1) {
      const size_t child =
          lesser(lesser(first, std::min(first + 1, end)), lesser(std::min(first + 2, end), std::min(first + 3, end)));
      if (heap_[child] >= last) break;
      put(std::exchange(hole, child), heap_[child]);
    }
    if (end > 0) put(hole, last);
    heap_.pop_back();
    return router;
  }

 private:
  __extension__ using Key = unsigned __int128;  // compares without a branch
  static constexpr size_t kChildren = 4;

  static RouterId router_of(Key key) { return static_cast<RouterId>(key); }
  size_t lesser(size_t a, size_t b) const { return a + (b - a) * static_cast<size_t>(heap_[b] < heap_[a]); }

  void put(size_t place, Key key) {
    heap_[place] = key;
    places_[number(router_of(key))] = static_cast<uint32_t>(place + 1);
  }

  void rise(size_t place, Key key) {
    while (place > 0 && key < heap_[(place - 1) / kChildren]) {
      put(place, heap_[(place - 1) / kChildren]);
      place = (place - 1) / kChildren;
    }
    put(place, key);
  }

  std::vector<Key> heap_;
  std::vector<uint32_t> places_;  // by router, counting from 1
};

}  // namespace tallymesh::routing
