#include "manage/time_left.h"

#include "control/ledger/branches.h"

namespace tallymesh {
namespace {

Route from_lower_end(std::span<const verdict::Record::Party> parties) {
  const Route routers = verdict::route_of(parties);
  return std::min(routers, reversed(routers));
}

}  // namespace

TimeLeft::TimeLeft(RouterId self, const Clock& clock, const verdict::Ledger& ledger, const audit::Penalty& penalty) {
  std::vector<const verdict::Record*> standing;
  for (const auto& [key, record] : ledger.records()) {
    if (!record.slot.empty() && !ledger.excluded().voids(record)) verdict::add_standing(standing, record);
  }
  for (const verdict::Record* record : standing) {
    if (!record->verdict) continue;
    const Instant signing =
        std::min(clock.now(), clock.instant_of(verdict::signing_of(record->epoch, record->shift, clock).earliest));
    const audit::Probation own =
        record->author() == self ? penalty.probation_of(verdict::route_of(record->parties)) : audit::Probation();
    Duration& left = left_[{*record->verdict, from_lower_end(record->parties)}];
    // Its author lifts it on hearing of a pardon for any of its routers.
    const bool is_forgiven = std::ranges::any_of(record->parties, [&](const verdict::Record::Party& router) {
      return ledger.excluded().is_dead_key(router.id, router.generation);
    });
    const Instant signed_end = is_forgiven ? clock.now() : signing + record->probation;
    left = std::max(left, (own.declared > 0 ? own.until : signed_end) - clock.now());
  }
  // A verdict on a router follows from those on its links and segments, and may fall with the first of them.
  for (const auto& [id, exclusion] : ledger.excluded().all()) {
    const auto left = exclusion.routers.size() > 1 ? of(exclusion) : std::nullopt;
    if (!left) continue;
    for (const verdict::Record::Party& router : exclusion.routers) {
      Duration& least = left_.try_emplace({exclusion.verdict, {router.id}}, *left).first->second;
      least = std::min(least, *left);
    }
  }
}

std::optional<Duration> TimeLeft::of(const verdict::Exclusion& exclusion) const {
  const auto found = left_.find({exclusion.verdict, from_lower_end(exclusion.routers)});
  return found == left_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tallymesh
