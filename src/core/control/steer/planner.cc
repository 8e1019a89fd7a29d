#include "control/steer/planner.h"

#include <limits>

namespace tallymesh::steer {
namespace {

// A link that the ingress does not use yet counts this many times its length, at the least: it costs new segments.
constexpr double kNewLink = 1.5;

// Far above any link's cost, while a route's sum stays below routing::kShared.
routing::Penalty in_units(double price) { return static_cast<routing::Penalty>(price * routing::kPercent); }

// Between 0 and 1, and the same for one link throughout one search.
double draw(uint64_t seed, RouterId from, RouterId to) {
  uint64_t mixed = (seed ^ (uint64_t{number(from)} << 16 | number(to))) * 0x9e3779b97f4a7c15;
  mixed = (mixed ^ mixed >> 32) * 0x9e3779b97f4a7c15;
  return static_cast<double>(mixed >> 56) / 256;
}

// Sorted, so that two routes of the same kinds of link compare equal.
std::vector<uint64_t> capacities(const routing::Topology& topology, const Route& route) {
  std::vector<uint64_t> all;
  for (size_t at = 1; at < route.size(); ++at) all.push_back(routing::capacity_of(topology, route[at - 1], route[at]));
  std::ranges::sort(all);
  return all;
}

}  // namespace

std::vector<Route> Planner::primaries(RouterId egress, bool has_failed) {
  if (suspects_.has_any(egress)) {
    routing::Avoid avoid = strict(egress);
    if (has_failed) table_.add_dark_sites(avoid);
    if (Route route = table_.search(self_, egress, avoid); !route.empty())
      return {table_.on_rail(route, avoid).value_or(route)};
  }
  const routing::Topology& topology = table_.topology();
  if (const auto wide = table_.wider_detour(egress); wide && (!has_failed || table_.going_dark().empty()))
    return {table_.on_rail(*wide, table_.common()).value_or(*wide)};
  const routing::Tree& tree = has_failed ? table_.shortest_after_failure(egress) : table_.shortest();
  if (!routing::spreads_flows(topology)) {
    if (auto route = table_.on_rail(tree.route_to(egress), table_.common())) return {std::move(*route)};
  }
  std::vector<Route> primaries = tree.routes_to(egress, limits::kMostWays);
  if (primaries.size() < 2) return primaries;
  // Each route costs a tally, so links that never fill are not shared.
  const std::vector<uint64_t> first = capacities(topology, primaries[0]);
  const auto is_unlike = [&](const Route& other) {
    return first.back() == 0 || capacities(topology, other) != first || risk(other) > risk(primaries[0]);
  };
  primaries.erase(std::remove_if(primaries.begin() + 1, primaries.end(), is_unlike), primaries.end());
  if (routing::spreads_flows(topology)) return primaries;
  const uint32_t mixed = (uint32_t{number(self_)} << 16 | number(egress)) * 0x9e37'79b9U >> 16;
  return {primaries[mixed % primaries.size()]};
}

routing::Avoid Planner::strict(RouterId egress) {
  if (!suspects_.has_any(egress)) return table_.common();
  routing::Avoid avoid = with_unstable(table_.common());
  suspects_.charge(egress, avoid);
  return avoid;
}

// Or one router that was merely on a route with trouble would outweigh any number of these.
routing::Avoid Planner::with_unstable(routing::Avoid avoid) const {
  for (const auto& [id, exclusion] : table_.excluded().all()) {
    if (exclusion.verdict == verdict::Verdict::kUnstable)
      avoid.add(verdict::route_of(exclusion.routers), routing::kSuspect / 4);
  }
  for (const RouterId router : table_.excluded().amid_failures()) avoid.add(router, routing::kSuspect / 4);
  return avoid;
}

// For traffic that starves. It minds only blame, drains, and suspects whose pause is not over. A suspect that still
// harms copies, or is also `lossy` or `unstable`, is no mere guess. Only copies clear it.
routing::Avoid Planner::lenient(const Bucket& bucket) {
  const RouterId egress = bucket.route.back();
  routing::Avoid avoid = table_.lenient();
  suspects_.charge(egress, avoid, clock_.now());
  for (const RouterId router : suspects_.still_harming(egress, clock_.now())) avoid.add(router, routing::kSuspect);
  for (const RouterId router : table_.excluded().amid_failures()) {
    if (suspects_.holds(egress, router)) avoid.add(router, routing::kSuspect);
  }
  for (const RouterId router : table_.seen_lossy()) {
    if (!suspects_.is_acquitted(egress, router)) avoid.add(router, routing::kSuspect);
  }
  return avoid;
}

routing::Penalty Planner::risk(const Route& route) {
  return suspects_.has_any(route.back()) ? strict(route.back()).of(route) / routing::kShared : public_risk(route);
}

bool Planner::is_as_safe(const Route& route, const Route& other) {
  return table_.common().of(route) <= table_.common().of(other) && risk(route) <= risk(other);
}

bool Planner::works(const Bucket& bucket) const {
  return bucket.bps > 0 && bucket.pressure(clock_.now()) < limits::kWorkingLoss &&
         routing::is_up(table_.topology(), bucket.route) &&
         !suspects_.is_spoilt(bucket.route, clock_.now() - limits::kRunIdle);
}

bool Planner::is_a_gamble(const Route& route, const Bucket& bucket) {
  return suspects_.adds_any(route, bucket.route) && works(bucket) &&
         last_resorts_on(bucket.route) <= last_resorts_on(route);
}

void Planner::begin_shunning() {
  unshunned_.reset();
  ways_out_.clear();
}

std::optional<Route> Planner::way_out(const Bucket& bucket) {
  const RouterId egress = bucket.route.back();
  if (!unshunned_) unshunned_ = table_.tree(shunning(table_.common(), 0, {}));
  const Route common = unshunned_->route_to(egress);
  if (is_way_out(common, bucket)) return common;
  // That tree knows nothing of the bucket's size, suspects and doubts, nor that it needs no room on the links that it
  // is on.
  if (shunned_.congested_on(common) >= shunned_.congested_on(bucket.route) && !shunned_.has_doubt_on(bucket.route) &&
      prices_.has_room(bucket.route, 0, {}))
    return Route();
  if (!ways_out_.contains(bucket.route)) {
    if (ways_out_.size() == limits::kShunningSearches) return std::nullopt;
    ways_out_[bucket.route] = table_.search(self_, egress, shunning(strict(egress), bucket.bps, bucket.route));
  }
  const Route& own = ways_out_.at(bucket.route);
  return is_way_out(own, bucket) ? own : Route();
}

routing::Avoid Planner::shunning(routing::Avoid avoid, double bps, const Route& current) {
  shunned_.charge(avoid, current);
  avoid.set_surcharge(
      [this, bps, current, seed = random_()](RouterId from, const routing::Edge& edge) {
        return in_units(length(from, edge, seed)) + (prices_.has_room(from, edge, bps, current) ? 0 : kNoWayOut);
      },
      least_length());
  return with_unstable(std::move(avoid));
}

bool Planner::is_way_out(const Route& route, const Bucket& bucket) {
  return !route.empty() && shunned_.is_better(route, bucket.route) &&
         prices_.has_room(route, bucket.bps, bucket.route) && is_as_safe(route, bucket.route);
}

void Planner::begin_round(double typical_bps) {
  typical_bps_ = typical_bps;
  searches_left_ = trees_left_ = limits::kSearchesPerRound;
  shared_.reset();
  found_.clear();
}

void Planner::on_probe(const Bucket& bucket) {
  is_shared_taken_ = true;
  if (bucket.bps > most_bps(bucket))
    std::erase_if(found_, [&](const auto& found) { return found.second == bucket.candidate; });
}

std::optional<Route> Planner::candidate(const Bucket& bucket, const Route& primary) {
  const bool is_content = bucket.pressure(clock_.now()) == 0 && !bucket.is_at_risk;
  if (is_content || (!needs_another_share(bucket) && is_better(primary, bucket, primary))) return primary;
  std::optional<Route> safe = safe_candidate(bucket);
  if (!safe || safe->empty() || !bucket.is_starving(clock_.now()) || is_better(*safe, bucket, primary)) return safe;
  return search(bucket, Standard::kLenient).value_or(*safe);
}

std::optional<Route> Planner::safe_candidate(const Bucket& bucket) {
  const RouterId egress = bucket.route.back();
  if (suspects_.has_any(egress) || bucket.bps > most_bps(bucket)) return search(bucket, Standard::kStrict);
  if (!shared_ || needs_another_tree(bucket)) {
    shared_ = table_.tree(priced(table_.common(), typical_bps_, {}));
    is_shared_taken_ = false;
    --trees_left_;
  }
  return shared_->route_to(egress);
}

// When a hub is lost, its traffic needs many detours at once.
bool Planner::needs_another_tree(const Bucket& bucket) const {
  return is_shared_taken_ && trees_left_ > 0 && bucket.pressure(clock_.now()) > limits::kHeavyLoss &&
         prices_.overflow(shared_->route_to(bucket.route.back()), bucket.bps, bucket.route) > 0;
}

// Nothing moves to a route that cannot carry it. The primary route is better unless it is costlier: the mesh returns to
// rest.
bool Planner::is_better(const Route& route, const Bucket& bucket, const Route& primary) {
  if (route == bucket.route || is_a_gamble(route, bucket)) return false;
  const double loss = std::max(bucket.loss.lasting(clock_.now()), bucket.pressure(clock_.now()));
  const double overflow = prices_.overflow(route, bucket.bps, bucket.route);
  const routing::Penalty present_risk = risk(bucket.route);
  // An attacker chooses what it drops. So to leave one is worth twice the loss.
  if (risk(route) < present_risk) return overflow <= 2 * loss;
  if (risk(route) == present_risk && needs_another_share(bucket) &&
      overflow < prices_.overflow(bucket.route, bucket.bps, bucket.route) + limits::kHeavyLoss &&
      2 * bucket.bps <= routing::narrowest(table_.topology(), route) && off_full_links({}, bucket).of(route) == 0)
    return true;
  if (overflow > loss || (risk(route) > std::max(present_risk, risk(primary)) && !may_risk(route, bucket)))
    return false;
  if (is_way_out(route, bucket)) return true;
  const bool is_shunned = shunned_.is_worse(route, bucket.route);
  if (is_shunned && bucket.pressure(clock_.now()) == 0) return false;
  const double here = prices_.of(bucket.route, bucket.bps, bucket.route);
  const double felt = std::max(here, prices_.price_of(0, bucket.loss.lasting(clock_.now())));
  const double gain = felt - prices_.of(route, bucket.bps, bucket.route);
  const double further = distance(route) - distance(bucket.route);
  return route == primary && !is_shunned ? gain - std::min(further, 0.0) >= 0 : gain - further > limits::kMargin;
}

// Queues favour the rescued, so on an overloaded link they are short only of their own share. A way that is no fuller
// has another such share, although its overflow says that they would lose more there. Each part moves until it fits.
bool Planner::needs_another_share(const Bucket& bucket) const {
  return bucket.is_rescued && bucket.pressure(clock_.now()) > limits::kClaimedLoss &&
         prices_.overflow(bucket.route, bucket.bps, bucket.route) > limits::kHeavyLoss;
}

routing::Avoid Planner::off_full_links(routing::Avoid avoid, const Bucket& bucket) const {
  for (size_t at = 0; at + 1 < bucket.route.size(); ++at) {
    const Route link{bucket.route[at], bucket.route[at + 1]};
    if (prices_.overflow(link, bucket.bps, bucket.route) > limits::kFullLoss) avoid.add(link, kShunned);
  }
  return avoid;
}

bool Planner::may_risk(const Route& route, const Bucket& bucket) {
  if (!bucket.is_starving(clock_.now())) return false;
  const routing::Avoid avoid = lenient(bucket);
  return avoid.of(route) / routing::kShared <= avoid.of(bucket.route) / routing::kShared;
}

// TCP would have slowed down long before.
bool Planner::fits_nowhere(const Bucket& bucket, const Route& best) {
  if (2 * bucket.bps <= routing::narrowest(table_.topology(), best)) return false;
  const double overflow = prices_.overflow(best, bucket.bps, bucket.route);
  const double loss = bucket.loss.lasting(clock_.now());
  const double recent = bucket.loss.recent(clock_.now());
  // One router's stall is not worth a flow's order.
  const bool is_passing = loss < limits::kHeavyLoss && 2 * prices_.latest_overflow(bucket.route) < recent;
  if (recent >= limits::kHeavyLoss && !is_passing) return overflow > limits::kHeavyLoss;
  // A victim must not lose more for its rescue than its attacker took.
  if (bucket.is_rescued && std::min(overflow, loss) > 2 * limits::kClaimedLoss) return true;
  // A guess will do, if the flow loses several times what a queue that is merely full drops.
  const bool must_leave =
      public_risk(best) < public_risk(bucket.route) || suspects_.is_sure_of(bucket.route) || loss > limits::kFullLoss;
  return must_leave && risk(best) < risk(bucket.route) && overflow > loss;
}

// A router could claim room to draw all the parts, and then drop what it likes. So a flow that has been made whole goes
// back to what worked.
bool Planner::must_split(const Bucket& bucket, const Route& best, const Route& primary) {
  if (fits_nowhere(bucket, best)) return true;
  return bucket.was_split(clock_.now()) && bucket.bps > most_bps(bucket) &&
         bucket.loss.lasting(clock_.now()) > kWholeLoss && !is_better(best, bucket, primary);
}

Planner::Step Planner::step_for(const Bucket& bucket, const Route& candidate, const Route& primary, bool may_split) {
  if (candidate.empty()) return Step::kStay;
  if (may_split && must_split(bucket, candidate, primary)) return Step::kSplit;
  return is_better(candidate, bucket, primary) ? Step::kProbe : Step::kStay;
}

Route Planner::whole_way(const Buckets& buckets, size_t index) {
  routing::Avoid avoid = strict(buckets[index].route.back());
  shunned_.charge(avoid, buckets[index].route);
  return whole_way(buckets, index, std::move(avoid));
}

// A link that is too thin costs more than the doubts on a way that is wide enough.
Route Planner::whole_way(const Buckets& buckets, size_t index, routing::Avoid avoid) {
  const RouterId egress = buckets[index].route.back();
  const double bps = buckets.flow_bps(index);
  avoid.set_surcharge(
      [&, seed = random_()](RouterId from, const routing::Edge& edge) {
        if (edge.capacity_bps > 0 && edge.capacity_bps < bps) return 6 * kNoWayOut;
        return in_units(prices_.of(from, edge, buckets.flow_bps_off(index, from, edge.to), {}) +
                        length(from, edge, seed));
      },
      least_length());
  return table_.search(self_, egress, avoid);
}

// Once a round for each route. Else the many buckets of one that is hopeless would use up all the searches.
std::optional<Route> Planner::search(const Bucket& bucket, Standard standard) {
  const RouterId egress = bucket.route.back();
  const std::pair key(bucket.route, standard);
  if (found_.contains(key)) return found_.at(key);
  if (searches_left_ == 0) return std::nullopt;
  --searches_left_;
  routing::Avoid avoid = standard == Standard::kLenient ? lenient(bucket) : strict(egress);
  if (needs_another_share(bucket)) avoid = off_full_links(std::move(avoid), bucket);
  return found_[key] = cheapest(std::move(avoid), bucket);
}

Route Planner::cheapest(routing::Avoid avoid, const Bucket& bucket) {
  return table_.search(self_, bucket.route.back(), priced(std::move(avoid), bucket.bps, bucket.route));
}

routing::Avoid Planner::priced(routing::Avoid avoid, double bps, const Route& current) {
  avoid.set_surcharge(
      [this, bps, current, seed = random_()](RouterId from, const routing::Edge& edge) {
        return in_units(prices_.of(from, edge, bps, current) + length(from, edge, seed));
      },
      least_length());
  return avoid;
}

// So egresses share their detours. New ones are scattered: were every ingress to find the same, it would soon be full.
double Planner::length(RouterId from, const routing::Edge& edge, uint64_t seed) const {
  return distance(edge) * (prices_.is_in_use(from, edge.to) ? 1 : kNewLink + 2 * draw(seed, from, edge.to));
}

// Less one, for rounding.
routing::Avoid::Least Planner::least_length() const {
  return {in_units(limits::kHopPrice / 2) - 1, in_units(limits::kHopPrice / 2 / mean_cost_)};
}

double Planner::distance(const routing::Edge& edge) const {
  return limits::kHopPrice * (1 + edge.cost / mean_cost_) / 2;
}

double Planner::distance(const Route& route) const {
  double sum = 0;
  for (size_t at = 1; at < route.size(); ++at) {
    if (const routing::Edge* edge = table_.topology().edge(route[at - 1], route[at])) sum += distance(*edge);
  }
  return sum;
}

bool Planner::has_way_round(RouterId router, RouterId egress) {
  const routing::Topology& topology = table_.topology();
  std::vector<bool>& reached = reached_without_[router];
  if (reached.size() != topology.size()) {
    reached.assign(topology.size(), false);
    for (std::vector<RouterId> next{self_}; !next.empty();) {
      const routing::Node& node = topology.node(next.back());
      next.pop_back();
      for (const routing::Edge& edge : node.edges) {
        if (!edge.up || edge.to == router || reached[number(edge.to)]) continue;
        reached[number(edge.to)] = true;
        next.push_back(edge.to);
      }
    }
  }
  return reached[number(egress)];
}

// Each bucket that moves makes segments of its own, so fewer and larger ones do.
double Planner::most_bps(const Bucket& bucket) const {
  constexpr double kCoarseShare = 0.25;  // still fits a link that is just too quiet for a note
  const double share = bucket.is_finest ? limits::kBucketShare : kCoarseShare;
  return share * std::min(median_bps_, bucket.narrowest_bps);
}

void Planner::survey() {
  reached_without_.clear();
  const routing::Topology& topology = table_.topology();
  std::vector<float> limited;
  double costs = 0;
  double links = 0;
  for (size_t id = 0; id < topology.size(); ++id) {
    for (const routing::Edge& edge : topology.node(wire::router_id(id)).edges) {
      if (edge.capacity_bps > 0) limited.push_back(edge.capacity_bps);
      costs += edge.certified_cost;
      ++links;
    }
  }
  mean_cost_ = costs > 0 ? costs / links : 1;
  const auto middle = limited.begin() + std::ssize(limited) / 2;
  std::ranges::nth_element(limited, middle);
  median_bps_ = limited.empty() ? std::numeric_limits<double>::infinity() : *middle;
}

}  // namespace tallymesh::steer
