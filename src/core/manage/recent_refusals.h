// A packet that its ingress refuses is on no route, so no report tells of its loss. These are only for the operator.
#pragma once

#include <cmath>
#include <utility>

#include "base/limits.h"

namespace tallymesh {

class RecentRefusals {
 public:
  // Packets are shed for want of CPU, so it reads their total now and then.
  void follow(Instant now, uint64_t total) {
    sum_ *= std::exp2(-seconds(now - std::exchange(read_, now)) / seconds(limits::kRecentTime));
    sum_ += static_cast<double>(total - std::exchange(total_, total));
  }

  // To go with a sum that fades over kLastingTime. This one ends sooner after an outage does.
  double packets() const {
    return sum_ < kStrays ? 0 : sum_ * seconds(limits::kLastingTime) / seconds(limits::kRecentTime);
  }

 private:
  static constexpr double kStrays = 3;  // such as an idle host's router solicitations, which are no outage

  double sum_ = 0;
  uint64_t total_ = 0;
  Instant read_{};
};

}  // namespace tallymesh
