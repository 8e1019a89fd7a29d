// The TUN device does not say when a packet came. But none came before the device was last found empty, nor before the
// read that made room for it.
#pragma once

#include <deque>

#include "base/types.h"

namespace tallymesh {

class QueueAge {
 public:
  explicit QueueAge(uint64_t capacity) : capacity_(capacity) {}

  // `now` is from before the reads that followed the first `reads`, all of which have been dealt with.
  void on_turn(Instant now, uint64_t reads) {
    turn_ = now;
    for (; !marks_.empty() && marks_.front().reads + capacity_ <= reads; marks_.pop_front())
      since_ = marks_.front().time;
    if (marks_.empty() || marks_.back().reads != reads) marks_.push_back({reads, now});
  }
  // In this turn.
  void on_emptied() {
    since_ = turn_;
    marks_.clear();
  }

  // Every packet that is read in this turn came later.
  Instant since() const { return since_; }

 private:
  struct Mark {
    uint64_t reads;
    Instant time;
  };

  uint64_t capacity_;
  Instant turn_{};
  Instant since_{};
  std::deque<Mark> marks_;
};

}  // namespace tallymesh
