// A dropper that passes on no record would keep its verdict from the routers behind it. But it must pass on summaries
// or be debited at both ends, and in those each end says whether it holds the segment lossy. If no such verdict has
// come the usual way a while later, the other end gives its own.
//
// That gives a liar no new power: it could have the same verdict by not answering, on a segment that holds itself.
#pragma once

#include "control/audit/penalty.h"
#include "control/ledger/naming.h"

namespace tallymesh::audit {

class WithheldVerdicts {
 public:
  WithheldVerdicts(const Clock& clock, const verdict::Ledger& ledger, Penalty& penalty)
      : clock_(clock), ledger_(ledger), penalty_(penalty) {}

  // Segments begin with this router. Near a probation's end its lifting could overtake a summary.
  bool is_worth_telling(const Route& segment) const { return penalty_.is_lossy_for(segment, limits::kShortProbation); }
  void on_told(const Route& segment) {
    if (!is_known(segment)) heard_.try_emplace(segment, clock_.now());
  }

  // The other end may still tell of it for a moment after `until`. If it means that, it will do so again.
  void forgive(const Route& part, Instant until) {
    std::erase_if(heard_, [&](const auto& one) {
      return verdict::holds_part(one.first, part) && one.second - limits::kWithheldVerdictsWait <= until;
    });
  }

  void poll() {
    std::erase_if(heard_, [&](const auto& one) {
      if (clock_.now() < one.second + limits::kWithheldVerdictsWait) return false;
      if (!is_known(one.first))
        penalty_.report(one.first, Offence::kLossyAtOtherEnd, clock_.now(), Shown::kByWaiting, /*ended=*/one.second);
      return true;
    });
  }

 private:
  bool is_known(const Route& segment) const { return ledger_.excluded().worst_in(segment) >= verdict::Verdict::kLossy; }

  const Clock& clock_;
  const verdict::Ledger& ledger_;
  Penalty& penalty_;
  std::map<Route, Instant> heard_;
};

}  // namespace tallymesh::audit
