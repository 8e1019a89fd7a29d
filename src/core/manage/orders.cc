#include "manage/orders.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

const std::string kOrderKeys = std::string(verdict::Ledger::kAsideKeys) + "order/";
const std::string kOfTheClear = "/clear";  // ends the key of one that a later order has followed

std::string key_of(const Orders::Order& order) {
  return fmt::format("{}{}", kOrderKeys, fmt::join(order.says.routers(), "-"));
}

}  // namespace

std::optional<Orders::Order> Orders::read(const pb::Signed& envelope) {
  const auto says = envelope.body().size() <= limits::kLargestBody ? wire::peek<pb::Order>(envelope) : std::nullopt;
  if (!says || says->routers().empty() || says->routers_size() > 2 || says->names_size() != says->routers_size() ||
      !std::ranges::all_of(says->routers(), wire::is_router_id) ||
      (says->routers_size() == 2 && says->routers(0) >= says->routers(1)) || says->lasts_s() * 1s > kLongestLife ||
      rank_ms(*says) > static_cast<uint64_t>(limits::kLatestMeshTime.time_since_epoch() / 1ms))
    return std::nullopt;
  Order order{.says = *says};
  order.subject = wire::route_of(says->routers());
  // Without whatever a liar has added to the envelope.
  order.envelope.set_body(envelope.body());
  order.envelope.set_signature(envelope.signature());
  return order;
}

bool Orders::is_signed(const Order& order) const {
  return wire::open<pb::Order>(order.envelope, self_.operator_key).has_value();
}

bool Orders::is_replaced(const Order& order) const {
  return std::ranges::any_of(std::array{pb::Order::AVOID, pb::Order::CLEAR}, [&](pb::Order::Kind kind) {
    const auto held = latest_.find({order.subject, kind});
    return held != latest_.end() && rank_of(order) < rank_of(held->second);
  });
}

bool Orders::is_of_use(const Order& order) const {
  return !is_long_over(order) && (order.says.kind() == pb::Order::CLEAR || !is_replaced(order));
}

bool Orders::is_in_its_time(const Order& order) const { return order.says.lasts_s() > 0 && time_left(order) > 0s; }

// After a boot in the past, or by a guess, nobody knows how much of an `avoid` was left, so it gets its whole length.
Duration Orders::time_left(const Order& order) const {
  if (!is_ahead(order) && !is_undatable(order)) return order.end() - clock_.mesh();
  if (!order.began || order.says.kind() != pb::Order::AVOID) return 0s;
  return order.taken + order.says.lasts_s() * 1s - clock_.now();
}

// Neighbours supply again what is damaged.
void Orders::load(const std::map<std::string, std::string>& stored) {
  load_shelf(stored);
  for (auto at = stored.lower_bound(kOrderKeys); at != stored.end() && at->first.starts_with(kOrderKeys); ++at) {
    pb::Signed envelope;
    auto order = wire::parse(envelope, as_bytes(at->second)) ? read(envelope) : std::nullopt;
    if (!order || !at->first.starts_with(key_of(*order))) continue;
    order->taken = clock_.now();
    order->is_from_disk = true;
    load_dates(*order, stored);
    if (is_signed(*order)) {
      latest_.try_emplace(place_of(*order), *order);  // the later one comes first
    } else if (!self_.operator_key.retired().empty()) {
      shelve(*order);
    }
  }
  take_from_shelf();
  tell_avoided();
}

std::optional<Orders::Refusal> Orders::submit(const pb::Signed& envelope) {
  auto order = read(envelope);
  if (!order) return Refusal::kMalformed;
  if (!is_signed(*order)) return Refusal::kBadSignature;
  if (order->says.lasts_s() > 0 && order->end() <= clock_.mesh()) return Refusal::kEnded;
  return take(std::move(*order), self_.id());
}

Rejection Orders::on_message(RouterId from, const pb::Signed& envelope, std::optional<Shift> moved) {
  auto order = read(envelope);
  if (!order) return counters_.reject(Reject::kMalformed);
  const Place place = place_of(*order);
  if (moved && is_ahead(*order) && may_take_as_moved(*order, from, *moved)) order->moved = *moved;
  const auto refusal = take(*order, from);
  // The neighbour may already have the operator.pub that disowns the later one, and it sends this only once.
  if (refusal == Refusal::kReplaced && is_signed(*order)) shelve(*order);
  if (refusal)
    return counters_.reject(refusal == Refusal::kBadSignature ? Reject::kBadSignature : Reject::kOutOfWindow);
  if (moved) hear_of_move(latest_.at(place), from, *moved);
  return std::nullopt;
}

