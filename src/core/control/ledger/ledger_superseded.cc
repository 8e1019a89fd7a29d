// A seal is one router's word, and is never made again. When a record comes for epochs that are already sealed, as
// after a partition or over a very slow link, the router says which of its seals lack it.
#include "control/ledger/branches.h"
#include "control/ledger/ledger.h"

namespace tallymesh::verdict {

// Since when blame that replaces it has been in the seals, though a pardon may be about to end that.
std::optional<Epoch> Ledger::replaced_from(const Record& record) const {
  std::optional<Epoch> from;
  if (!record.blames()) return from;
  for (const Exclusion* known : closed_.on_parts_of(route_of(record.parties))) {
    if (is_blame(known->verdict) && is_replaced_by(record, known->routers, known->epoch))
      from = std::min(from.value_or(known->epoch), known->epoch);
  }
  return from;
}

// 0 stands for all that are open. Neighbours hand over replaced blame when a pardon comes, and it can count only from
// that pardon's epoch.
Epoch Ledger::first_open_epoch_of(const Record& record) const {
  if (!counts_for(record, oldest_open())) return record.epoch;
  if (!replaced_from(record)) return 0;
  std::optional<Epoch> first;
  for (auto [at, end] = pardons_among(records_); at != end; ++at) {
    if (const Epoch epoch = at->second.epoch; epoch >= oldest_open()) first = std::min(first.value_or(epoch), epoch);
  }
  return first.value_or(0);
}

// Before it is among the records. The spent epochs are on the disk, so they include the seals of earlier starts, and
// also some that were skipped.
Ranges Ledger::sealed_without(const Record& record) const {
  const auto held = records_.find(record.key);
  const Epoch not_yet_due = oldest_open() + 2;
  const Epoch end = std::min({not_yet_due, held == records_.end() ? not_yet_due : held->second.epoch,
                              replaced_from(record).value_or(not_yet_due)});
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
