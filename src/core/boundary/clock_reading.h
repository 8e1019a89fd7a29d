// What a session knows of its neighbour's clock. A time that arrives has lagged by the wire's delay less the clocks'
// difference, and one end alone cannot tell the two apart. So each end also tells the lag that it sees, and the two
// lags bound the difference from both sides, however slow or lopsided the wire is.
#pragma once

#include "base/limits.h"

namespace tallymesh::link {

struct ClockReading {
  // The neighbour's packet time is ahead of ours by something between these.
  Duration least;
  Duration most;
  bool is_caught_up;  // if not, it is only the neighbour's wall clock
  Shift shift{};      // the neighbour's, less ours

  Duration offset() const { return (least + most) / 2; }
  Duration round_trip() const { return most - least; }
  bool is_beyond(Duration limit) const { return shift != 0s || least > limit || most < -limit; }
  // If not, one end might drop the other's packets as expired, or misdate its records.
  bool is_usable() const { return shift == 0s && least > -limits::kLargestSkew && most < limits::kLargestSkew; }
};

}  // namespace tallymesh::link
