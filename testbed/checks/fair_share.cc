#include "checks/fair_share.h"

#include <cmath>
#include <numeric>

#include "scenario/load.h"
#include "scenario/traffic.h"

namespace tallymesh::scenario::checks {
namespace {

constexpr uint64_t kLastResort = uint64_t{1} << 32;
// A link that is loaded beyond this may be left for being full, so it is no refuge.
constexpr double kRoomy = 0.7;
constexpr double kQueueSeconds = 0.08;
constexpr double kLargePacketBits = 8 * 900;  // the size of the packet that the usual mix's average byte is in
// A shortfall that chance alone would make more often than this shows nothing.
constexpr double kUnlikely = 1e-3;
// Of routers, in all the states that are kept. Each takes up to 32 bytes.
constexpr size_t kMostPairsKept = 50'000'000;

using Demands = std::map<RouterId, double>;  // on one link in one direction, in bits a second, by ingress

// The part of this ingress's traffic that a link carries when it is shared max-min fairly.
double share_of(RouterId ingress, const Demands& demands, double capacity) {
  std::multiset<double> rates;
  for (const auto& [who, bps] : demands) rates.insert(bps);
  const double wanted = demands.at(ingress);
  for (auto left = static_cast<double>(rates.size()); const double rate : rates) {
    if (rate * left > capacity) return std::min(1.0, capacity / left / wanted);
    capacity -= rate;
    --left;
  }
  return 1;
}

double surge_of(const Run& run, const std::string& customer, double t) {
  double factor = 1;
  for (const FaultRow* fault : run.faults({"surge"}, t + kHealSeconds, t + 1)) {
    const Event* event = run.event_of(*fault);
    if (event && event->customer == customer) factor *= event->factor;
  }
  return factor;
}

// Whether this attack fills long routes with junk at that time, which it does from its first harm on.
bool hogs(const Run& run, const FaultRow& fault, double t) {
  const Event* event = run.event_of(fault);
  const auto fills = [](attack::Also also) { return also == attack::Also::kHog || also == attack::Also::kGreed; };
  if (!event || std::ranges::none_of(event->attack.also, fills)) return false;
  const auto has_struck = [&](const HarmRow& harm) { return harm.t <= t && meets({harm.router}, fault.routers); };
  return event->attack.action == attack::Action::kNone || std::ranges::any_of(run.records().harm, has_struck);
}

}  // namespace

class FairShares::Fluid {
 public:
  Fluid(const Plan& plan, State state) : plan_(plan), state_(std::move(state)), links_(2 * topology_.links().size()) {
    for (const RouterId ingress : topology_.ids()) {
      if (topology_[ingress].customers) add_ingress(ingress);
    }
  }

  // An excluded link is used only where no other path exists.
  double share(const Stream& stream) {
    const auto [entry, is_new] = shares_.try_emplace({stream.from, stream.to});
    const auto beside_junk = [&](RouterId ingress, Demands demands, double capacity) {
      for (const RouterId hog : state_.hogs) demands[hog] += capacity;
      return share_of(ingress, demands, capacity);
    };
    if (is_new) entry->second = widest(stream, false, beside_junk);
    if (is_new && entry->second == 0) entry->second = widest(stream, true, beside_junk);
    return entry->second;
  }

  // Junk takes no room here: a fair queue drops it first.
  bool has_room(const Stream& stream) const {
    double peak = plan_.scenario().traffic.burstiness;
    for (const Stream& other : plan_.scenario().traffic.streams) peak = std::max(peak, other.burstiness);
    return widest(stream, false, [&](RouterId, const Demands& demands, double capacity) {
             double sum = 0;
             for (const auto& [ingress, bps] : demands) sum += bps;
             // Packets come at random, and the queue of a thin link holds only a few.
             const double jitter = 3 * std::sqrt(peak * sum * kLargePacketBits / kQueueSeconds);
             return peak * sum <= std::min(kRoomy * capacity, capacity - jitter) ? 1.0 : 0.0;
           }) > 0;
  }

 private:
  size_t way(size_t link, RouterId from) const { return 2 * link + (topology_.links()[link].ends[0] == from); }
  bool is_unsound(RouterId router) const { return state_.unsound[number(router)]; }
  bool is_excluded(RouterId ingress, RouterId from, RouterId to) const {
    return (from != ingress && state_.excluded[number(from)]) ||
           state_.excluded_links.contains({std::min(from, to), std::max(from, to)});
  }

