// How long things have lately had to be waited for.
#pragma once

#include "base/pacing.h"

namespace tallymesh::link {

inline constexpr Duration kLeastJitter = 10ms;  // an idle daemon's turn

// The longest of recent waits, such as for a neighbour to answer a probe.
class Slowness {
 public:
  Duration at(Instant now) const {
    if (peak_ == 0s) return peak_;
    return std::chrono::floor<Duration>(peak_ * faded(now - peaked_, limits::kSlownessHalfLife));
  }
  void add(Instant now, Duration wait) {
    peak_ = std::max(at(now), wait);
    peaked_ = now;
  }

 private:
  Duration peak_{};
  Instant peaked_{};
};

// The same for waits that recur. A single long one counts only for a moment.
class UsualSlowness {
 public:
  Duration at(Instant now) const { return std::max(recurring_.at(now), now < fresh_until_ ? all_.at(now) : 0s); }
  void add(Instant now, Duration wait) {
    if (now >= occasion_until_) earlier_ = all_, occasion_until_ = now + limits::kLongestLag;
    if (wait > all_.at(now)) fresh_until_ = now + limits::kLagMemory;
    all_.add(now, wait);
    recurring_.add(now, std::min(wait, earlier_.at(now)));
  }

 private:
  Slowness all_;
  Slowness earlier_;  // as that was before the present occasion: one stall makes many answers late
  Slowness recurring_;
  Instant occasion_until_{};
  Instant fresh_until_{};
};

}  // namespace tallymesh::link
