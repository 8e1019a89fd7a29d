#include "lab/pace.h"

#include <sched.h>

#include "router/router.h"

namespace tallymesh::lab {
namespace {

constexpr double kWakeUpSeconds = 20e-6;
constexpr double kDatagramSeconds = 7e-6;  // to send and to receive
constexpr double kShareOfCores = 0.05;

constexpr size_t kCrowded = 8;  // routers a core
constexpr Duration kWaitPerRouter = 40ms;

Duration choose_batch(const Setup& setup, HostIndex host, unsigned cores) {
  double seconds_per_turn = 0;
  for (const RouterId router : setup.routers_of(host)) {
    seconds_per_turn += kWakeUpSeconds + kDatagramSeconds * setup.topology().links_of(router).size();
  }
  for (const Duration batch : {1ms, 2ms, 5ms, 10ms}) {
    if (seconds_per_turn / seconds(batch) <= kShareOfCores * cores) return batch;
  }
  return kPollPeriod;
}

Duration choose_dead_time(size_t routers_per_core) {
  if (routers_per_core < kCrowded) return RouterConfig().dead_time;
  return std::min<Duration>(kWaitPerRouter * routers_per_core, 1s);
}

}  // namespace

unsigned usable_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

Pace choose_pace(const Setup& setup, HostIndex host, unsigned cores) {
  return {setup.batch().value_or(choose_batch(setup, host, cores)),
          setup.scenario().protocol.dead_time.value_or(choose_dead_time(setup.routers_of(host).size() / cores))};
}

}  // namespace tallymesh::lab
