// The date that a record is stored with.
#include "control/ledger/ledger.h"

namespace tallymesh::verdict {

// A verdict keeps its date when it is renewed, declared from its other end, or proven in another way.
const Record* Ledger::earlier_record_of(const Record& record) const {
  const auto says_the_same = [&](const Record& other) {
    const auto& routers = record.parties;
    return other.verdict == record.verdict &&
           (other.parties == routers ||
            std::equal(routers.rbegin(), routers.rend(), other.parties.begin(), other.parties.end()));
  };
  if (!record.verdict) return nullptr;
  for (const Exclusion* in_force : excluded_.on_parts_of(route_of(record.parties))) {
    const auto found = records_.find(in_force->key);
    if (found != records_.end() && says_the_same(found->second)) return &found->second;
  }
  for (const Pending& one : pending_) {
    if (!one.is_withheld && says_the_same(one.record)) return &one.record;
  }
  return nullptr;
}

// What a router finds as it catches up may be far older, and its own clock may still be behind the mesh's.
Date Ledger::date_for(const Record& record) const {
  if (const Record* earlier = earlier_record_of(record)) return earlier->date();
  Date date = Date::now(clock_);
  if (!is_starting_ && listener_.is_level()) return date;
  if (record.epoch < date.at || (is_beyond_horizon(record) && !clock_.is_known())) date.at = record.epoch;
  return date;
}

}  // namespace tallymesh::verdict
