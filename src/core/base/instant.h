// A reading of the host's monotonic clock, which begins near 0 at each boot and means nothing to another router.
// It is no std::chrono::time_point, as one of those that was never set reads as the host's boot: perhaps a moment ago.
#pragma once

#include <chrono>
#include <compare>

namespace tallymesh {

using Duration = std::chrono::microseconds;

class Instant {
 public:
  // One that has not been set is never().
  constexpr Instant() = default;
  constexpr explicit Instant(Duration uptime) : uptime_(uptime) {}

  // Longer ago than any date that a router can hold. It is finite, so the time since then can be worked with.
  static constexpr Instant never() { return {}; }
  // Not yet. Only compare with this one.
  static constexpr Instant max() { return Instant(Duration::max()); }

  constexpr Duration uptime() const { return uptime_; }

  constexpr Instant& operator+=(Duration by) { return *this = *this + by; }
  constexpr Instant& operator-=(Duration by) { return *this = *this - by; }
  friend constexpr Instant operator+(Instant from, Duration by) { return Instant(from.uptime_ + by); }
  friend constexpr Instant operator-(Instant from, Duration by) { return Instant(from.uptime_ - by); }
  friend constexpr Duration operator-(Instant to, Instant from) { return to.uptime_ - from.uptime_; }
  friend constexpr auto operator<=>(Instant, Instant) = default;

 private:
  Duration uptime_ = -std::chrono::years(200);  // epochs span 136 years, and nanoseconds 292
};

}  // namespace tallymesh
