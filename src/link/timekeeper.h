// Keeps this router's clock near its neighbours', so that a stamp's age and an epoch mean the same everywhere.
#pragma once

#include "link/links.h"

namespace tallymesh::link {

class Timekeeper {
 public:
  using OnDisagreement = std::function<void(RouterId neighbor, Duration offset)>;

  Timekeeper(Clock& clock, Links& links, const wire::Self& self, OnDisagreement on_disagreement)
      : clock_(clock), links_(links), self_(self), on_disagreement_(std::move(on_disagreement)) {}

  // Once, before any link comes up: a router that booted with a wrong wall clock takes its neighbours' time.
  // True if it did.
  bool adopt();
  // Slews toward the median. If it must step instead, that may take several steps, and then it has settled.
  enum class Change : uint8_t { kNone, kStepped, kSettled };
  Change poll();
  // The neighbours disagree with this clock, and a step is likely to follow.
  bool is_in_doubt() const { return periods_far_off_ > 0; }

 private:
  std::vector<Duration> offsets() const;
  void close_links_that_disagree();

  Clock& clock_;
  Links& links_;
  const wire::Self& self_;
  OnDisagreement on_disagreement_;
  std::map<RouterId, int> periods_apart_;
  Ticker period_{1s};
  int periods_far_off_ = 0;
  static constexpr int kPeriodsToSettle = 2;
  int periods_since_step_ = kPeriodsToSettle;
};

}  // namespace tallymesh::link
