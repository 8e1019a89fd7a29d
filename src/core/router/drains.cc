#include "router/drains.h"

namespace tallymesh {
namespace {

const std::string kDrainsKey = std::string(verdict::Ledger::kAsideKeys) + "drains";

}  // namespace

void Drains::load(const std::map<std::string, std::string>& stored) {
  const auto entry = stored.find(kDrainsKey);
  pb::KeptDrains kept;
  if (entry == stored.end() || !wire::parse(kept, as_bytes(entry->second))) return;
  take(kept.router(), kept.neighbors(), std::max<uint64_t>(kept.version(), 1));
}

void Drains::recall(const pb::Signed& advertisement) {
  const auto says = wire::peek<pb::Advertisement>(advertisement);
  if (!says || says->drains_version() <= version_ ||
      !wire::open<pb::Advertisement>(advertisement, self_.certificate.key))
    return;
  take(says->drain_lasts(), says->drained_links(), says->drains_version());
  save();
}

void Drains::take(bool does_router_last, const google::protobuf::RepeatedField<uint32_t>& neighbors, uint64_t version) {
  if (std::exchange(does_router_last_, does_router_last) != does_router_last) flooding_.set_drained(does_router_last);
  neighbors_.clear();
  for (const uint32_t id : neighbors) {
    if (neighbors_.size() < kMostLinks) neighbors_.insert(wire::router_id(id));
  }
  flooding_.set_drained_links(neighbors_);
  flooding_.set_kept_drains(version_ = version, does_router_last_);
}

void Drains::set_router(bool is_drained, bool lasts) {
  flooding_.set_drained(is_drained);
  const bool is_kept = is_drained && (lasts || does_router_last_);
  const bool may_undo_a_lost_one = !is_drained && !links_.caught_up();
  if (std::exchange(does_router_last_, is_kept) != is_kept || may_undo_a_lost_one) save_change();
}

bool Drains::set_link(RouterId neighbor, bool is_drained) {
  std::erase_if(neighbors_, [&](RouterId one) { return one == neighbor || !links_.find(one); });
  if (is_drained && neighbors_.size() == kMostLinks) return false;
  if (is_drained) neighbors_.insert(neighbor);
  flooding_.set_drained_links(neighbors_);
  save_change();
  return true;
}

void Drains::save_change() {
  version_ = std::max<uint64_t>(version_ + 1, clock_.mesh().time_since_epoch() / 1ms);
  flooding_.set_kept_drains(version_, does_router_last_);
  save();
}

void Drains::save() {
  pb::KeptDrains kept;
  kept.set_version(version_);
  kept.set_router(does_router_last_);
  for (const RouterId neighbor : neighbors_) kept.add_neighbors(number(neighbor));
  ledger_.store_aside(kDrainsKey, kept.SerializeAsString());
}

}  // namespace tallymesh
