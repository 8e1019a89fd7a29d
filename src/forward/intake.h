// How much of its customers' traffic a router takes on. A processor that cannot keep up is a queue with no bound and no
// loss notes: packets that wait in it look held up, and answers look withheld. So a router whose polls keep coming late
// turns packets away at the one place where that needs no excuse, before they are stamped.
#pragma once

#include <algorithm>
#include <utility>

#include "base/pacing.h"

namespace tallymesh::forward {

class Intake {
 public:
  explicit Intake(Instant now) : polled_(now) {}

  // The share settles where the mean wait for a poll is limits::kBearableLag.
  void on_poll(Instant now) {
    const Duration lag = std::min(now - std::exchange(polled_, now), kLongestCounted);
    const double excess = seconds(lag) / seconds(limits::kBearableLag) - 1;
    share_ = std::clamp(share_ - std::min(excess, 1.0) * seconds(lag) / seconds(kResponseTime), 0.0, kMostInHand);
  }

  bool admits(Instant now, bool ongoing) {
    if (share_ >= 1 || (ongoing && spared_.take(now))) return true;
    credit_ += share_;
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  static constexpr Duration kResponseTime = 1s;  // from everything to nothing, at the quickest
  // Together these let a pause or two cost nothing, however long.
  static constexpr Duration kLongestCounted = 200ms;
  static constexpr double kMostInHand = 1.4;

  Instant polled_;
  double share_ = kMostInHand;
  double credit_ = 0;
  Budget spared_{2000, 2000};  // so few packets of ongoing flows are never what keeps a processor busy
};

}  // namespace tallymesh::forward
