// Whether a wire keeps losing datagrams: Page's cumulative sum of those lost, less a share of those sent. A plain rate
// would fire by chance on a sound wire that loses in bursts.
//
// A cut that is too short to fail the link loses datagrams too. It counts just the same, but as a failure of the link.
#pragma once

#include <utility>

#include "base/limits.h"
#include "dataplane/link/wire_figures.h"

namespace tallymesh::link {

class WireLoss {
 public:
  // For each datagram but a replay: by how much it raised the highest counter seen, and after how long a `silence`. One
  // that was overtaken gives 0, and so takes back the loss that was counted for it.
  void on_arrival(uint64_t advance, Duration silence = 0s) {
    const double excess = static_cast<double>(advance) * (1 - limits::kSoundWireLoss) - 1;
    all_.unjudged += excess;
    count_.on_arrival(advance);
    if (advance <= limits::kLeastCutDatagrams || silence < limits::kShortestCut) scattered_.unjudged += excess;
  }

  // About once a second, which is far longer than a datagram stays overtaken. True for an offence.
  bool judge() {
    constexpr double kHalf = limits::kWireStrike / 2;
    count_.settle();
    all_.settle();
    scattered_.settle();
    if (all_.sum < limits::kWireStrike) return false;
    was_cut_ = scattered_.sum < kHalf;
    all_.sum = kHalf;
    scattered_.sum = std::min(scattered_.sum, kHalf);
    return true;
  }
  // Whether the last offence was mostly for cuts.
  bool was_cut() const { return was_cut_; }
  // Before judge(), if this router's own socket may have dropped them.
  void excuse() {
    count_.excuse();
    for (Sum* one : {&all_, &scattered_}) one->unjudged = std::min(one->unjudged, 0.0);
  }

  // The link is then probed, so that it is judged, and cleared, even after its traffic has left.
  bool is_suspect() const { return all_.sum > limits::kWireStrike / 4; }
  const LossCount& count() const { return count_; }

 private:
  struct Sum {
    double unjudged = 0;
    double sum = 0;

    void settle() { sum = std::max(0.0, sum + std::exchange(unjudged, 0)); }
  };

  Sum all_;
  Sum scattered_;  // without the cuts
  bool was_cut_ = false;
  LossCount count_;
};

}  // namespace tallymesh::link