// One that is dated ahead would outrank all that the operator signs until then. A router that is starting cannot tell.
std::optional<Orders::Refusal> Orders::take(Order order, RouterId from) {
  const bool is_older = is_replaced(order);
  if (is_older && (from == self_.id() || order.says.kind() != pb::Order::CLEAR)) return Refusal::kReplaced;
  const Place place = place_of(order);
  if (const auto held = latest_.find(place); held != latest_.end() && rank_of(order) <= rank_of(held->second))
    return rank_of(order) < rank_of(held->second) ? std::optional(Refusal::kReplaced) : std::nullopt;
  if (is_ahead(order) && (links_.caught_up() || from == self_.id())) return Refusal::kDatedAhead;
  if (!is_signed(order)) return Refusal::kBadSignature;
  const auto clear = latest_.find({order.subject, pb::Order::CLEAR});
  const auto avoid = latest_.find({order.subject, pb::Order::AVOID});
  if (avoid != latest_.end() && !is_older) shelve(avoid->second);
  if (clear != latest_.end() && clear->first == place) shelve(clear->second);
  if (clear != latest_.end() && clear->first != place)
    ledger_.store_aside(key_of(order) + kOfTheClear, clear->second.envelope.SerializeAsString());
  ledger_.store_aside(key_of(order) + (is_older ? kOfTheClear : ""), order.envelope.SerializeAsString());
  order.taken = clock_.now();
  order.is_timed = links_.caught_up() && order.moved == 0s && clock_.mesh() < order.issued() + kLargestLead;
  if (order.moved != 0s) store_move(order);
  if (links_.caught_up()) note_beginning_or_end(order);
  if (!is_older) drop({order.subject, pb::Order::AVOID});  // as the disk has
  if (!is_long_over(order)) {
    untold_.insert(place);
    pass_on(order, from);
  }
  latest_[place] = std::move(order);
  tell_avoided();
  return std::nullopt;
}

void Orders::pass_on(const Order& order, RouterId from) {
  for (const auto& link : links_.all()) {
    if (link->neighbor() != from) owed_[link->neighbor()].insert(place_of(order));
  }
}

void Orders::drop(const Place& place) {
  untold_.erase(place);
  for (auto& [neighbor, places] : owed_) places.erase(place);
  latest_.erase(place);  // last, as `place` may be its key
}

void Orders::check_again() {
  for (auto at = latest_.begin(); at != latest_.end();) {
    const auto& [place, order] = *at++;
    if (is_signed(order)) continue;
    shelve(order);
    drop(place);
  }
  take_from_shelf();
  tell_avoided();
}

// Those that have ended too, for as long as one that they replaced could still be in force.
void Orders::open(RouterId neighbor) {
  for (const auto& [place, order] : latest_) {
    if (is_of_use(order)) owed_[neighbor].insert(place);
  }
}

void Orders::poll() {
  if (!latest_.empty() && std::chrono::abs(clock_.mesh() - avoided_as_of_) > 1s) tell_avoided();
  for (auto& [neighbor, subjects] : owed_) {
    const link::Neighbor* link = links_.find(neighbor);
    if (!link || !link->has_session()) {
      subjects.clear();
      continue;
    }
    pb::Control message;
    for (; !subjects.empty() && link->has_room(); subjects.erase(subjects.begin())) {
      const Order& order = latest_.at(*subjects.begin());
      *message.mutable_order() = order.envelope;
      message.clear_order_moved_s();
      if (order.has_moved) message.set_order_moved_s(order.moved.count());
      links_.send(neighbor, message);
    }
  }
  std::erase_if(owed_, [](const auto& one) { return one.second.empty(); });
}

void Orders::review() {
  if (!links_.caught_up()) return;
  const MeshTime before = std::exchange(reviewed_, clock_.mesh());
  prune_shelf();
  std::vector<const Order*> news;
  for (auto& [place, order] : latest_) {
    note_beginning_or_end(order);
    if (is_ahead(order) || !is_of_use(order)) continue;
    if (untold_.erase(place) > 0) news.push_back(&order);
    // A neighbour whose clock is a little behind may have found it too early. Now none does.
    const MeshTime safe = order.issued() - kLargestLead / 2;
    if (before < safe && safe <= reviewed_) pass_on(order, self_.id());
    if (order.says.kind() == pb::Order::CLEAR && !is_undatable(order))
      listener_.on_cleared(order.subject, order.forgives_until(clock_), is_in_its_time(order));
  }
  std::ranges::stable_sort(news, {}, &Order::issued);
  for (const Order* order : news) listener_.on_order(*order);
  tell_avoided();
}

void Orders::tell_avoided() {
  avoided_as_of_ = clock_.mesh();
  std::vector<Route> subjects;
  for (const Order* order : in_force()) {
    if (order->says.kind() == pb::Order::AVOID) subjects.push_back(order->subject);
  }
  listener_.on_avoided(std::move(subjects));
}

std::optional<uint64_t> Orders::rank_needed_by(const pb::Signed& envelope) const {
  const auto order = read(envelope);
  uint64_t highest = 0;
  for (const auto& [place, held] : latest_) {
    if (order && place.first == order->subject) highest = std::max(highest, rank_ms(held.says));
  }
  return MeshTime(highest * 1ms) > clock_.mesh() ? std::optional(highest + 1) : std::nullopt;
}

std::vector<pb::Signed> Orders::held() const {
  std::vector<pb::Signed> all;
  for (const auto& [subject, order] : latest_) {
    if (!is_long_over(order)) all.push_back(order.envelope);
  }
  for (const auto& [subject, orders] : shelf_) {
    for (const auto& [key, order] : orders) all.push_back(order.envelope);
  }
  return all;
}

std::vector<const Orders::Order*> Orders::in_force() const {
  std::vector<const Order*> all;
  for (const auto& [place, order] : latest_) {
    if (is_in_its_time(order) && !is_replaced(order)) all.push_back(&order);
  }
  return all;
}

}  // namespace tallymesh
