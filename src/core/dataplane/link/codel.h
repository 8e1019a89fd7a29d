// CoDel (RFC 8289): tells TCP to slow down once a queue has stood for a while, so that it never has to overflow.
#pragma once

#include <cmath>

#include "base/limits.h"

namespace tallymesh::link {

class CoDel {
 public:
  // Asked for each packet as it leaves, with whether it waited too long. True if it should be marked or dropped.
  bool signals(Instant now, bool is_slow) {
    if (!is_slow) {
      state_ = State::kShort;
    } else if (state_ == State::kShort) {
      // If the queue is back soon, the pace that last ended it is a good guess.
      signals_ = now - next_ < 16 * limits::kStandingTime ? signals_ - signals_ / 8 : 0;
      next_ = now + limits::kStandingTime;
      state_ = State::kLong;
    } else if (now >= next_) {
      next_ = now + std::chrono::duration_cast<Duration>(limits::kStandingTime / std::sqrt(++signals_));
      return true;
    }
    return false;
  }

 private:
  enum class State : uint8_t { kShort, kLong };
  State state_ = State::kShort;
  uint32_t signals_ = 0;
  Instant next_{};
};

}  // namespace tallymesh::link
