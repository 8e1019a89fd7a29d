#include "manage/neighbors_drains.h"

#include <fmt/format.h>

namespace tallymesh {

// With the mesh, as the disk may have been in another, where some other router has that id.
std::string NeighborsDrains::key_of_drains(RouterId neighbor) const {
  return fmt::format("{}neighbors-drains/{:02x}/{}", verdict::Ledger::kAsideKeys,
                     fmt::join(self_.operator_key.first(), ""), number(neighbor));
}

void NeighborsDrains::load(const std::map<std::string, std::string>& stored) {
  for (const auto& link : links_.all()) {
    const auto entry = stored.find(key_of_drains(link->neighbor()));
    if (pb::NeighborsDrains says; entry != stored.end() && wire::parse(says, as_bytes(entry->second)))
      kept_[link->neighbor()].says = std::move(says);
  }
}

// Versions under two keys cannot be compared: whoever had the earlier one may have chosen the highest.
void NeighborsDrains::keep(const wire::Certificate& neighbor, uint64_t version, const pb::Signed& advertisement) {
  pb::NeighborsDrains& says = kept_[neighbor.id].says;
  if (says.generation() == neighbor.generation && says.version() >= version) return;
  says.set_generation(neighbor.generation);
  says.set_version(version);
  *says.mutable_advertisement() = advertisement;
  unsaved_.insert(neighbor.id);
}

void NeighborsDrains::open(RouterId neighbor, pb::Inventory& inventory) {
  const auto one = kept_.find(neighbor);
  if (one == kept_.end()) return;
  *inventory.mutable_your_drains() = one->second.says.advertisement();
  inventory.set_your_drains_generation(one->second.says.generation());
  untold_.insert(neighbor);
}

void NeighborsDrains::poll() {
  std::erase_if(unsaved_, [&](RouterId neighbor) {
    Kept& one = kept_.at(neighbor);
    if (!one.writes.take(clock_.now())) return false;
    ledger_.store_aside(key_of_drains(neighbor), one.says.SerializeAsString());
    one.ticket = ledger_.last_ticket();
    untold_.insert(neighbor);
    return true;
  });
  std::erase_if(untold_, [&](RouterId neighbor) {
    const Kept& one = kept_.at(neighbor);
    const link::Neighbor* link = links_.find(neighbor);
    if (!link || !link->has_session() || unsaved_.contains(neighbor)) return true;  // it comes back by the above
    if (!ledger_.is_stored(one.ticket)) return false;
    pb::Control message;
    message.set_drains_stored(one.says.version());
    return links_.send(neighbor, message);
  });
}

}  // namespace tallymesh
