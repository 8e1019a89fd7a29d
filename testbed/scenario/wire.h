// One direction of one link, or of one of its circuits, as bad as the scenario makes it. It decides fates and holds no
// bytes, so the lab and the simulator can each keep datagrams in their own way.
#pragma once

#include <absl/container/inlined_vector.h>

#include "scenario/plan.h"

namespace tallymesh::scenario {

struct Arrival {
  Duration delay{};
  std::optional<size_t> flipped_bit;

  // Applies the flip, if any, to the receiver's copy.
  void damage(std::span<uint8_t> datagram) const;
};

class Wire {
 public:
  Wire(const Plan& plan, RouterId from, RouterId to, size_t circuit = 0);

  // No arrival if the datagram is lost, and two if it is duplicated. `now` is by any clock that never goes back.
  absl::InlinedVector<Arrival, 2> carry(Duration now, size_t bytes);

  // A cut, partition or impair event that covers this wire. Several may overlap; `id` tells them apart.
  void begin(size_t id, const Event& event);
  void end(size_t id);

 private:
  struct Fault {
    size_t id = 0;
    bool cut = false;
    Impairment impairment;
  };

  void apply_faults();
  bool loses();
  std::optional<Duration> queueing_delay(Duration now, size_t bytes);
  Arrival arrival(Duration wait, size_t bytes);

  Network network_;
  Duration sound_delay_;
  Dice dice_;
  std::vector<Fault> faults_;

  bool cut_ = false;
  double loss_ = 0;
  Duration delay_{};
  uint64_t capacity_bps_ = 0;
  bool losing_ = false;
  double free_at_us_ = 0;
};

}  // namespace tallymesh::scenario
