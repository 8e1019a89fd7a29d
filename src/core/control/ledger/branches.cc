#include "control/ledger/branches.h"

#include <algorithm>

namespace tallymesh::verdict {
namespace {

// `higher` are the versions above it in its slot, in the order of their rank.
bool stands_in_epoch(Epoch epoch, const Record& version, std::span<const Record* const> higher) {
  if (!counts_for(version, epoch)) return false;
  size_t branches_above = 0;
  Branch last = version.rank.branch;
  for (const Record* other : higher) {
    if (!counts_for(*other, epoch)) continue;
    if (other->rank.branch == version.rank.branch) return false;
    if (std::exchange(last, other->rank.branch) != other->rank.branch && ++branches_above == limits::kBranches)
      return false;
  }
  return true;
}

}  // namespace

void add_standing(std::vector<const Record*>& standing, const Record& record) {
  const auto is_in_slot = [&](size_t from_end) {
    return standing.size() >= from_end && standing[standing.size() - from_end]->slot == record.slot;
  };
  if (!record.slot.empty() && is_in_slot(1)) {
    if (standing.back()->rank.branch == record.rank.branch) {
      standing.pop_back();
    } else if (is_in_slot(limits::kBranches)) {
      standing.erase(standing.end() - limits::kBranches);
    }
  }
  standing.push_back(&record);
}

// A version can begin to stand only when its own epoch comes, or a higher one begins to wait.
bool is_outranked_from(Epoch first, const Record& version, const std::map<std::string, Record>& records) {
  std::vector<const Record*> higher;
  for (auto at = records.upper_bound(version.key); at != records.end() && at->second.slot == version.slot; ++at) {
    higher.push_back(&at->second);
  }
  const auto stands = [&](Epoch epoch) { return epoch >= first && stands_in_epoch(epoch, version, higher); };
  return !stands(first) && !stands(version.epoch) &&
         std::ranges::none_of(higher, [&](const Record* other) { return stands(start_of_wait(*other)); });
}

}  // namespace tallymesh::verdict
