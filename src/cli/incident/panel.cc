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
  using Blame = std::set<std::pair<std::string_view, uint32_t>>;  // ids and epochs
  // By f too, which may be being raised, and by whether they are cut off, and so have missed events.
  std::map<std::tuple<uint32_t, bool, Blame>, size_t> alike;
  for (const Account* account : heard) {
    Blame held;
    for (const pb::Exclusion& one : account->status->exclusions()) {
      if (is_blame(one.verdict())) held.emplace(one.id(), one.epoch());
    }
    if (++alike[{account->status->max_compromised(), account->is_cut_off(), std::move(held)}] <= seats)
      panel.push_back(account->name);
  }
  return panel;
}

}  // namespace tallymesh::incident
