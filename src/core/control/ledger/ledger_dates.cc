// The date that a record is stored with.
#include "control/ledger/ledger.h"

namespace tallymesh::verdict {

std::optional<Date> Date::read(const pb::Control::Moment& moment) {
  if (!(moment.at() > 0 && moment.at() < UINT32_MAX)) return std::nullopt;
  return Date{moment.at(), limits::shift_of(moment.shift_s())};
}

pb::Control::Moment Date::moment() const {
  pb::Control::Moment moment;
  moment.set_at(at);
  moment.set_shift_s(shift.count());
  return moment;
}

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
  const Date now = date;
  if (record.epoch < date.at || (is_beyond_horizon(record) && !clock_.is_known())) date.at = record.epoch;
  if (!record.kills_keys()) return date;
  // Its epoch is that of its signing, which may be long before it was handed over. The sender has said when that was.
  // Whatever it says, the blame that is in force here did not end before it began.
  const auto put_off_to = [&](const Date& later) {
    if (later.at > date.at && (!later.is_after(now) || !clock_.is_known())) date = later;
  };
  put_off_to(record.taken);
  for (const auto& [id, blame] : excluded_.all()) {
    const auto is_killed = [&](const Record::Party& key) {
      return key.id == record.parties[0].id && key.generation < record.parties[0].generation;
    };
    if (is_blame(blame.verdict) && std::ranges::any_of(blame.routers, is_killed))
      put_off_to(records_.at(blame.key).date());
  }
  return date;
}

}  // namespace tallymesh::verdict
