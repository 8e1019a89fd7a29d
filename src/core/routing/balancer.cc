#include "routing/balancer.h"

namespace tallymesh::routing {
namespace {

constexpr Duration kRound = 1s;         // on average: ingresses must not move in step
constexpr Duration kTimeToLearn = 2s;   // what a lane loses on its new route
constexpr double kDemandWeight = 0.25;  // of the last round
constexpr size_t kSearchesAtOnce = 8;

constexpr double kLeastBps = 4000;     // of a lane: a thinner one is not worth a route and reports of its own
constexpr double kMovableShare = 0.1;  // of the ingress's new flows, in one round
constexpr double kMostAdded = 0.02;    // of a link's capacity, after which it takes no further lane in that round
constexpr double kHopCost = 0.01;      // as a loss rate: a longer route loads others
constexpr double kThinness = 0.1;      // likewise, for each link's worth of capacity that the lane would take
constexpr double kMuchBetter = 0.5;
constexpr size_t kMostExtraHops = 4;

}  // namespace

void Balancer::on_offered(RouterId egress, size_t bytes) {
  if (number(egress) >= demands_.size()) demands_.resize(number(egress) + 1);
  demands_[number(egress)].bytes += static_cast<double>(bytes);
}

void Balancer::poll() {
  const Instant now = clock_.now();
  if (now < next_round_ || demands_.empty()) return;
  next_round_ = now + kRound / 2 + Duration(random_.below(kRound.count()));
  const double total_bps = measure(seconds(std::max(now - std::exchange(last_round_, now), kRound / 2)));
  std::vector<Lane> lanes = losing_lanes();
  if (lanes.empty() || table_.observe_only()) return;
  std::ranges::stable_sort(lanes, std::greater(), &Lane::loss);
  Round round{.movable_bps = kMovableShare * total_bps, .avoid = table_.common()};
  losses_.add_burdens_to(round.avoid);
  round.avoid.add_to_every_router(penalty_for(kHopCost));
  for (size_t searches = 0; searches < kSearchesAtOnce && !lanes.empty() && round.movable_bps > 0; ++searches) {
    if (move_along_one_tree(lanes, round) == 0) return;
  }
}

double Balancer::measure(double elapsed) {
  double total_bps = 0;
  for (Demand& demand : demands_) {
    demand.bps += kDemandWeight * (8 * std::exchange(demand.bytes, 0) / elapsed - demand.bps);
    total_bps += demand.bps;
  }
  return total_bps;
}

// After an incident, routes to that egress must heed more than a shared search does.
bool Balancer::is_worth_moving(RouterId egress) const {
  return number(egress) < demands_.size() && demands_[number(egress)].bps >= kNewQuarters * kLeastBps &&
         !table_.has_incidents(egress);
}

// Also sends lanes back that were moved long ago.
std::vector<Balancer::Lane> Balancer::losing_lanes() {
  const Instant now = clock_.now();
  std::vector<Lane> lanes;
  for (size_t id = 0; id < demands_.size(); ++id) {
    const RouterId egress = wire::router_id(id);
    for (Quarter quarter = 0; quarter < kNewQuarters; ++quarter) {
      std::optional<Instant>& moved = demands_[id].moved[quarter];
      if (moved && now - *moved > limits::kDetourTime) {
        table_.assign(egress, kAllCustomers, quarter, {});
        moved.reset();
      }
      if (!is_worth_moving(egress) || (moved && now - *moved < kTimeToLearn)) continue;
      const Route& route = table_.route(egress, kAllCustomers, quarter);
      if (!losses_.is_swamped(route)) continue;
      lanes.push_back({quarter, demands_[id].bps / kNewQuarters, losses_.burden(route), route});
    }
  }
  return lanes;
}

// Returns how many moved, and leaves the others.
size_t Balancer::move_along_one_tree(std::vector<Lane>& lanes, Round& round) {
  round.avoid.scatter(random_(), 1);
  round.avoid.weigh(kThinness * lanes.front().bps);
  const Tree tree = table_.tree(round.avoid);
  return std::erase_if(lanes, [&](const Lane& lane) {
    const Route route = tree.route_to(lane.route.back());
    if (round.movable_bps <= 0 || !is_much_better(route, lane) || !take_room(route, lane, round)) return false;
    round.movable_bps -= lane.bps;
    demands_[number(route.back())].moved[lane.quarter] = clock_.now();
    table_.assign(route.back(), kAllCustomers, lane.quarter, route);
    // One stands for the round, which may move hundreds.
    if (!std::exchange(round.is_announced, true))
      table_.announce({lane.route, route, kAllCustomers, "a link on it is swamped"});
    return true;
  });
}

bool Balancer::is_much_better(const Route& route, const Lane& lane) const {
  if (route.empty() || table_.common().of(route) > table_.common().of(lane.route)) return false;
  const double extra_hops = static_cast<double>(route.size()) - static_cast<double>(lane.route.size());
  return losses_.burden(route) + kHopCost * extra_hops < kMuchBetter * lane.loss &&
         route.size() <= table_.unhindered_route(route.back()).size() + kMostExtraHops;
}

bool Balancer::take_room(const Route& route, const Lane& lane, Round& round) const {
  const auto is_new = [&](RouterId a, RouterId b) {
    return !any_hop(lane.route, [&](RouterId c, RouterId d) { return a == c && b == d; });
  };
  const auto is_taken = [&](RouterId a, RouterId b) {
    const auto added = round.added.find(link_between(a, b));
    return added != round.added.end() && added->second > kMostAdded && is_new(a, b);
  };
  if (any_hop(route, is_taken)) return false;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    const RouterId a = route[hop - 1];
    const RouterId b = route[hop];
    const uint64_t capacity = capacity_of(table_.topology(), a, b);
    if (capacity == 0 || !is_new(a, b)) continue;
    double& added = round.added[link_between(a, b)];
    if ((added += lane.bps / static_cast<double>(capacity)) > kMostAdded) round.avoid.add(a, b, penalty_for(0.5));
  }
  return true;
}

}  // namespace tallymesh::routing
