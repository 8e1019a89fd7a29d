// Three ways to weigh things that happen over time.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/limits.h"

namespace tallymesh {

// What is left of 1.
inline double faded(Duration age, Duration half_life) { return std::exp2(-seconds(age) / seconds(half_life)); }

// A token bucket: the bound on a peer's claim to our work.
class TokenBucket {
 public:
  TokenBucket(double per_second, double burst) : per_second_(per_second), burst_(burst), tokens_(burst) {}

  bool has_room(Instant now) {
    tokens_ = std::min(burst_, tokens_ + per_second_ * seconds(now - filled_));
    filled_ = now;
    return tokens_ >= 1;
  }
  bool is_full(Instant now) const { return tokens_ + per_second_ * seconds(now - filled_) >= burst_; }
  bool is_half_full(Instant now) { return has_room(now) && tokens_ >= burst_ / 2; }
  // May run into debt, for work whose size is known only afterwards.
  void spend(double tokens) { tokens_ -= tokens; }

  // Takes over the rate and the burst, but not what is in hand.
  void resize_as(const TokenBucket& other) {
    per_second_ = other.per_second_;
    burst_ = other.burst_;
  }

  bool take(Instant now, double tokens = 1) {
    if (!has_room(now)) return false;
    spend(tokens);
    return true;
  }

 private:
  double per_second_;
  double burst_;
  double tokens_;
  Instant filled_{};
};

class Ticker {
 public:
  explicit Ticker(Duration period) : period_(period) {}

  bool due(Instant now) {
    if (now < next_) return false;
    next_ = now + period_;
    return true;
  }

 private:
  Duration period_;
  Instant next_{};
};

}  // namespace tallymesh
