// Virtual time. The simulator counts from the moment when all routers first boot.
#pragma once

#include "base/types.h"

namespace tallymesh::sim {

// Any fixed values would do. These are far from zero, as those of a real host are.
inline constexpr MeshTime kFirstBoot{1'800'000'000s};
inline constexpr Duration kUptimeAtFirstBoot = 1000s;
// Less than on any real host, so that every pause and memory is longer.
inline constexpr Duration kUptimeAfterAReboot = 10ms;

constexpr MeshTime true_time(Duration elapsed) { return kFirstBoot + elapsed; }
// Of a host that has not rebooted.
constexpr Instant monotonic_time(Duration elapsed) { return Instant(kUptimeAtFirstBoot + elapsed); }
constexpr double unix_seconds(Duration elapsed) { return seconds(true_time(elapsed).time_since_epoch()); }

}  // namespace tallymesh::sim
