// What crossed the routers of one attack, and what they destroyed of it, as the lab counted it.
#pragma once

#include "checks/run.h"

namespace tallymesh::scenario::checks {

class Transit {
 public:
  Transit(const Plan& plan, const Run& run, const Strike& strike);

  // Those times of `harm` from which the attackers destroyed 2% of all that crossed them in 30 s, and had not stopped
  // after that. It does not matter how the loss is spread over that time, but one blackout alone is a failure.
  std::set<double> intolerable_spells(const std::set<double>& harm) const;

  // Whether an honest queue could have lost what they destroyed in those 30 s, and they say that it did: on links that
  // were really full, and on segments whose victims did not fit within the guaranteed rates.
  bool was_overflow_possible(double began) const;

  // In the 30 s around that time, on the segment where it was largest.
  double share_destroyed(double t) const;

  // Within about a second of that time.
  bool destroyed_any(double t) const;

 private:
  using Rows = std::vector<const TransitRow*>;

  Rows spell_from(double began) const;
  bool was_full(const Rows& segment) const;
  bool was_above_guarantees(const Rows& segment) const;

  const Plan& plan_;
  const Strike& strike_;
  std::multimap<double, const TransitRow*> rows_;  // by time
};

}  // namespace tallymesh::scenario::checks
