// The orders that do not count now, but that a later operator.pub may bring back: see orders.h.
#include <fmt/format.h>

#include "manage/orders.h"

namespace tallymesh {
namespace {

const std::string kShelfKeys = std::string(verdict::Ledger::kAsideKeys) + "shelved-order/";
// For one subject. The oldest stay, so a thief's orders cannot push the operator's out.
constexpr size_t kMostShelvedOrders = 64;

std::string key_on_shelf(const Orders::Order& order) {
  return fmt::format("{}{:016x}{:02x}", kShelfKeys, Orders::rank_ms(order.says),
                     fmt::join(wire::signature_id(order.envelope), ""));
}

}  // namespace

void Orders::load_shelf(const std::map<std::string, std::string>& stored) {
  for (auto at = stored.lower_bound(kShelfKeys); at != stored.end() && at->first.starts_with(kShelfKeys); ++at) {
    pb::Signed envelope;
    const auto order = wire::parse(envelope, as_bytes(at->second)) ? read(envelope) : std::nullopt;
    if (order && at->first == key_on_shelf(*order)) shelf_[order->subject].emplace(at->first, *order);
  }
}

// It has time left, or it has ended a shelved one that has.
bool Orders::could_matter(const Order& order) const {
  const auto has_time = [&](const Order& one) { return one.says.lasts_s() > 0 && one.end() > clock_.mesh(); };
  const auto is_ended_by_it = [&](const auto& one) {
    return rank_of(one.second) < rank_of(order) && has_time(one.second);
  };
  return has_time(order) ||
         (shelf_.contains(order.subject) && std::ranges::any_of(shelf_.at(order.subject), is_ended_by_it));
}

// Not one of another mesh, which the store may have seen.
bool Orders::is_undecided(const Order& order) const {
  const auto is_signer = [&](const crypto::PublicKey& key) {
    return wire::is_signed_by(order.envelope, *pb::Order::descriptor(), key);
  };
  return !self_.operator_key.disowned().contains(wire::signature_id(order.envelope)) && !is_signed(order) &&
         std::ranges::any_of(self_.operator_key.retired(), is_signer);
}

void Orders::shelve(const Order& order) {
  if (links_.caught_up() && !could_matter(order)) return;
  auto& orders = shelf_[order.subject];
  const std::string key = key_on_shelf(order);
  if (orders.size() >= kMostShelvedOrders || !orders.emplace(key, order).second) return;
  orders.at(key).began.reset();
  ledger_.store_aside(key, order.envelope.SerializeAsString());
}

// An order that the list only lacks may be the operator's own, so what it has replaced stays here.
void Orders::take_from_shelf() {
  if (self_.operator_key.retired().empty()) return;
  std::vector<Order> candidates;
  for (const auto& [subject, orders] : shelf_) {
    for (auto at = orders.rbegin(); at != orders.rend() && !is_undecided(at->second); ++at)
      candidates.push_back(at->second);
  }
  for (Order& order : candidates) take(std::move(order), kAnyRouter);
}

void Orders::prune_shelf() {
  for (auto& [subject, orders] : shelf_) {
    while (!orders.empty() && !could_matter(orders.begin()->second)) {
      ledger_.store_aside(orders.begin()->first, "");
      orders.erase(orders.begin());
    }
  }
  std::erase_if(shelf_, [](const auto& one) { return one.second.empty(); });
}

std::vector<const Orders::Order*> Orders::left_out() const {
  std::vector<const Order*> all;
  if (self_.operator_key.retired().empty()) return all;
  for (const auto& [subject, orders] : shelf_) {
    for (const auto& [key, order] : orders) {
      if (!is_replaced(order) && could_matter(order) && is_undecided(order)) all.push_back(&order);
    }
  }
  return all;
}

}  // namespace tallymesh
