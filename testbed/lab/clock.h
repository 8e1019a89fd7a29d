// The one timeline of a lab's records: the first host's wall clock when the lab began, carried forward by each host's
// monotonic clock. So neither a skewed host nor a wall clock that jumps can bend a measurement.
#pragma once

#include "base/types.h"

namespace tallymesh::lab {

inline Duration monotonic_now() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

inline Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e6)); }

inline double wall_clock_now() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

class LabClock {
 public:
  explicit LabClock(Duration offset) : offset_(offset) {}
  static LabClock showing(double now) { return LabClock(from_seconds(now) - monotonic_now()); }

  // Unix seconds.
  double now() const { return seconds(monotonic_now() + offset_); }
  double at(Instant instant) const { return seconds(instant.uptime() + offset_); }
  Instant instant_of(double time) const { return Instant(from_seconds(time) - offset_); }

  // From the monotonic clock, which all processes of a host share.
  Duration offset() const { return offset_; }

 private:
  Duration offset_;
};

}  // namespace tallymesh::lab
