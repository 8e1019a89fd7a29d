// A seal is one router's word, and is never made again. When a record comes for epochs that are already sealed, as
// after a partition or over a very slow link, the router says which of its seals lack it.
#include "verdict/branches.h"
#include "verdict/ledger.h"

namespace tallymesh::verdict {

// Before it is among the records. The spent epochs are on the disk, so they include the seals of earlier starts, and
// also some that were skipped.
Ranges Ledger::sealed_without(const Record& record) const {
  const auto held = records_.find(record.key);
  const Epoch not_yet_due = oldest_open() + 2;
  Epoch end = held == records_.end() ? not_yet_due : std::min(not_yet_due, held->second.epoch);
  // Blame that replaces it was in the seals, though a pardon may have ended that since.
  if (record.blames()) {
    for (const Exclusion* known : closed_.on_parts_of(route_of(record.parties))) {
      if (is_blame(known->verdict) && is_replaced_by(record, known->routers, known->epoch))
        end = std::min(end, known->epoch);
    }
  }
  const Epoch first = is_beyond_horizon(record) && may_count_early(record) ? 0 : record.epoch;
  return first < end ? spent_.own().within(first, end) : Ranges();
}

// Once for all that the disk has confirmed together, as the end of a partition may bring thousands.
void Ledger::tell_of_superseded(std::span<const Pending> durable) {
  Ranges epochs;
  std::set<std::string> ids;
  for (const Pending& one : durable) {
    for (const auto& [from, to] : one.superseded) epochs.add(from, to);
    if (!one.superseded.empty()) ids.insert(one.record.id());
  }
  if (epochs.empty()) return;
  listener_.on_superseded(static_cast<Epoch>(epochs[0].from), static_cast<Epoch>(epochs[epochs.size() - 1].to - 1),
                          ids);
}

}  // namespace tallymesh::verdict
