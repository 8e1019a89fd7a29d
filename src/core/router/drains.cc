#include "router/drains.h"

namespace tallymesh {
namespace {

const std::string kDrainsKey = std::string(verdict::Ledger::kAsideKeys) + "drains";

}  // namespace

void Drains::load(const std::map<std::string, std::string>& stored) {
  const auto entry = stored.find(kDrainsKey);
  pb::KeptDrains kept;
  if (entry == stored.end() || !wire::parse(kept, as_bytes(entry->second))) return;
  does_router_last_ = kept.router();
  for (const uint32_t id : kept.neighbors()) {
    if (neighbors_.size() < kMostLinks) neighbors_.insert(wire::router_id(id));
  }
  flooding_.set_drained(does_router_last_);
  flooding_.set_drained_links(neighbors_);
}

void Drains::set_router(bool is_drained, bool lasts) {
  flooding_.set_drained(is_drained);
  const bool is_kept = is_drained && (lasts || does_router_last_);
  if (std::exchange(does_router_last_, is_kept) != is_kept) save();
}

bool Drains::set_link(RouterId neighbor, bool is_drained) {
  std::erase_if(neighbors_, [&](RouterId one) { return one == neighbor || !links_.find(one); });
  if (is_drained && neighbors_.size() == kMostLinks) return false;
  if (is_drained) neighbors_.insert(neighbor);
  flooding_.set_drained_links(neighbors_);
  save();
  return true;
}

void Drains::save() {
  pb::KeptDrains kept;
  kept.set_router(does_router_last_);
  for (const RouterId neighbor : neighbors_) kept.add_neighbors(number(neighbor));
  ledger_.store_aside(kDrainsKey, kept.SerializeAsString());
}

}  // namespace tallymesh
