#include "checks/fair_share.h"

#include "scenario/load.h"
#include "scenario/traffic.h"

namespace tallymesh::scenario::checks {
namespace {

constexpr uint64_t kLastResort = uint64_t{1} << 32;
constexpr int kBisections = 30;

// Each ingress's, on one link in one direction, in bits a second.
using Demands = std::map<RouterId, double>;

// The part of this ingress's traffic that a link carries when it is shared max-min fairly.
double share_of(RouterId ingress, const Demands& demands, double capacity) {
  const auto carried = [&](double level) {
    double sum = 0;
    for (const auto& [who, demand] : demands) sum += std::min(demand, level);
    return sum;
  };
  const double wanted = demands.at(ingress);
  double low = 0;
  double high = wanted;
  for (int i = 0; i < kBisections; ++i) {
    const double middle = (low + high) / 2;
    (carried(middle) > capacity ? high : low) = middle;
  }
  return high / wanted;
}

class Fluid {
 public:
  Fluid(const Plan& plan, const Run& run, const Stream& stream, double t)
      : plan_(plan), run_(run), stream_(stream), t_(t), unsound_(run.unsound(topology_[stream.from].name, t, t + 1)) {
    for (const auto& [id, row] : run.in_force(topology_[stream.from].name, t)) {
      const auto& routers = row->event.routers();
      excluded_.emplace(routers.begin(), routers.end());
    }
    for (const RouterId ingress : topology_.ids()) {
      if (topology_[ingress].customers) add_ingress(ingress);
    }
  }

  // A `lossy` link is used only where no other path exists.
  double widest_share() const {
    const double share = widest_share(false);
    return share > 0 ? share : widest_share(true);
  }

 private:
  bool is_unsound(RouterId router) const { return unsound_.contains(topology_[router].name); }
  bool is_excluded(RouterId from, RouterId to) const {
    return excluded_.contains({topology_[from].name, topology_[to].name}) ||
           (to != stream_.to && excluded_.contains({topology_[to].name}));
  }

  double surge_of(const std::string& customer) const {
    double factor = 1;
    for (const FaultRow* fault : run_.faults({"surge"}, t_ + kHealSeconds, t_ + 1)) {
      const Event* event = run_.event_of(*fault);
      if (event && event->customer == customer) factor *= event->factor;
    }
    return factor;
  }

  double bps_of(const Stream& stream) const {
    const double second = t_ - run_.start();
    const bool is_on = second + 1 > seconds(stream.start) && (!stream.stop || second < seconds(*stream.stop));
    return is_on ? stream.pps * wire_bits(run_.scenario(), stream.size) * surge_of(stream.customer) : 0;
  }

  double background_bps(RouterId ingress) const {
    const Traffic& traffic = run_.scenario().traffic;
    const std::vector<size_t> sizes = packet_sizes(run_.scenario());
    const std::vector<double> shares = zipf_shares(traffic.customers, traffic.zipf);
    double surge = 0;
    for (size_t i = 0; i < shares.size(); ++i) surge += shares[i] * surge_of(plan_.customers()[i]);
    double bits = 0;
    for (const size_t size : sizes) bits += wire_bits(run_.scenario(), size) / static_cast<double>(sizes.size());
    return plan_.offered_pps(ingress) * surge * bits;
  }

  // What it sends to each router.
  std::vector<double> demands_of(RouterId ingress) const {
    const std::vector<double>& popularity = plan_.popularity();
    const double total = background_bps(ingress);
    std::vector<double> demands;
    demands.reserve(popularity.size());
    for (const double share : popularity) {
      const double bps = total > 0 ? total * share / (1 - popularity[number(ingress)]) : 0;
      demands.push_back(bps);
    }
    for (const Stream& other : run_.scenario().traffic.streams) {
      if (other.from == ingress) demands[number(other.to)] += bps_of(other);
    }
    return demands;
  }

  void add_ingress(RouterId ingress) {
    const Tree tree = shortest_paths(topology_, ingress, [&](RouterId from, RouterId to) {
      return is_unsound(from) || is_excluded(from, to) ? kLastResort : 0;
    });
    std::vector<double> beyond = demands_of(ingress);
    if (ingress == stream_.from) own_bps_ = std::exchange(beyond[number(stream_.to)], 0);
    if (!reached_.contains(topology_[ingress].name)) reached_ = run_.reachable(topology_[ingress].name, unsound_);
    for (const RouterId egress : topology_.ids()) {
      const auto is_reached = [&](RouterId router) { return reached_.contains(topology_[router].name); };
      if (egress == ingress || std::ranges::any_of(topology_.neighbors(egress), is_reached)) continue;
      stray_[ingress] += std::exchange(beyond[number(egress)], {});
    }
    for (size_t i = tree.nearest_first.size() - 1; i > 0; --i) {
      const RouterId router = tree.nearest_first[i];
      const RouterId before = topology_.links()[tree.last_link[number(router)]].far_end(router);
      beyond[number(before)] += links_[{before, router}][ingress] = beyond[number(router)];
    }
  }

  double share_on(size_t link, RouterId from, RouterId to) const {
    const auto capacity = static_cast<double>(plan_.capacity_bps(link));
    if (capacity == 0) return 1;
    Demands demands = links_.contains({from, to}) ? links_.at({from, to}) : Demands();
    for (const auto& [ingress, demand] : stray_) demands[ingress] += demand;
    demands[stream_.from] += own_bps_;
    return share_of(stream_.from, demands, capacity - std::min(kUpkeepBps, capacity / 5));
  }

  double widest_share(bool over_excluded) const {
    std::vector<double> best(topology_.size());
    std::set<std::pair<double, RouterId>, std::greater<>> open{{1, stream_.from}};
    while (!open.empty()) {
      const auto [share, router] = open.extract(open.begin()).value();
      if (router == stream_.to) return share;
      if (share <= best[number(router)]) continue;
      best[number(router)] = share;
      for (const size_t link : topology_.links_of(router)) {
        const RouterId next = topology_.links()[link].far_end(router);
        if (is_unsound(next) || (!over_excluded && is_excluded(router, next))) continue;
        open.emplace(std::min(share, share_on(link, router, next)), next);
      }
    }
    return 0;
  }

  const Plan& plan_;
  const Topology& topology_ = plan_.topology();
  const Run& run_;
  const Stream& stream_;
  double t_;
  Names unsound_;
  Names reached_;       // by sound paths from the last ingress, and so from any other of these
  double own_bps_ = 0;  // the stream, and the other flows between the same routers, which have as good a claim
  Demands stray_;       // what has no sound path, and so may turn up on any link
  std::set<Names> excluded_;
  std::map<std::pair<RouterId, RouterId>, Demands> links_;
};

}  // namespace

double fair_share(const Plan& plan, const Run& run, const Stream& stream, double t) {
  return run.can_congest() ? Fluid(plan, run, stream, t).widest_share() : 1;
}

}  // namespace tallymesh::scenario::checks