  Tree tree_of(RouterId ingress) const {
    return shortest_paths(topology_, ingress, [&](RouterId from, RouterId to) {
      return is_unsound(from) || is_excluded(ingress, from, to) ? kLastResort : 0;
    });
  }

  // The background's and the streams', by egress.
  std::vector<double> demands_of(RouterId ingress) const {
    const Scenario& scenario = plan_.scenario();
    const double total = mean_wire_bits(scenario) * plan_.offered_pps(ingress) * state_.background_surge;
    std::vector<double> demands = plan_.popularity();
    const double elsewhere = 1 - std::exchange(demands[number(ingress)], 0);
    for (double& demand : demands) demand *= total > 0 ? total / elsewhere : 0;
    for (size_t i = 0; i < scenario.traffic.streams.size(); ++i) {
      const Stream& stream = scenario.traffic.streams[i];
      if (stream.from == ingress) demands[number(stream.to)] += state_.stream_bps[i];
    }
    return demands;
  }

  // Whether each router is reached from the ingress through sound routers alone.
  std::vector<bool> within_reach(RouterId ingress) const {
    std::vector<bool> reached(topology_.size());
    reached[number(ingress)] = true;
    for (std::vector<RouterId> frontier{ingress}; !frontier.empty();) {
      const RouterId router = frontier.back();
      frontier.pop_back();
      if (is_unsound(router)) continue;
      for (const size_t link : topology_.links_of(router)) {
        const RouterId next = topology_.links()[link].far_end(router);
        if (!reached[number(next)]) frontier.push_back(next);
        reached[number(next)] = true;
      }
    }
    return reached;
  }

  void add_ingress(RouterId ingress) {
    const Tree tree = tree_of(ingress);
    const std::vector<bool> reached = within_reach(ingress);
    std::vector<double> beyond = demands_of(ingress);
    for (const RouterId egress : topology_.ids()) {
      if (!reached[number(egress)] && beyond[number(egress)] > 0)
        stray_[ingress] += std::exchange(beyond[number(egress)], 0);
    }
    for (size_t i = tree.nearest_first.size() - 1; i > 0; --i) {
      const RouterId router = tree.nearest_first[i];
      const size_t link = tree.last_link[number(router)];
      const RouterId before = topology_.links()[link].far_end(router);
      beyond[number(before)] += beyond[number(router)];
      if (beyond[number(router)] > 0) links_[way(link, before)].emplace_back(ingress, beyond[number(router)]);
    }
  }

  // The most that `value` gives for every link of some sound path, when the path carries the stream, and with it all
  // else between the same two routers, which has as good a claim.
  double widest(const Stream& stream, bool over_excluded, const auto& value) const {
    const double own_bps = demands_of(stream.from)[number(stream.to)];
    const Tree tree = tree_of(stream.from);
    std::set<size_t> usual;  // the links that carry it already
    for (RouterId router = stream.to; router != stream.from;) {
      const size_t link = tree.last_link[number(router)];
      usual.insert(way(link, router = topology_.links()[link].far_end(router)));
    }
    const auto value_on = [&](size_t link, RouterId from) -> double {
      const auto capacity = static_cast<double>(plan_.capacity_bps(link));
      if (capacity == 0) return 1;
      Demands demands(links_[way(link, from)].begin(), links_[way(link, from)].end());
      for (const auto& [ingress, bps] : stray_) demands[ingress] += bps;
      demands[stream.from] += usual.contains(way(link, from)) ? 0 : own_bps;
      return value(stream.from, demands, capacity - std::min(kUpkeepBps, capacity / 5));
    };

    std::vector<double> best(topology_.size());
    std::set<std::pair<double, RouterId>, std::greater<>> open{{1, stream.from}};
    while (!open.empty()) {
      const auto [width, router] = open.extract(open.begin()).value();
      if (router == stream.to) return width;
      if (width <= best[number(router)]) continue;
      best[number(router)] = width;
      for (const size_t link : topology_.links_of(router)) {
        const RouterId next = topology_.links()[link].far_end(router);
        if (is_unsound(next) || best[number(next)] > 0) continue;
        if (over_excluded || !is_excluded(stream.from, router, next))
          open.emplace(std::min(width, value_on(link, router)), next);
      }
    }
    return 0;
  }

