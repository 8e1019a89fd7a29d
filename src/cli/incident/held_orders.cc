#include "cli/incident/held_orders.h"

#include <mutex>

#include "cli/incident/signed_map.h"
#include "operator/wall_clock.h"

namespace tallymesh::incident {
namespace {

constexpr size_t kMostOrdersChecked = 256;  // of one router, as a signature takes time

// Its routers, kind, date and reason.
using OrderKey = std::tuple<Names, std::string, double, std::string>;

OrderKey key_of(const pb::StandingOrder& order) {
  return {names_of(order.routers()), order.kind(), order.issued_at(), order.reason()};
}

double issued_at(const pb::Order& order) { return static_cast<double>(order.issued_ms()) / 1000; }

OrderKey key_of(const pb::Order& order) {
  return {names_of(order.names()), order.kind() == pb::Order::AVOID ? "avoid" : "clear", issued_at(order),
          order.reason()};
}

// Of the `wanted`, those that these routers show signed and in their time, each with the seconds that it has left.
std::map<OrderKey, double> signed_orders(const std::set<OrderKey>& wanted, const Mesh& routers,
                                         const wire::OperatorKey& key) {
  std::mutex mutex;
  std::map<OrderKey, double> proven;
  std::ignore = routers.ask([&](const Contact& router) {  // the rest are shown as unproven
    const Json reply = router.client.call({{"command", "signed"}});
    size_t checked = 0;
    for (const Json& hex : reply.at("orders")) {
      const pb::Signed envelope = signed_in(hex);
      const auto order = wire::peek<pb::Order>(envelope);
      if (!order || !wanted.contains(key_of(*order))) continue;
      if (++checked > kMostOrdersChecked) break;
      const double left_s = issued_at(*order) + order->lasts_s() - unix_time();
      if (order->lasts_s() == 0 || left_s <= 0 || !wire::open<pb::Order>(envelope, key)) continue;
      const std::scoped_lock lock(mutex);
      proven[key_of(*order)] = std::min<double>(left_s, order->lasts_s());
    }
    return Json();
  });
  return proven;
}

}  // namespace

std::vector<HeldOrder> orders_in(const Accounts& accounts) {
  struct Votes {
    HeldOrder held;
    std::vector<uint32_t> times_left;
  };
  std::map<OrderKey, Votes> distinct;
  for (const Account& account : accounts.heard) {
    for (const pb::StandingOrder& order : account.status->orders()) {
      Votes& votes = distinct.try_emplace(key_of(order), Votes{{order}}).first->second;
      if (!votes.held.holders.empty() && votes.held.holders.back() == account.name) continue;  // it has one vote
      votes.held.holders.push_back(account.name);
      votes.times_left.push_back(order.remaining_s());
    }
  }
  std::vector<HeldOrder> all;
  for (auto& [key, votes] : distinct) {
    std::ranges::sort(votes.times_left);
    votes.held.order.set_remaining_s(votes.times_left[votes.times_left.size() / 2]);
    all.push_back(std::move(votes.held));
  }
  return all;
}

std::vector<HeldOrder> take_unproven(std::vector<HeldOrder>& orders, const Mesh& mesh, const Accounts& accounts) {
  const size_t liars = std::max(accounts.most_liars(), accounts.support ? accounts.support->f : 0);
  std::set<OrderKey> wanted;
  std::set<std::string> holders;
  for (const HeldOrder& one : orders) {
    if (one.holders.size() > liars || 2 * one.holders.size() < accounts.heard.size()) continue;
    wanted.insert(key_of(one.order));
    holders.insert(one.holders.begin(), one.holders.end());
  }
  std::map<OrderKey, double> proven;
  if (!wanted.empty() && accounts.scrutiny->key)
    proven = signed_orders(wanted, mesh.only({holders.begin(), holders.end()}), *accounts.scrutiny->key);
  std::vector<HeldOrder> unproven;
  for (HeldOrder& one : std::exchange(orders, {})) {
    const auto found = proven.find(key_of(one.order));
    if (found != proven.end()) one.order.set_remaining_s(static_cast<uint32_t>(std::ceil(found->second)));
    one.is_hearsay = one.holders.size() <= liars;
    (!one.is_hearsay || found != proven.end() ? orders : unproven).push_back(std::move(one));
  }
  return unproven;
}

}  // namespace tallymesh::incident
