#include "cli/incident/link_figures.h"

namespace tallymesh::incident {

LinkFigures::LinkFigures(const Accounts& accounts) {
  for (const Account& account : accounts.heard) {
    if (!account.status) continue;
    for (const pb::Neighbor& link : account.status->neighbors()) words_[{account.name, link.name()}] = &link;
  }
}

const pb::Neighbor* LinkFigures::word_of(const std::string& router, const std::string& neighbor) const {
  const auto found = words_.find({router, neighbor});
  return found == words_.end() ? nullptr : found->second;
}

Json LinkFigures::of(const std::string& from, const std::string& to) const {
  Json row{{"from", from}, {"to", to}};
  for (const char* key : kKeys) row[key] = nullptr;
  if (const pb::Neighbor* sender = word_of(from, to)) {
    if (sender->has_delay_ms()) row["delay_ms"] = sender->delay_ms();
    if (sender->state() == "up" && sender->capacity_bps() > 0) row["load_percent"] = 100 * sender->load();
  }
  if (const pb::Neighbor* receiver = word_of(to, from)) {
    if (receiver->has_delay_ms()) row["delay_ms"] = receiver->delay_ms();
    if (receiver->has_jitter_ms()) row["jitter_ms"] = receiver->jitter_ms();
    if (receiver->has_loss()) row["loss_percent"] = 100 * receiver->loss();
  }
  return row;
}

Json LinkFigures::of_both_ways(const std::string& a, const std::string& b) const {
  const Json there = of(a, b);
  const Json back = of(b, a);
  Json row{{"directions", Json::array({there, back})}};
  for (const char* key : kKeys) row[key] = std::max(there.at(key), back.at(key));  // null is less than any number
  return row;
}

}  // namespace tallymesh::incident
