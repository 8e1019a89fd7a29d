#include "cli/incident/panel.h"

namespace tallymesh::incident {
namespace {

size_t seats_for(std::vector<const Account*> heard) {
  if (heard.size() < kManyRouters) return heard.size();
  const auto claimed_f = [](const Account* one) { return one->status->max_compromised(); };
  std::ranges::sort(heard, {}, claimed_f);
  return 2 * size_t{claimed_f(heard[heard.size() / 2])} + 1;
}

}  // namespace

Names panel_of(std::vector<const Account*> heard) {
  const size_t seats = seats_for(heard);
  if (seats < heard.size())
    std::ranges::sort(heard, {}, [](const Account* one) { return std::hash<std::string>()(one->name); });
  Names panel;
  std::map<std::pair<std::string_view, uint32_t>, size_t> holders;  // by id and epoch
  std::map<uint32_t, size_t> claimants;                             // by f, which may be being raised
  for (const Account* account : heard) {
    bool is_needed = ++claimants[account->status->max_compromised()] <= seats;
    for (const pb::Exclusion& one : account->status->exclusions()) {
      if (is_blame(one.verdict())) is_needed |= ++holders[{one.id(), one.epoch()}] <= seats;
    }
    if (is_needed) panel.push_back(account->name);
  }
  return panel;
}

}  // namespace tallymesh::incident
