// Accusations that wait a moment for their conviction.
//
// A copy test draws f more accusations of its suspect within seconds. Each would cost every router of the mesh a
// write, two signature checks and a path search, just when the conviction that replaces them needs that time. So they
// are kept in memory, where nothing heeds them but the search for a culprit, and mostly leave only inside the finding.
#include "base/search.h"
#include "control/ledger/ledger.h"

namespace tallymesh::verdict {
namespace {

// An ingress that is short of CPU traces about four routes a second, and its finding must then come back here.
Duration gathering_time(size_t f) { return std::max<Duration>(1s, 250ms * (static_cast<int64_t>(f) + 2)); }

}  // namespace

void Ledger::gather(const pb::Record& accusation) {
  auto record = read(accusation);
  if (!record || !changes_anything(*record) || gathered_.contains(record->key)) return;
  const auto is_accused = [&](const Record::Party& one) { return excluded_.is_in_accusation(one.id); };
  if (record->parties.size() != 2 || std::ranges::none_of(record->parties, is_accused))
    return void(submit(std::move(*record), self_.id()));
  const std::string key = record->key;
  gathered_.emplace(key, Gathered{std::move(*record), clock_.now() + gathering_time(f())});
  draw_conclusions();
}

std::vector<Route> Ledger::gathered_links() const {
  std::vector<Route> links;
  links.reserve(gathered_.size());
  for (const auto& [key, one] : gathered_) links.push_back(route_of(one.record.parties));
  return links;
}

bool Ledger::has_gathered_on(const Route& route) const {
  return std::ranges::any_of(gathered_links(), [&](const Route& link) {
    return position_in(route, link) || position_in(route, reversed(link));
  });
}

// With the epoch of a new record, so the wait takes nothing from the time that it has to cross the mesh.
void Ledger::release_gathered() {
  const auto is_due = [&](const auto& one) { return one.second.until <= clock_.now(); };
  for (auto due = std::ranges::find_if(gathered_, is_due); due != gathered_.end();
       due = std::ranges::find_if(gathered_, is_due)) {
    pb::Record accusation = gathered_.extract(due).mapped().record.message;
    accusation.set_epoch(next_epoch());
    submit(accusation, self_.id());
  }
}

}  // namespace tallymesh::verdict
