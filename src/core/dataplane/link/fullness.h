// The far end's view of a queue, and why "my queue overflowed" is not a free excuse: what overflows must then arrive.
#pragma once

#include <deque>

#include "base/limits.h"

namespace tallymesh::link {

// A queue drops only when it has kept its link busy for kQueueTime. Half of that leaves room for a bad wire.
constexpr bool explains_overflow(uint64_t carried_bytes, uint64_t capacity_bps) {
  return capacity_bps > 0 && static_cast<double>(carried_bytes) >= seconds(limits::kQueueTime / 2) * capacity_bps / 8;
}

class FullnessMeter {
 public:
  explicit FullnessMeter(uint64_t capacity_bps) : bytes_per_second_(static_cast<double>(capacity_bps) / 8) {}

  void set_capacity(uint64_t capacity_bps) { bytes_per_second_ = static_cast<double>(capacity_bps) / 8; }
  uint64_t capacity_bps() const { return static_cast<uint64_t>(8 * bytes_per_second_); }
  // Counts a datagram as it was on the wire.
  void add(Instant now, size_t wire_bytes);
  // The link was full for as long as before, so what it carried then is scaled to the new capacity.
  void recertify(uint64_t capacity_bps);
  // How many bytes came in between, while the link was running at its capacity.
  uint64_t carried(Instant from, Instant to) const;
  // For the operator. What a stall has bunched up fills a link for a moment, however idle it is, and does not count.
  bool stayed_full_since(Instant since) const;

 private:
  struct Spell {
    Instant from;
    Instant to;
    uint64_t bytes;
  };

  double bytes_per_second_;
  double level_ = 0;  // of a leaky bucket, in seconds at full capacity
  Instant drained_{};
  uint64_t rising_ = 0;  // bytes that have raised the level from nothing, and are in no spell yet
  std::deque<Spell> spells_;
};

}  // namespace tallymesh::link
