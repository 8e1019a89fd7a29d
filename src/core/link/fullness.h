// The far end's view of a queue, and why "my queue overflowed" is not a free excuse: what overflows must then arrive.
#pragma once

#include <deque>

#include "base/limits.h"

namespace tallymesh::link {

class FullnessMeter {
 public:
  explicit FullnessMeter(uint64_t capacity_bps) : bytes_per_second_(static_cast<double>(capacity_bps) / 8) {}

  // `ongoing_bytes` of the data belong to ongoing flows.
  void add(Instant now, size_t data_bytes, size_t ongoing_bytes);
  // Whether enough arrived for the queue to have dropped a packet of that kind at some time in between.
  bool was_full(Instant from, Instant to, bool ongoing) const;

 private:
  // A leaky bucket, in seconds at full capacity, and the spells for which it was high.
  struct Gauge {
    double drain_rate;
    double level = 0;
    Instant drained{};
    std::deque<std::pair<Instant, Instant>> spells;

    void add(Instant now, double arrived);
    bool was_high(Instant from, Instant to) const;
  };

  double bytes_per_second_;
  // A queue that overflows sends kQueueTime at full capacity, which raises the level by 20 ms.
  Gauge all_{.drain_rate = 0.75};
  // The ongoing flows' reserve is sent within twice kQueueTime, which also raises it by 20 ms.
  Gauge ongoing_{.drain_rate = 0.125};
};

}  // namespace tallymesh::link
