// How long each verdict without blame has yet to run. Offences begin a probation again without a new record, so only
// its author knows. The others know what was signed, which is the least that it can be.
#pragma once

#include "base/hash_map.h"
#include "control/audit/penalty.h"

namespace tallymesh {

class TimeLeft {
 public:
  TimeLeft(RouterId self, const Clock& clock, const verdict::Ledger& ledger, const audit::Penalty& penalty);

  // Empty for blame, which has no end.
  std::optional<Duration> of(const verdict::Exclusion& exclusion) const;

 private:
  HashMap<std::pair<verdict::Verdict, Route>, Duration> left_;  // each from its lower end
};

}  // namespace tallymesh
