// Keeps TCP from filling the two queues that lie outside the router: the TUN device's, when the processor is the
// bottleneck, and the kernel's for a link that has no certified capacity. Link repair hides their overflow from TCP, so
// without this they would stay full.
//
// Only an ingress can do it. What it drops has no route header yet, so needs no excuse, and both signs come from its
// own kernel, so no other router can use them to throttle its customers.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/types.h"

namespace tallymesh {

// The control law of RFC 8289.
class Codel {
 public:
  void observe(Instant now, bool has_queue);
  bool is_due(Instant now) const { return now >= due_; }
  // For each packet that would join the queue.
  bool drops(Instant now);

 private:
  Instant due_ = Instant::max();
  Instant last_drop_{};
  uint32_t drops_ = 0;   // in this spell
  uint32_t passed_ = 0;  // since the last drop
};

class EarlyDrop {
 public:
  void on_tun_read(Instant now, bool was_emptied) { tun_.observe(now, !was_emptied); }
  // A datagram for this neighbour waited that long in the kernel.
  void on_departure(Instant now, RouterId neighbor, Duration wait);

  // The packet, or a copy with ECN's mark that is valid until the next call, or nothing. `first_hop` is asked only
  // while some link has a queue.
  using FirstHop = std::function<std::optional<RouterId>()>;
  Bytes filter(Instant now, Bytes packet, const FirstHop& first_hop);
  uint64_t dropped() const { return dropped_; }

 private:
  bool picks(Instant now, const FirstHop& first_hop);

  Codel tun_;
  std::map<RouterId, Codel> links_;
  Buffer marked_;
  uint64_t dropped_ = 0;
};

}  // namespace tallymesh
