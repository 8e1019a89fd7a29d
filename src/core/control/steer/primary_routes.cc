#include "control/steer/primary_routes.h"

#include <array>
#include <optional>

namespace tallymesh::steer {

const Route& PrimaryRoutes::of(size_t bucket) const {
  static const Route none;
  return routes_.empty() ? none : routes_[(slots_ >> (bucket % kSlots * kSlotBits)) % (1 << kSlotBits)];
}

void PrimaryRoutes::set(std::vector<Route> routes) {
  if (routes == routes_) return;
  const size_t ways = routes.size();
  const bool has_new = std::ranges::any_of(routes, [&](const Route& one) { return !std::ranges::count(routes_, one); });
  std::array<int, limits::kMostWays> room{};
  for (size_t slot = 0; ways > 0 && slot < kSlots; ++slot) ++room[slot % ways];
  std::array<std::optional<size_t>, kSlots> chosen;
  const auto choose = [&](size_t slot, size_t way) { chosen[slot] = way, --room[way]; };
  // Where there is a choice, the routes take the slots in turn: the parts of a split flow lie side by side.
  for (const bool only_in_turn : {true, false}) {
    for (size_t slot = 0; slot < kSlots; ++slot) {
      const size_t way = std::ranges::find(routes, of(slot)) - routes.begin();
      if (chosen[slot] || way == ways) continue;
      if (only_in_turn ? way == slot % ways : room[way] > 0 || !has_new) choose(slot, way);
    }
  }
  slots_ = 0;
  for (size_t slot = 0; ways > 0 && slot < kSlots; ++slot) {
    const size_t roomiest = std::ranges::max_element(room) - room.begin();
    if (!chosen[slot]) choose(slot, room[slot % ways] > 0 ? slot % ways : roomiest);
    slots_ |= *chosen[slot] << (slot * kSlotBits);
  }
  routes_ = std::move(routes);
}

}  // namespace tallymesh::steer
