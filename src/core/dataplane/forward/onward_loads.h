// What this router hands each neighbour for each of that neighbour's own links, and from which ingresses. A router that
// says it is congested can fill its link with junk, but cannot make its neighbours say that they sent it that much.
// This is for the operator alone: no decision of the router's rests on it.
#pragma once

#include "base/clock.h"
#include "base/hash_map.h"
#include "boundary/map.h"
#include "wire/packet.h"

namespace tallymesh::forward {

class OnwardLoads {
 public:
  struct Part {
    RouterId ingress{};
    uint64_t bytes = 0;
  };
  struct Second {
    int64_t number = 0;
    uint64_t bytes = 0;
    std::array<Part, 4> largest{};  // a newcomer takes the place of the least, so these are lower bounds
  };

  OnwardLoads(const Clock& clock, const routing::Map& topology) : clock_(clock), topology_(topology) {}

  // `position` is this router's. The bytes wait in `meter`, which is the route's own, begins at 0, and must stay in
  // place until post(). So a packet touches no other memory, and a load is looked up once a second for each route.
  void add(const wire::Packet& packet, size_t position, uint32_t& meter) {
    if (position + 2 >= packet.header.route.size()) return;
    if (meter == 0 || meter > INT32_MAX || clock_.now() >= second_ends_) open(packet.header.route, position, meter);
    meter += packet.bytes.size();
  }
  void post() const;
  // Of the last one to two limits::kCongestedTime: traffic leaves a full link long before the verdict ends.
  Second busiest(RouterId neighbor, RouterId beyond) const;

 private:
  struct Load {
    Second current;
    std::array<Second, 2> busiest;  // of an even and an odd period
  };

  struct Passage {
    RouterId neighbor;
    RouterId beyond;
    RouterId ingress;
    uint32_t* meter;
  };

  void open(const wire::RouteView& route, size_t position, uint32_t& meter);
  void post(const Passage& passage) const;
  int64_t second() const { return clock_.now().uptime() / 1s; }

  const Clock& clock_;
  const routing::Map& topology_;
  Instant second_ends_{};
  mutable std::vector<Passage> unposted_;
  int64_t unposted_second_ = 0;
  mutable HashMap<std::pair<RouterId, RouterId>, Load> loads_;  // certified links only, which bounds it
};

}  // namespace tallymesh::forward
