// Where a router that cannot keep up sheds load: at the one place that needs no excuse, before packets are stamped.
#pragma once

#include "base/pacing.h"

namespace tallymesh::forward {

class Intake {
 public:
  // A router that gathers its input for long does so because it has little of a core, which fewer packets fill.
  explicit Intake(Duration batch = 0s) : spared_(spared_pps(batch), kMostSpared) {}

  // Lets in that share of the packets, evenly spaced, whoever sent them. A lag that has another cause, such as a busy
  // hypervisor, does not shorten however much is shed. So it never sheds to below a rate that could not fill a
  // processor.
  bool admits(Instant now, double share) {
    if (share >= 1 || spared_.take(now)) return true;
    credit_ += share;
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  static constexpr double kMostSpared = 2000;  // packets a second
  static constexpr Duration kShortBatch = 7ms;
  static double spared_pps(Duration batch) {
    return kMostSpared * (seconds(kShortBatch) / seconds(std::max(batch, kShortBatch)));
  }

  double credit_ = 0;
  TokenBucket spared_;
};

}  // namespace tallymesh::forward
