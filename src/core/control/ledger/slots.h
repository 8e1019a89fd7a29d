// A router's verdicts without blame stand in a fixed number of slots, each of which rests between versions. That bounds
// what one author can make the mesh store. This is how an author chooses the slot.
//
// The common slots take any verdict. Each link has one more, for itself or a segment that begins with it, which is used
// when those run short. So neither links that fail nor decoys behind other links keep a verdict back.
#pragma once

#include "base/clock.h"
#include "control/ledger/excluded_set.h"

namespace tallymesh::verdict {

struct Declaration {
  Route segment;  // the author first; empty in a free slot
  Verdict verdict{};
  Epoch since = 0;
  std::string reason;
  size_t slot = 0;
  Source complains_of;
  Duration probation{};  // as in pb::Declaration
  uint32_t spared = 0;   // likewise
  // Of one that is in the ledger:
  Shift shift{};
  std::string key;
  bool is_replaceable = false;  // the next verdict in its slot would end it, and not stand beside it in a new branch
  bool would_evict = false;  // the next would begin so high a branch that a verdict which it has forgotten could fall
  bool is_evicted = false;   // by higher branches, so it is no longer obeyed
};

// A declaration counts from at most this long after its signing.
inline constexpr Duration kDeclaredAhead = (limits::kDelta + 1) * 1s;
inline Clock::Readings signing_of(Epoch since, Shift shift, const Clock& clock) {
  return clock.readings_of(MeshTime(since * 1s) - kDeclaredAhead, shift);
}

// Whether the slot takes a version that counts from `epoch`.
bool has_rested(const Declaration& slot, Epoch epoch);

// Whether this version of a slot, which is among the `records`, came sooner than a correct author would sign it.
bool has_had_no_rest(const Record& version, const Records& records);

// Whether `wanted` would add nothing to the author's `slots`, or to what is excluded.
bool is_needless(const Declaration& wanted, std::span<const Declaration> slots, const ExcludedSet& excluded);

// Every way from the segments' author to one router, the one that most of them share. Empty if no two share any.
Route merger_of(std::span<const Route> segments, size_t f);

// What to sign for `wanted`: itself, with a slot; or when all are full, a merger that frees some. Empty if it must
// wait. The common `slots` come first.
std::optional<Declaration> place(Declaration wanted, std::span<const Declaration> slots, const ExcludedSet& excluded,
                                 size_t f);

}  // namespace tallymesh::verdict
