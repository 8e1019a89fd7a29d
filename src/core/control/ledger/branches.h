// Which versions of a slot count. An author that may have forgotten a slot begins a new branch in it, and a version
// replaces only those below it in its own branch. So an old or empty disk ends no verdict that it has not seen.
// The keys of a slot's versions sort by their rank, and no date has a part in that. model/branches.pml checks the rule.
#pragma once

#include <map>

#include "control/ledger/record.h"

namespace tallymesh::verdict {

// A version that is dated more than this many epochs ahead was signed before the clocks went back, so it counts at
// once. Nobody has to give it a new date, which its author might be away for, and a relay could abuse.
// A new one is dated delta + 1 ahead of its author's clock, which may be ahead by delta, and the last epochs are open.
inline constexpr Epoch kLongestLead = (limits::kDelta + 1) + limits::kDelta + (limits::kSealWait + 1);

// Whether that holds for such a record: a verdict without blame, or its lifting.
inline bool may_count_early(const Record& record) { return !record.slot.empty() && record.complains_of.empty(); }

// The first epoch for which the record does not count, but waits for its own.
inline Epoch start_of_wait(const Record& record) {
  return may_count_early(record) ? record.epoch - std::min(record.epoch, kLongestLead) : 0;
}

inline bool counts_for(const Record& record, Epoch epoch) {
  return epoch >= record.epoch || epoch < start_of_wait(record);
}

// Appends a record, and drops the version that it replaces or evicts. Call it in the order of their keys. What is left
// of a slot is the highest version in each of its highest branches.
void add_standing(std::vector<const Record*>& standing, const Record& record);

// Whether higher versions among the `records` replace or evict this one in every epoch from `first` on.
bool is_outranked_from(Epoch first, const Record& version, const std::map<std::string, Record>& records);

}  // namespace tallymesh::verdict
