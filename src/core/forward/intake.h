// Where a router that cannot keep up sheds load: at the one place that needs no excuse, before packets are stamped.
#pragma once

#include <vector>

#include "base/pacing.h"

namespace tallymesh::forward {

class Intake {
 public:
  // Lets in that share of the packets, evenly spaced. A lag that has another cause, such as a busy hypervisor, does not
  // shorten however much is shed. So flows that are under way keep a rate that could never be what fills a processor.
  bool admits(Instant now, double share, uint32_t flow) {
    if (share >= 1) return true;
    if (std::exchange(seen_[flow % seen_.size()], flow) == flow && spared_.take(now)) return true;
    credit_ += share;
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  double credit_ = 0;
  std::vector<uint32_t> seen_ = std::vector<uint32_t>(4096);  // flows, by their hash
  Budget spared_{2000, 2000};                                 // packets a second
};

}  // namespace tallymesh::forward
