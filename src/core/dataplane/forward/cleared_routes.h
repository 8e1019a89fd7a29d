// Whether a route that the filter once found no fault with is still clear, so that a packet need not walk the topology.
//
// Changes are numbered, and a route's entry in the forwarding table says as of which it was cleared. A new certificate
// may take any link out. New blame voids the routes that may cross what is blamed, and hardly any others: a verdict
// reaches all routers at once, and must not make each of them judge all its routes again.
#pragma once

#include "wire/packet.h"

namespace tallymesh::forward {

class ClearedRoutes {
 public:
  using AsOf = uint32_t;  // 0: never

  // `certificates` is how many the router has seen.
  bool is_still_clear(const wire::RouteView& route, AsOf& cleared, uint64_t certificates) {
    if (certificates != certificates_) certificates_ = certificates, certified_ = ++latest_;
    if (cleared == latest_) return true;
    if (cleared < certified_ || is_blamed_since(route, cleared)) return false;
    cleared = latest_;
    return true;
  }
  // For a route that has just been judged, after the above.
  AsOf latest() const { return latest_; }

  // Those through this router, or through this link or segment either way.
  void forget(const Route& blamed) { blamed_[slot_of(blamed[0], blamed[blamed.size() > 1])] = ++latest_; }

 private:
  static constexpr int kSlotBits = 9;

  static size_t slot_of(RouterId a, RouterId b) {
    return (number(a) + 0x1234'5679U) * (number(b) + 0x1234'5679U) * 0x9e37'79b9U >> (32 - kSlotBits);
  }
  bool is_blamed_since(const wire::RouteView& route, AsOf cleared) const {
    AsOf last = 0;
    for (size_t hop = 1; hop < route.size(); ++hop)
      last = std::max({last, blamed_[slot_of(route[hop - 1], route[hop])], blamed_[slot_of(route[hop], route[hop])]});
    return last > cleared;
  }

  uint64_t certificates_ = 0;
  AsOf latest_ = 1;
  AsOf certified_ = 1;
  std::array<AsOf, 1 << kSlotBits> blamed_{};
};

}  // namespace tallymesh::forward
