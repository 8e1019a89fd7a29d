// A standing promise, which needs no messages. Half of each link is divided evenly among the ways by which packets can
// come to it, and no queue drops a protected packet while its way keeps within that guaranteed rate. A way and the link
// make a segment, so the guaranteed rate follows from certificates, and the segment's upstream end meters it as the
// queue's owner does.
#pragma once

#include "base/clock.h"
#include "base/hash_map.h"
#include "boundary/guarantees.h"
#include "wire/packet.h"

namespace tallymesh::count {

class GuaranteedRates {
 public:
  GuaranteedRates(const Clock& clock, const routing::Map& topology, const wire::Certificate& own)
      : clock_(clock), topology_(topology), own_(own) {}

  void set_input_limit(RouterId router, uint64_t bps) {
    bps == 0 ? void(input_limits_.erase(router)) : void(input_limits_[router] = bps);
  }
  // Meters a protected packet that is about to be queued, for the segments that begin here and those whose last link
  // does. Returns whether this router must not drop it.
  bool add(const wire::Packet& packet, size_t position);
  // Whether what this router has sent since then kept within the guaranteed rates of all the segment's inner routers.
  // One excess voids it all, since that may have overtaken the rest.
  bool held(Route segment, Instant since) const;
  void poll();

 private:
  // A leaky bucket, which every packet fills: so a flood is promised nothing.
  struct Meter {
    Instant empty_at{};
    Instant exceeded = Instant::never();
    double guarantee = 0;
    std::optional<uint64_t> certificates;  // seen when that was worked out, if it follows from them alone
  };
  // A segment in two words, which are quicker to hash and compare.
  struct Key : std::pair<uint64_t, uint32_t> {
    Key(std::span<const RouterId> segment);
    Key(const Route& segment) : Key(std::span(segment)) {}
  };

  Duration meter(std::span<const RouterId> segment, size_t bytes);
  uint64_t input_limit_of(RouterId router) const;
  uint32_t max_adjacent_of(RouterId router);

  const Clock& clock_;
  const routing::Map& topology_;
  const wire::Certificate& own_;
  InputLimits input_limits_;
  HashMap<Key, Meter> meters_;
  HashMap<RouterId, uint8_t> max_adjacent_;  // as in the map, which is never in a cache
  uint64_t certificates_ = 0;                // seen by then
};

}  // namespace tallymesh::count
