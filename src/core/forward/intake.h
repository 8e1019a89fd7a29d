// Where a router that cannot keep up sheds load: at the one place that needs no excuse, before packets are stamped.
#pragma once

#include "base/pacing.h"

namespace tallymesh::forward {

class Intake {
 public:
  // Lets in that share of the packets, evenly spaced.
  bool admits(Instant now, double share, bool ongoing) {
    if (share >= 1 || (ongoing && spared_.take(now))) return true;
    credit_ += share;
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  double credit_ = 0;
  Budget spared_{2000, 2000};  // so few packets of ongoing flows are never what keeps a processor busy
};

}  // namespace tallymesh::forward
