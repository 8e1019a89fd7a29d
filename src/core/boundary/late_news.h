// Over long links the news of a failure comes later than Entry::recent reaches back. Such a segment remembers what it
// sent in the seconds before, and its account may credit that for the rest of its budget of outages.
#pragma once

#include <utility>
#include <vector>

#include "base/limits.h"

namespace tallymesh::count {

// Interval N begins at N times limits::kSummaryInterval of mesh time.
using Interval = uint32_t;

struct Packets {
  uint32_t all = 0;
  uint32_t protected_ones = 0;

  void operator+=(Packets more) { all += more.all, protected_ones += more.protected_ones; }
};

// Time passes in steps, with each of which Entry::recent moves on by one.
class LateNews {
 public:
  struct Batch {
    int64_t step;  // with which it ceased to be recent
    Interval interval;
    Packets packets;
  };

  // By how much, if the segment's wires take this long one way. A long link is failed some two round trips after it is
  // cut, packets are in it by then, and the news may have to cross all the others.
  static Duration lateness(Duration delay) {
    constexpr Duration kMost = 2s;  // or one outage would bring a dropper more than all of a budget does
    const Duration late = 6 * delay + 100ms - int64_t{limits::kCreditTicks - 1} * limits::kAccountTick;
    return std::clamp<Duration>(std::chrono::ceil<std::chrono::seconds>(late), 0s, kMost);
  }

  void set_lateness(Duration lateness) { steps_ = lateness / limits::kAccountTick; }
  void add(const Batch& batch) {
    forget_by(batch.step);
    sent_.push_back(batch);
  }
  // Seen during this step.
  void on_failure(int64_t step) {
    forget_by(step);
    if (!sent_.empty()) before_failure_ = std::exchange(sent_, {});
  }
  // The last one.
  std::vector<Batch>& before_failure() { return before_failure_; }

 private:
  void forget_by(int64_t step) {
    std::erase_if(sent_, [&](const Batch& batch) { return step - batch.step >= steps_; });
  }

  int64_t steps_ = 0;
  std::vector<Batch> sent_;
  std::vector<Batch> before_failure_;
};

}  // namespace tallymesh::count
