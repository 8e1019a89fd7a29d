#include "lab/pace.h"

#include <sched.h>

#include <cmath>

#include "router/router.h"
#include "scenario/load.h"

namespace tallymesh::lab {
namespace {

constexpr double kWakeUpSeconds = 20e-6;
constexpr double kDatagramSeconds = 7e-6;  // to send and to receive
constexpr double kPacketSeconds = 1.2e-6;
constexpr double kEndsSeconds = 1.5e-6;  // to make and stamp one packet, and to deliver another
constexpr double kShareOfCores = 0.05;

constexpr size_t kCrowded = 8;  // routers a core
constexpr Duration kWaitPerRouter = 40ms;
// Small routers with customers must be the first to lag. The others have no load to shed, or need most of a core.
constexpr double kFavour = 3;
constexpr double kLargeShare = 0.15;  // of a core

double seconds_per_turn(const Setup& setup, RouterId router) {
  return kWakeUpSeconds + kDatagramSeconds * setup.topology().links_of(router).size();
}

Duration choose_batch(const Setup& setup, HostIndex host, unsigned cores) {
  double turn = 0;
  for (const RouterId router : setup.routers_of(host)) turn += seconds_per_turn(setup, router);
  for (const Duration batch : {1ms, 2ms, 5ms, 10ms}) {
    if (turn / seconds(batch) <= kShareOfCores * cores) return batch;
  }
  return kPollPeriod;
}

Duration choose_dead_time(size_t routers_per_core) {
  if (routers_per_core < kCrowded) return RouterConfig().dead_time;
  return std::min<Duration>(kWaitPerRouter * routers_per_core, 1s);
}

// In cores. Packets that the machine cannot carry are shed, and a router's other work is not. Were they counted, a
// small router on too few cores would get less than it needs with no packets at all.
std::map<RouterId, double> needs_of(const Setup& setup, std::span<const RouterId> routers, unsigned cores) {
  const scenario::Load load = scenario::expected_load(setup.scenario(), setup.plan().popularity());
  std::map<RouterId, double> needs;
  double for_packets = 0;
  double for_turns = 0;
  for (const RouterId router : routers) {
    double& need = needs[router] = kEndsSeconds * setup.plan().offered_pps(router);
    for (const size_t link : setup.topology().links_of(router))
      need += kPacketSeconds * load.links[link].background_pps;
    for_packets += need;
    for_turns += seconds_per_turn(setup, router) / seconds(kPollPeriod);
  }
  const double spare = std::max(cores - for_turns, 0.0);
  const double carried = spare < for_packets ? spare / for_packets : 1;
  for (auto& [router, need] : needs) need = carried * need + seconds_per_turn(setup, router) / seconds(kPollPeriod);
  return needs;
}

// Each step of niceness takes a fifth off a process's share.
std::map<RouterId, int> share_by_load(const Setup& setup, std::span<const RouterId> routers, unsigned cores) {
  std::map<RouterId, double> needs = needs_of(setup, routers, cores);
  double most = 0;
  double all = 0;
  for (const auto& [router, need] : needs) all += need;
  for (auto& [router, need] : needs) {
    // News costs every router the same, and a detour can make an idle one busy.
    need = std::max(need, all / static_cast<double>(routers.size()));
    if (setup.plan().offered_pps(router) == 0 || need > kLargeShare) need *= kFavour;
    most = std::max(most, need);
  }
  std::map<RouterId, int> niceness;
  for (const auto& [router, need] : needs) niceness[router] = std::lround(std::log(most / need) / std::log(1.25));
  return niceness;
}

}  // namespace

unsigned usable_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

Pace choose_pace(const Setup& setup, HostIndex host, unsigned cores) {
  const std::vector<RouterId> routers = setup.routers_of(host);
  Pace pace{setup.batch().value_or(choose_batch(setup, host, cores)),
            setup.scenario().protocol.dead_time.value_or(choose_dead_time(routers.size() / cores))};
  if (routers.size() / cores >= kCrowded) pace.niceness = share_by_load(setup, routers, cores);
  return pace;
}

}  // namespace tallymesh::lab
