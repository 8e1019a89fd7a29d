// Promise 2 to its letter. Each of the account's allowances is small, but an attacker may take them all at once. So one
// rule is above them: a segment may not lose 2% of half a minute, in debits and undeclared overflow together.
//
// Outages are left to their ration, since promise 1 calls them failed links. Packets that were late already are left
// to the overdraft: they expire in a sound segment's repairs, and any ingress can send them.
#pragma once

#include "tally/segment.h"

namespace tallymesh::audit {

// A segment's last intervals that carried packets. Time in which it carried none neither counts nor helps.
class HalfMinute {
 public:
  HalfMinute(tally::Segment& segment, tally::Interval end);

  // Whether so much more overflow would leave it within the rule.
  bool has_room_for(int64_t overflow) const;
  // Overflow alone is never enough: its router must first have the chance to say that it is congested.
  bool is_overdrawn() const;
  tally::Interval first() const { return first_; }

 private:
  tally::Interval first_ = 0;
  bool is_whole_ = false;
  bool has_outage_ = false;
  double sent_ = 0;
  double debit_ = 0;
  double excused_ = 0;
};

}  // namespace tallymesh::audit
