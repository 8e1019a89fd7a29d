// Since when, and until when, each router, link and segment has lately been barred by blame.
#pragma once

#include "control/ledger/excluded_set.h"

namespace tallymesh::forward {

class BlockedRoutes {
 public:
  enum class Barred { kNever, kAtTimes, kThroughout };

  // The blame in this set holds from then on, and no other. Times never go back, but Instant::never() rewrites the
  // past.
  void set(const verdict::ExcludedSet& excluded, Instant from);
  void forget_before(Instant time);
  // As ExcludedSet::bars.
  Barred since(Instant time, const Route& route) const;

 private:
  struct Period {
    Instant from;
    Instant until = Instant::max();
  };

  std::vector<std::pair<Route, Period>> all_;
  SegmentIndex<Period> index_;
};

}  // namespace tallymesh::forward
