// Where traffic would go if it came now. Steering finds routes only when a packet needs them, and to find one can move
// buckets. So a question is put to a copy, and changes nothing.
#pragma once

#include "control/steer/steering.h"

namespace tallymesh::steer {

class Forecast {
 public:
  // One route to one egress.
  struct Entry {
    RouterId egress;
    Route route;
    double share;  // of the traffic; or, if there is none, of the flows that may come
    std::string why;
  };

  // Valid until that changes.
  explicit Forecast(const Steering& steering);

  size_t reachable() { return table_.reachable(); }
  // As Steering::route_of.
  Route route_of(RouterId egress, uint32_t flow);
  std::vector<Entry> entries();

 private:
  const Buckets& buckets_to(RouterId egress);

  const Steering& original_;
  Counters counters_;
  crypto::Random random_;
  routing::RouteTable table_;
  Steering copy_;
  std::vector<bool> is_copied_;  // by egress
};

}  // namespace tallymesh::steer
