// With no repair the wire really loses packets, so a route's losses are asked about only beyond what it may lose.
#pragma once

#include <cmath>

#include "base/types.h"

namespace tallymesh::audit {

class Allowance {
 public:
  void on_sent(Instant now) {
    if (now >= window_ends_) window_ends_ = now + kWindow, sent_ /= 2, lost_ /= 2;
    ++sent_;
  }

  // Counts one loss. Were losses independent, chance would exhaust the allowance about once in 10^9 windows.
  bool covers_loss(size_t links) {
    const double expected = kPerLink * static_cast<double>(links) * sent_;
    return ++lost_ <= expected + 6 * std::sqrt(expected) + 6;
  }

 private:
  static constexpr double kPerLink = 0.002;  // what a sound wire is taken to lose
  static constexpr Duration kWindow = 15s;

  Instant window_ends_{};
  double sent_ = 0;
  double lost_ = 0;
};

}  // namespace tallymesh::audit
