// Whether a wire keeps losing datagrams: Page's cumulative sum of those lost, less a share of those sent. A plain rate
// would fire by chance on a sound wire that loses in bursts.
#pragma once

#include <utility>

#include "base/limits.h"

namespace tallymesh::link {

class WireLoss {
 public:
  // For each datagram but a replay: by how much it raised the highest counter seen. One that was overtaken gives 0,
  // and so takes back the loss that was counted for it.
  void on_arrival(uint64_t advance) { unjudged_ += static_cast<double>(advance) * (1 - limits::kSoundWireLoss) - 1; }

  // About once a second, which is far longer than a datagram stays overtaken. True for a strike.
  bool judge() {
    sum_ = std::max(0.0, sum_ + std::exchange(unjudged_, 0));
    if (sum_ < limits::kWireStrike) return false;
    sum_ = limits::kWireStrike / 2;
    return true;
  }
  // Before judge(), if this router's own socket may have dropped them.
  void excuse() { unjudged_ = std::min(unjudged_, 0.0); }

  // The link is then probed, so that it is judged, and cleared, even after its traffic has left.
  bool is_suspect() const { return sum_ > limits::kWireStrike / 4; }

 private:
  double unjudged_ = 0;
  double sum_ = 0;
};

}  // namespace tallymesh::link
