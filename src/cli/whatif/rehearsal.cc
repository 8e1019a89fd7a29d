#include "cli/whatif/rehearsal.h"

namespace tallymesh::whatif {
namespace {

constexpr int kMostRounds = 24;
constexpr int kVainRounds = 3;     // in a row. Detours are drawn at random, so one round can miss the room that is left
constexpr double kSample = 1e6;    // packets, of which a flow's loss is told to the planner
constexpr double kFuller = 1.001;  // beyond rounding

}  // namespace

Rehearsal::Ingress::Ingress(Rehearsal& rehearsal, RouterId id)
    : certificate{.id = id},
      table(routing::RouteTable(id, rehearsal.clock_, rehearsal.counters_, rehearsal.conditions_.topology,
                                rehearsal.excluded_)
                .copy(rehearsal.counters_)),
      prices(rehearsal.clock_, rehearsal.conditions_.topology),
      planner(id, rehearsal.clock_, rehearsal.random_, table, prices, suspects, shunned) {
  table.set_avoided(rehearsal.conditions_.avoided);
  table.set_congested(rehearsal.conditions_.congested);
  rehearsal.ingresses_.empty() ? planner.survey() : planner.adopt_survey(rehearsal.ingresses_.begin()->second.planner);
}

Rehearsal::Rehearsal(const Network& network, Conditions conditions, double scale)
    : network_(network),
      conditions_(std::move(conditions)),
      excluded_(conditions_.verdicts, network.most_compromised()),
      flows_(network.flows()) {
  for (Flow& flow : flows_) flow.bps *= scale;
}

Rehearsal::Ingress& Rehearsal::ingress(RouterId id) { return ingresses_.try_emplace(id, *this, id).first->second; }

Rehearsal::Primaries Rehearsal::primaries() {
  Primaries all;
  for (const Demand& demand : network_.demands())
    all.push_back(ingress(demand.from).planner.primaries(demand.to, false));
  return all;
}

const steer::PrimaryRoutes& Rehearsal::primaries_of(uint32_t demand) {
  const auto [found, is_new] = primaries_.try_emplace(demand);
  const Demand& ends = network_.demands()[demand];
  if (is_new) found->second.set(ingress(ends.from).planner.primaries(ends.to, false));
  return found->second;
}

const Path* Rehearsal::path_for(const Route& route) {
  if (route.empty()) return nullptr;
  const auto [found, is_new] = paths_.try_emplace(route);
  if (is_new) found->second = network_.path_of(route).value();
  return &found->second;
}

// What is held against a route is the same for every ingress, so most flows need no search.
bool Rehearsal::must_leave(const Flow& flow) {
  const Route& route = flow.path->route;
  if (!routing::is_up(conditions_.topology, route)) return true;
  const routing::Penalty penalty = ingress(network_.demands()[0].from).table.common().of(route);
  if (penalty == 0) return false;
  const Route& primary = primaries_of(flow.demand).of(0);
  return primary.empty() || penalty > ingress(route[0]).table.common().of(primary);
}

double Rehearsal::obey(const Primaries& before) {
  double bps = 0;
  std::vector<Flow> moved;
  moved.reserve(flows_.size());
  for (auto first = flows_.begin(); first != flows_.end();) {
    const auto end = std::find_if(first, flows_.end(), [&](const Flow& one) { return one.demand != first->demand; });
    const Path* checked = nullptr;
    const auto leaves = [&](const Flow& one) {
      return std::exchange(checked, one.path) != one.path && must_leave(one);
    };
    if (std::any_of(first, end, leaves)) {
      bps += reroute({first, end}, before[first->demand], moved);
    } else {
      moved.insert(moved.end(), first, end);
    }
    first = end;
  }
  flows_ = std::move(moved);
  return bps;
}

// One demand's flows, which have a route that must be left.
double Rehearsal::reroute(std::span<const Flow> flows, const std::vector<Route>& before, std::vector<Flow>& out) {
  steer::PrimaryRoutes primaries;
  primaries.set(before);
  primaries.set(primaries_of(flows[0].demand).all());
  primaries_[flows[0].demand] = primaries;
  double left_bps = 0;
  for (const Flow& flow : flows) {
    if (must_leave(flow)) {
      left_bps += primaries.all().empty() ? 0 : flow.bps;
    } else if (flow.is_detour) {
      out.push_back(flow);
      continue;
    }
    const size_t count = std::max<size_t>(primaries.least_buckets(), flow.bucket_count);
    const double bps = flow.bps * flow.bucket_count / static_cast<double>(count);
    for (size_t bucket = flow.bucket; bucket < count; bucket += flow.bucket_count) {
      out.push_back({path_for(primaries.of(bucket)), bps, flow.demand, static_cast<uint16_t>(bucket),
                     static_cast<uint16_t>(count), false});
    }
  }
  return left_bps;
}

// Tells the route's ingress of its loads.
void Rehearsal::report(const Path& path) {
  absl::InlinedVector<wire::Note, 4> notes;
  for (size_t at = 0; at < path.links.size(); ++at) {
    const double capacity_bps = network_.links()[path.links[at]].capacity_bps;
    const double load = capacity_bps > 0 ? offered_bps_[path.links[at]] / capacity_bps : 0;
    if (load > limits::kNotedLoad) notes.push_back({.position = static_cast<uint8_t>(at), .load = {load, load}});
  }
  ingress(path.route[0]).prices.on_report(path.route, notes);
}

Carriage Rehearsal::balance(const Carriage& before, Carriage carriage) {
  const auto is_worse = [&](uint32_t link) {
    const double capacity_bps = network_.links()[link].capacity_bps;
    return capacity_bps > 0 && offered_bps_[link] > kFuller * std::max(capacity_bps, before.offered_bps[link]);
  };
  for (int round = 0, vain = 0; round < kMostRounds && vain < kVainRounds; ++round) {
    offered_bps_ = carriage.offered_bps;
    std::vector<size_t> losers;
    for (size_t flow = 0; flow < flows_.size(); ++flow) {
      if (carriage.loss[flow] > limits::kToleratedLoss && std::ranges::any_of(flows_[flow].path->links, is_worse))
        losers.push_back(flow);
    }
    if (losers.empty()) break;
    vain = relieve(losers, carriage) ? 0 : vain + 1;
    if (vain == 0) carriage = carry(network_, flows_);
  }
  return carriage;
}

// One round of every ingress's steering loop. False if it has changed nothing.
bool Rehearsal::relieve(const std::vector<size_t>& losers, const Carriage& carriage) {
  std::map<RouterId, std::vector<size_t>> by_ingress;
  for (const size_t flow : losers) by_ingress[flows_[flow].path->route[0]].push_back(flow);
  const Path* told = nullptr;
  for (const Flow& flow : flows_) {
    if (std::exchange(told, flow.path) != flow.path && told != nullptr && by_ingress.contains(told->route[0]))
      report(*told);
  }
  bool has_changed = false;
  for (auto& [id, own] : by_ingress) {
    std::ranges::stable_sort(own, std::greater(), [&](size_t flow) { return flows_[flow].bps * carriage.loss[flow]; });
    ingress(id).planner.begin_round(flows_[own[own.size() / 2]].bps);
    for (const size_t flow : own) has_changed |= look(flow, carriage.loss[flow]);
  }
  return has_changed;
}

// The planner decides, as in a router. But a probe is answered at once.
bool Rehearsal::look(size_t flow, double loss) {
  const Flow& one = flows_[flow];
  report(*one.path);
  const double overflow = ingress(one.path->route[0]).prices.overflow(one.path->route, one.bps, one.path->route);
  if (overflow <= limits::kToleratedLoss) return false;  // others have made room in this round
  steer::Planner& planner = ingress(one.path->route[0]).planner;
  steer::Bucket bucket{.is_away = one.is_detour, .is_finest = one.bucket_count >= limits::kMostBuckets, .bps = one.bps};
  bucket.set_route(conditions_.topology, one.path->route);
  bucket.loss.add(clock_.now(), kSample, kSample * loss);
  if (!bucket.is_finest && bucket.bps > planner.most_bps(bucket)) return divide(flow, limits::kFanOut), true;
  const Route& primary = primaries_of(one.demand).of(one.bucket);
  const std::optional<Route> found = planner.candidate(bucket, primary);
  if (!found) return false;
  const auto step = planner.step_for(bucket, *found, primary, one.bucket_count == limits::kMostBuckets);
  if (step == steer::Planner::Step::kStay) return false;
  if (step == steer::Planner::Step::kSplit) return divide(flow, limits::kMostWays), true;
  bucket.candidate = *found;
  planner.on_probe(bucket);
  const Path& probed = *path_for(*found);
  report(probed);
  if (!planner.is_better(*found, bucket, primary)) return false;
  move(flows_[flow], probed, *found != primary);
  return true;
}

// Evenly, for want of knowing better.
void Rehearsal::divide(size_t flow, size_t parts) {
  const uint16_t step = flows_[flow].bucket_count;
  flows_[flow].bps /= static_cast<double>(parts);
  flows_[flow].bucket_count *= parts;
  for (Flow part = flows_[flow]; --parts > 0; flows_.push_back(part)) part.bucket += step;
}

void Rehearsal::move(Flow& flow, const Path& to, bool is_detour) {
  for (const uint32_t link : flow.path->links) offered_bps_[link] -= flow.bps;
  for (const uint32_t link : to.links) offered_bps_[link] += flow.bps;
  flow.path = &to;
  flow.is_detour = is_detour;
  report(to);
}

}  // namespace tallymesh::whatif
