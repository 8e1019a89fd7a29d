// Whoever can make records at will could stop all sealing by making them late, and to refuse them would split epochs.
// So routers complain of such a source, and the word of more than f defers it: for a while the seal leaves its records
// out, and so no longer depends on when they come. Routing obeys them as ever. model/deferral.pml checks
// this rule.
#pragma once

#include "control/ledger/excluded_set.h"

namespace tallymesh::verdict {

// A declaration's author; or the two ends of an accused segment with a gap for each router between them, as there are
// many ways between two routers. Empty for the other records, of which no router can make many.
Source source_of(const Record& record);
bool is_source(const Route& routers);

// How long a complaint stands. When it ends the source can spoil some epochs again, and f keys may take turns.
constexpr Epoch complaint_life(size_t f) { return limits::kComplaintLife * std::max<size_t>(f, 1); }

class Complaints {
 public:
  Complaints() = default;
  // Those that stand in every epoch from `first` to `last`. `excluded` says which keys are dead or convicted by then.
  Complaints(const Records& records, const ExcludedSet& excluded, size_t f, Epoch first, Epoch last);

  bool holds(RouterId author, const Source& source) const;
  // Convicted, or complained of by more than f. Its records may be held back somewhere.
  bool is_discredited(const Source& source) const;
  // How many of the sources that it complains of are discredited. Each may have had it date a complaint back.
  size_t count_borne_out(const Source& author) const;
  // Complained of by more than f that are not discredited: only their complaints are sure to have reached everyone.
  bool defers(const Source& source) const;
  // Whether the seal is the same whichever of its records have come. All that a convicted router declares is replaced.
  bool is_settled(const Source& source) const { return is_convicted(source) || defers(source); }
  // What the seal of `epoch` leaves out: also whatever one of that epoch's judges complains of. A partition may have
  // too few correct routers to defer anyone, and then seals the epochs in which they have their turn.
  Sources left_out(Epoch epoch) const;
  // The sources on which a connected router could differ from this one, given those whose records came `late` here.
  // The epoch may be sealed only if there is none.
  Sources in_doubt(Epoch epoch, const Sources& late) const;

 private:
  bool is_convicted(const Source& source) const { return source.size() == 1 && convicted_.contains(source[0]); }
  const std::set<RouterId>& authors_against(const Source& source) const;
  bool is_judged(const Source& source, Epoch epoch) const;
  bool is_left_out(const Source& source, Epoch epoch) const;

  size_t f_ = 0;
  std::map<Source, std::set<RouterId>> authors_;
  std::set<RouterId> convicted_;
};

}  // namespace tallymesh::verdict
