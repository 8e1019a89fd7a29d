#include "lab/placement.h"

#include <algorithm>
#include <numeric>

#include "scenario/load.h"

namespace tallymesh::lab {
namespace {

constexpr double kIdleLinkPps = 100;  // its datagrams cost as much, and it may become a detour
constexpr double kMostWork = 1.2;     // of a host, over the mean
constexpr double kOverwork = 2;       // beyond that, each packet counts as this many that cross

constexpr size_t kTriesPerRouter = 20000;
constexpr double kHottest = 20;  // as a share of the strain, times the number of routers
constexpr double kColdest = 0.02;

// Keeps each host's load up to date while routers move.
class Hosts {
 public:
  Hosts(const scenario::Plan& plan, std::span<const HostIndex> placement, HostIndex hosts)
      : topology_(plan.topology()), placement_(topology_.size()), work_(topology_.size()), loads_(hosts) {
    for (const scenario::LinkLoad& link : scenario::expected_load(plan.scenario(), plan.popularity()).links) {
      pps_.push_back(kIdleLinkPps + link.background_pps);
    }
    for (const RouterId router : topology_.ids()) {
      for (const size_t link : topology_.links_of(router)) work_[number(router)] += pps_[link];
    }
    loads_[0].work = std::accumulate(work_.begin(), work_.end(), 0.0);
    most_work_ = kMostWork * loads_[0].work / hosts;
    for (const RouterId router : topology_.ids()) move(router, placement[number(router)]);
  }

  const std::vector<HostIndex>& placement() const { return placement_; }
  const std::vector<HostLoad>& loads() const { return loads_; }

  // Returns where it was.
  HostIndex move(RouterId router, HostIndex to) {
    count(router, -1);
    const HostIndex from = std::exchange(placement_[number(router)], to);
    count(router, 1);
    return from;
  }

  // Mostly the busiest host's crossing traffic. Were it that alone, no move between the others would count.
  double strain() const {
    double sum = 0;
    for (const HostLoad& load : loads_) {
      const double burden = load.crossing_pps + kOverwork * std::max(0.0, load.work - most_work_);
      sum += burden * burden * burden;
    }
    return std::cbrt(sum);
  }

 private:
  void count(RouterId router, double sign) {
    const HostIndex host = placement_[number(router)];
    loads_[host].work += sign * work_[number(router)];
    for (const size_t link : topology_.links_of(router)) {
      const HostIndex other = placement_[number(topology_.links()[link].far_end(router))];
      if (other == host) continue;
      for (const HostIndex end : {host, other}) loads_[end].crossing_pps += sign * pps_[link];
    }
  }

  const scenario::Topology& topology_;
  std::vector<HostIndex> placement_;
  std::vector<double> pps_;   // by link
  std::vector<double> work_;  // by router
  std::vector<HostLoad> loads_;
  double most_work_ = 0;
};

}  // namespace

// Simulated annealing, from routers dealt out in turn.
std::vector<HostIndex> place_by_load(const scenario::Plan& plan, HostIndex hosts) {
  const size_t routers = plan.topology().size();
  std::vector<HostIndex> dealt(routers);
  for (size_t router = 0; router < routers; ++router) dealt[router] = router % hosts;
  Hosts state(plan, dealt, hosts);
  scenario::Dice dice = plan.dice("placement");
  const size_t tries = kTriesPerRouter * routers;
  const double cooling = std::pow(kColdest / kHottest, 1.0 / static_cast<double>(tries));
  double heat = kHottest / static_cast<double>(routers);
  for (size_t tried = 0; tried < tries; ++tried, heat *= cooling) {
    const auto router = static_cast<RouterId>(dice.below(routers));
    const auto to = static_cast<HostIndex>(dice.below(hosts));
    const double bearable = state.strain() * (1 + heat * dice.exponential());
    const HostIndex from = state.move(router, to);
    if (state.strain() > bearable) state.move(router, from);
  }
  return state.placement();
}

std::vector<HostLoad> host_loads(const scenario::Plan& plan, std::span<const HostIndex> placement, HostIndex hosts) {
  return Hosts(plan, placement, hosts).loads();
}

}  // namespace tallymesh::lab
