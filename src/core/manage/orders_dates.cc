// When an order has begun and ended here, and how steps of the mesh have moved its date: see orders.h.
#include <fmt/format.h>

#include <sstream>

#include "manage/orders.h"

namespace tallymesh {
namespace {

// Each entry holds the order's date as signed, and one number.
constexpr std::string_view kBegan = "began";  // in milliseconds
constexpr std::string_view kMoved = "moved";  // in seconds

constexpr Duration kSoonAfter = 3s;  // a few reviews

std::string key_of(std::string_view entry, const Orders::Order& order) {
  return fmt::format("{}{}/{}/{}", verdict::Ledger::kAsideKeys, entry, fmt::join(order.says.routers(), "-"),
                     static_cast<int>(order.says.kind()));
}

std::string text_of(const Orders::Order& order, int64_t number) {
  return fmt::format("{} {}", order.says.issued_ms(), number);
}

std::optional<int64_t> number_in(std::string_view entry, const Orders::Order& order,
                                 const std::map<std::string, std::string>& stored) {
  const auto found = stored.find(key_of(entry, order));
  uint64_t issued_ms = 0;
  int64_t number = 0;
  if (found == stored.end() || !(std::istringstream(found->second) >> issued_ms >> number)) return std::nullopt;
  return issued_ms == order.says.issued_ms() ? std::optional(number) : std::nullopt;
}

}  // namespace

void Orders::load_dates(Order& order, const std::map<std::string, std::string>& stored) {
  if (const auto began_ms = number_in(kBegan, order, stored)) order.began = MeshTime(*began_ms * 1ms);
  const auto moved_s = number_in(kMoved, order, stored);
  order.has_moved = moved_s.has_value();
  order.moved = limits::shift_of(moved_s.value_or(0));
}

void Orders::store_beginning(const Order& order) {
  ledger_.store_aside(key_of(kBegan, order), order.began ? text_of(order, order.began->time_since_epoch() / 1ms) : "");
}

void Orders::store_move(Order& order) {
  order.has_moved = true;
  ledger_.store_aside(key_of(kMoved, order), text_of(order, order.moved.count()));
}

void Orders::note_beginning_or_end(Order& order) {
  const bool runs = is_in_its_time(order);
  if (runs == order.began.has_value() || is_undatable(order)) return;
  order.is_timed |= !runs && std::chrono::abs(clock_.mesh() - order.end()) < kSoonAfter;
  order.began = runs ? std::optional(clock_.mesh_of(order.taken)) : std::nullopt;
  store_beginning(order);
}

void Orders::move(Order& order, Shift by) {
  if (by == 0s) return;
  order.moved += by;
  store_move(order);
  if (!order.began) return;
  order.began = std::min(*order.began + by, clock_.mesh_of(order.taken));
  store_beginning(order);
}

// In doubt an order runs longer, and not shorter. But none comes back that was seen to end.
void Orders::on_step(link::Step step) {
  const Shift by = step.shift;
  offered_.clear();
  for (auto& [place, order] : latest_) {
    order.moved_at.clear();
    order.is_shortened = false;
    // It joins routers whose steps were not its own. If its time stays, so do the dates that are by that time.
    if (std::chrono::abs(step.by - by) > Clock::kTolerance) {
      if (order.is_timed && std::chrono::abs(step.by) <= Clock::kTolerance) continue;
      order.is_timed = false;
    }
    const bool is_ahead_anyway = order.issued() + by > clock_.mesh();
    const bool seems_moved = clock_.readings_of(order.issued(), clock_.shift() - by).latest != order.issued();
    if (order.is_timed || (seems_moved && !is_ahead_anyway && (by < 0s || order.began))) move(order, by);
  }
}

bool Orders::could_have_moved(const Order& order, Shift moved) const {
  return order.issued() - order.moved + moved <= clock_.mesh() + kLargestLead;
}

// Nobody signs a move. So it takes more than f neighbours, or all that there are, to change a date that has been of
// use.
bool Orders::are_credible(size_t neighbors) const {
  return neighbors > self_.certificate.max_compromised || neighbors == links_.all().size();
}

// One neighbour's word may date an order that could not be taken without, but must end no `avoid` that the order would
// not have ended had the mesh never stepped.
bool Orders::may_take_as_moved(const Order& order, RouterId from, Shift moved) {
  if (!could_have_moved(order, moved)) return false;
  const auto avoid = latest_.find({order.subject, pb::Order::AVOID});
  if (avoid == latest_.end() || !is_in_its_time(avoid->second)) return true;
  if (moved >= avoid->second.moved - Clock::kTolerance) return true;
  if (!is_signed(order)) return false;
  auto& offers = offered_[place_of(order)];
  const auto& offer = offers[from] = {order.envelope.body(), moved};
  return are_credible(std::ranges::count_if(offers, [&](const auto& one) { return one.second == offer; }));
}

void Orders::hear_of_move(Order& order, RouterId from, Shift moved) {
  if (order.is_timed || !could_have_moved(order, moved)) return;
  order.moved_at[from] = moved;
  const size_t agreeing = std::ranges::count_if(order.moved_at, [&](const auto& one) { return one.second == moved; });
  if (moved == order.moved || !(are_credible(agreeing) || (is_ahead(order) && !order.is_from_disk))) return;
  // Once for each step, or two dates could chase each other round a ring.
  if (moved < order.moved && std::exchange(order.is_shortened, true)) return;
  move(order, moved - order.moved);
  pass_on(order, from);
  tell_avoided();
}

}  // namespace tallymesh
