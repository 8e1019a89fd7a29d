#include "manage/drains.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

const std::string kDrainsKey = std::string(verdict::Ledger::kAsideKeys) + "drains";
const std::string kOwnerKey = std::string(verdict::Ledger::kAsideKeys) + "owner-of-drains";
constexpr int64_t kMostMsAhead = int64_t{1} << 50;  // far more than any clock is wrong by

}  // namespace

std::string Drains::own_name() const {
  return fmt::format("{} {:02x}", number(self_.id()), fmt::join(self_.operator_key.first(), ""));
}

// The first owner's is where earlier releases look for it.
std::string Drains::own_key() const {
  return owner_.empty() || owner_ == own_name() ? kDrainsKey : kDrainsKey + "/" + own_name();
}

// Earlier releases named no owner. Their entry is taken for this router's.
void Drains::load(const std::map<std::string, std::string>& stored) {
  if (const auto owner = stored.find(kOwnerKey); owner != stored.end()) owner_ = owner->second;
  const auto entry = stored.find(own_key());
  pb::KeptDrains kept;
  if (entry != stored.end() && wire::parse(kept, as_bytes(entry->second))) take(kept);
}

void Drains::claim() {
  if (owner_.empty() && version_ > 0) ledger_.store_aside(kOwnerKey, owner_ = own_name());
}

void Drains::on_inventory(RouterId from, const pb::Inventory& inventory) {
  stored_.erase(from);
  if (inventory.has_your_drains()) recall(from, inventory.your_drains(), inventory.your_drains_generation());
  if (is_adopted_ || version_ == 0) return;
  heard_.insert(from);
  if (heard_.size() < links_.all().size()) return;
  found_generation_ = self_.certificate.generation;
  is_adopted_ = true;
  advertise();
}

void Drains::recall(RouterId from, const pb::Signed& advertisement, uint32_t signed_under) {
  const auto says = wire::peek<pb::Advertisement>(advertisement);
  if (!says || says->drains_version() == 0) return;
  // One that this process has signed, and does not remember, is from after the snapshot that it was resumed from.
  if (BootId{says->boot()} == self_.boot || BootId{says->boot()} == saved_in_) {
    if (says->drains_version() <= version_ || !wire::open<pb::Advertisement>(advertisement, self_.certificate.key))
      return;
    is_given_a_drain_ &= says->drained();
    given_router_.reset();
    given_links_.clear();
  }
  // A thief of the key could choose the highest, which no undo would outbid, not even under the next key.
  if (std::cmp_greater(says->drains_version(), (clock_.mesh().time_since_epoch() / 1ms) + kMostMsAhead)) return;
  pb::KeptDrains kept;
  kept.set_router(says->drain_lasts());
  for (const uint32_t id : says->drained_links()) {
    if (std::cmp_less(kept.neighbors_size(), says->lasting_links())) kept.add_neighbors(id);
  }
  const uint32_t generation = self_.certificate.generation;
  // Versions begin again under a new key, so they are compared only under one.
  const auto is_later = [&](uint32_t key) {
    return found_generation_ == 0 || found_generation_ == key ? says->drains_version() > found_version_
                                                              : key > found_generation_;
  };
  if (wire::open<pb::Advertisement>(advertisement, self_.certificate.key)) {
    if (!is_later(generation)) return;
    kept.set_version(says->drains_version());  // the earlier key's could outbid all that this one says
  } else {
    if (!is_later(signed_under) || !is_confirmed(from, kept)) return;
    if (kept.ByteSizeLong() > 0 || does_router_last_ || !neighbors_.empty())
      event_writer_.note("alarm",
                         "it keeps the lasting drains that it had under its earlier key: see `tally show status`");
  }
  kept.set_generation(generation);
  take(kept);
  given_router_ || !given_links_.empty() ? save_change() : save();
}

// A liar may hold the earlier key, so its signature shows nothing. But one of f + 1 neighbours is correct, and had
// this while that key was alive. And if all of them lie, no path is left that they could not hurt anyway.
bool Drains::is_confirmed(RouterId from, const pb::KeptDrains& kept) {
  if (self_.certificate.generation == 1 || found_generation_ == self_.certificate.generation) return false;
  const std::string bytes = of_earlier_key_[from] = kept.SerializeAsString();
  const auto words = std::ranges::count_if(of_earlier_key_, [&](const auto& one) { return one.second == bytes; });
  return std::cmp_greater_equal(words, std::min(ledger_.f() + 1, links_.all().size()));
}

std::vector<RouterId> Drains::stored_by() const {
  std::vector<RouterId> neighbors;
  for (const auto& [neighbor, version] : stored_) {
    if (is_adopted_ && version == version_ && links_.find(neighbor)) neighbors.push_back(neighbor);
  }
  return neighbors;
}

// What the operator has said since the start is later than that, whatever the clock says.
void Drains::take(const pb::KeptDrains& kept) {
  does_router_last_ = given_router_.value_or(kept.router());
  flooding_.set_drained(does_router_last_ || is_given_a_drain_);
  neighbors_.clear();
  for (const auto& [neighbor, is_drained] : given_links_) {
    if (is_drained && links_.find(neighbor) && neighbors_.size() < kMostLinks) neighbors_.insert(neighbor);
  }
  for (const uint32_t id : kept.neighbors()) {
    const RouterId neighbor = wire::router_id(id);
    if (!given_links_.contains(neighbor) && neighbors_.size() < kMostLinks) neighbors_.insert(neighbor);
  }
  flooding_.set_drained_links(neighbors_);
  found_version_ = std::max<uint64_t>(kept.version(), 1);
  found_generation_ = kept.generation();
  version_ = is_adopted_ ? std::max(version_, found_version_) : found_version_;
  is_adopted_ |= self_.certificate.generation == std::max<uint32_t>(found_generation_, 1);
  advertise();
}

// A version under a new key replaces the neighbours' copies, and those may be later than a disk that was put back.
void Drains::advertise() { flooding_.set_kept_drains(is_adopted_ ? version_ : 0, does_router_last_); }

void Drains::set_router(bool is_drained, bool lasts) {
  flooding_.set_drained(is_given_a_drain_ = is_drained);
  if (is_drained && !lasts) return;
  given_router_ = is_drained;
  // An undo is always kept: a neighbour that is off may hold a drain that this disk has lost.
  if (!std::exchange(does_router_last_, is_drained) || !is_drained || !is_adopted_) save_change();
}

bool Drains::set_link(RouterId neighbor, bool is_drained) {
  std::erase_if(neighbors_, [&](RouterId one) { return one == neighbor || !links_.find(one); });
  if (is_drained && neighbors_.size() == kMostLinks) return false;
  if (is_drained) neighbors_.insert(neighbor);
  given_links_[neighbor] = is_drained;
  flooding_.set_drained_links(neighbors_);
  save_change();
  return true;
}

void Drains::save_change() {
  version_ = std::max<uint64_t>(version_ + 1, clock_.mesh().time_since_epoch() / 1ms);
  save();
}

void Drains::save() {
  saved_in_ = self_.boot;
  is_adopted_ = true;
  advertise();
  claim();
  pb::KeptDrains kept;
  kept.set_generation(self_.certificate.generation);
  kept.set_version(version_);
  kept.set_router(does_router_last_);
  for (const RouterId neighbor : neighbors_) kept.add_neighbors(number(neighbor));
  ledger_.store_aside(own_key(), kept.SerializeAsString());
}

}  // namespace tallymesh
