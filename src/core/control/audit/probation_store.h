// A declaration says how long its probation was when it was signed. Offences begin that again without a new record, so
// the author keeps the present figures on its disk, and a restart neither ends a probation nor stretches it.
// A store that is not proven whole may lack the last offences, so there each probation begins again.
#pragma once

#include "control/audit/penalty.h"

namespace tallymesh::audit {

class ProbationStore {
 public:
  ProbationStore(const wire::Self& self, const Clock& clock, verdict::Ledger& ledger, Penalty& penalty)
      : self_(self), clock_(clock), ledger_(ledger), penalty_(penalty) {}

  void load(const std::map<std::string, std::string>& stored);
  // For a pardon that comes before the first review.
  void forgive(RouterId router);
  // `tally clear`: what has not offended since `until` is lifted at the next review. Call it before each review,
  // for as long as the order is in force.
  void clear(const Route& part, Instant until) { cleared_[part] = until; }
  // Once a second, from when the router has caught up: until then its clock may be wrong. Lifts the verdicts that have
  // passed their probation.
  void review();

 private:
  void begin_again();
  void resume(std::span<const verdict::Declaration> declared);
  void forgive_by_date(std::span<const verdict::Declaration> declared);
  void sign_longer_ones(std::span<const verdict::Declaration> declared);
  void save(std::span<const verdict::Declaration> declared);

  const wire::Self& self_;
  const Clock& clock_;
  verdict::Ledger& ledger_;
  Penalty& penalty_;
  pb::KeptProbations earlier_;            // until they are resumed
  std::optional<Instant> doubted_until_;  // the book may lack offences until then
  std::map<Route, Instant> cleared_;      // since the last review
  std::string saved_;                     // without its date
};

}  // namespace tallymesh::audit
