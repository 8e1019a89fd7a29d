// To a router that is resumed from a snapshot, all the time since the snapshot is one stall. It cannot tell that from a
// pause, but its counts of those intervals may lack packets. So it names them beside its summaries.
#pragma once

#include <deque>

#include "base/clock.h"
#include "boundary/segment.h"

namespace tallymesh::audit {

class Stalls {
 public:
  explicit Stalls(const Clock& clock) : clock_(clock) {}

  // It has just ended. Packets that are counted at any moment have dates within their lifetime.
  void add(Duration pause) {
    if (pause < limits::kQuickestRestore) return;
    const MeshTime now = clock_.packet_time();
    // What was open at the snapshot may since have been settled, and in a long stall forgotten by the other end.
    const bool is_long = pause > limits::kAccountMemory - limits::kLongestSilence;
    const MeshTime first = now - pause - (is_long ? limits::kLongestSilence : limits::kLifetime);
    const count::Span stall{count::interval_of(first), count::interval_of(now) + 1};
    if (stalls_.empty() || stalls_.back().end < stall.end || is_long) stalls_.push_back(stall);
    while (count::start_of(stalls_.front().end) < now - limits::kLongProbation) stalls_.pop_front();
  }

  // From the first to the last of those that touch the span. Empty if none does.
  count::Span around(count::Span span) const {
    count::Span all{};
    for (const count::Span stall : stalls_) {
      if (stall.first < span.end && span.first < stall.end) all = all.with(stall);
    }
    return all;
  }

  void clear() { stalls_.clear(); }

 private:
  const Clock& clock_;
  std::deque<count::Span> stalls_;
};

}  // namespace tallymesh::audit