  const Plan& plan_;
  const Topology& topology_ = plan_.topology();
  State state_;
  std::vector<std::vector<std::pair<RouterId, double>>> links_;  // by way()
  Demands stray_;  // what has no sound path, and so may turn up on any link
  std::map<std::array<RouterId, 2>, double> shares_;
};

FairShares::FairShares(const Plan& plan, const Run& run) : plan_(plan), run_(run) {}
FairShares::~FairShares() = default;

double FairShares::share(const Stream& stream, double t) {
  return run_.can_congest() ? fluid_for(stream, t).share(stream) : 1;
}

// A queue in transit cannot tell a stream from the rest of its ingress's traffic, so each packet has the same chance.
bool FairShares::is_bad_luck(const Stream& stream, std::span<const StreamRow* const> seconds) {
  uint64_t delivered = 0;
  for (const StreamRow* row : seconds) delivered += row->delivered;
  std::vector<double> chances(delivered + 1);  // that just so many packets arrive
  chances[0] = 1;
  for (const StreamRow* row : seconds) {
    const double each = share(stream, row->t);
    for (uint64_t packet = 0; packet < row->sent; ++packet) {
      for (size_t count = delivered; count > 0; --count) chances[count] += each * (chances[count - 1] - chances[count]);
      chances[0] *= 1 - each;
    }
  }
  return std::reduce(chances.begin(), chances.end()) > kUnlikely;
}

bool FairShares::has_room(const Stream& stream, double t) {
  return !run_.can_congest() || fluid_for(stream, t).has_room(stream);
}

bool FairShares::has_room_without(const Stream& stream, double t, const Names& routers) {
  return fluid_for(stream, t, routers).has_room(stream);
}

FairShares::Fluid& FairShares::fluid_for(const Stream& stream, double t, const Names& avoided) {
  State state = state_at(plan_.topology()[stream.from].name, t);
  for (const std::string& router : avoided) state.excluded[number(plan_.topology().find(router).value())] = true;
  const size_t pairs = plan_.topology().size() * plan_.topology().size();
  if (fluids_.size() * pairs > kMostPairsKept && !fluids_.contains(state)) fluids_.clear();
  std::unique_ptr<Fluid>& fluid = fluids_[state];
  if (!fluid) fluid = std::make_unique<Fluid>(plan_, std::move(state));
  return *fluid;
}

FairShares::State FairShares::state_at(const std::string& ingress, double t) const {
  const Topology& topology = plan_.topology();
  const auto id_of = [&](const std::string& name) { return topology.find(name).value_or(RouterId{}); };
  State state{std::vector<bool>(topology.size()), std::vector<bool>(topology.size())};
  for (const std::string& router : run_.unsound(ingress, t, t + 1)) state.unsound[number(id_of(router))] = true;
  for (const auto& [id, row] : run_.in_force(ingress, t)) {
    const auto& routers = row->event.routers();
    if (routers.size() == 1) state.excluded[number(id_of(routers[0]))] = true;
    if (routers.size() != 2) continue;
    const std::array ends{id_of(routers[0]), id_of(routers[1])};
    state.excluded_links.insert({std::ranges::min(ends), std::ranges::max(ends)});
  }
  for (const FaultRow* attack : run_.faults({"attack"}, -kNever, t + 1)) {
    if (!hogs(run_, *attack, t + 1)) continue;
    for (const std::string& router : attack->routers) state.hogs.insert(id_of(router));
  }
  const Traffic& traffic = plan_.scenario().traffic;
  const std::vector<double> shares = zipf_shares(traffic.customers, traffic.zipf);
  for (size_t i = 0; i < shares.size(); ++i)
    state.background_surge += shares[i] * (surge_of(run_, plan_.customers()[i], t) - 1);
  for (const double second = t - run_.start(); const Stream& stream : traffic.streams) {
    const bool is_on = second + 1 > seconds(stream.start) && (!stream.stop || second < seconds(*stream.stop));
    const double bps = stream.pps * wire_bits(plan_.scenario(), stream.size) * surge_of(run_, stream.customer, t);
    state.stream_bps.push_back(is_on ? bps : 0);
  }
  return state;
}

}  // namespace tallymesh::scenario::checks
