// Since when, and until when, each router, link and segment has lately been barred by blame.
#pragma once

#include "base/instant.h"
#include "boundary/verdicts.h"

namespace tallymesh::forward {

class BlockedRoutes {
 public:
  enum class Barred { kNever, kAtTimes, kThroughout };

  // Their blame holds from then on, and no other. Times never go back, but Instant::never() rewrites the
  // past.
  void set(const verdict::Verdicts& verdicts, Instant from);
  void forget_before(Instant time);
  // As Verdicts::bars.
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
