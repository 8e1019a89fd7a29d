// Where a router that cannot keep up sheds load: at the one place that needs no excuse, before packets are stamped.
#pragma once

namespace tallymesh::forward {

class Intake {
 public:
  // Lets in that share of the packets, evenly spaced.
  bool admits(double share) {
    if (share >= 1) return true;
    credit_ += share;
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  double credit_ = 0;
};

}  // namespace tallymesh::forward
