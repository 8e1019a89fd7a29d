#include "routing/spillways.h"

namespace tallymesh::routing {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr size_t kMostWays = 4;
constexpr double kMargin = 1.5;  // others use those links too
constexpr double kUnlimited = 1e15;

}  // namespace

const Route& Spillways::steer(const Route& route, size_t bytes) {
  Load& load = loads_[route];
  load.bytes += bytes;
  std::erase_if(load.ways, [&](const Way& way) {
    return !is_up(topology_, way.route) || table_.common().of(way.route) >= kLossy;
  });
  if (load.ways.empty()) return route;
  Way& way = *std::ranges::min_element(load.ways, {}, &Way::busy);
  way.busy += 8 * static_cast<double>(bytes) / way.capacity_bps;
  return way.route;
}

void Spillways::poll() {
  if (clock_.now() - polled_ < kPeriod) return;
  const double elapsed = seconds(clock_.now() - std::exchange(polled_, clock_.now()));
  loads_.erase_if([](const auto& entry) { return entry.second.bytes == 0; });
  for (auto& [route, load] : loads_.in_order()) {
    const double needed_bps = kMargin * 8 * static_cast<double>(std::exchange(load.bytes, 0)) / elapsed;
    const bool is_too_thin = needed_bps > narrowest(route) && !table_.observe_only();
    load.ways = is_too_thin ? find_ways(route, needed_bps) : std::vector<Way>();
  }
}

// None for the shortest route: what the operator built too thin is the route watch's to judge. No way passes a
// suspect that the detour does not, nor a router that the detour was chosen to leave.
std::vector<Spillways::Way> Spillways::find_ways(const Route& route, double needed_bps) {
  const Route shortest = table_.unhindered_route(route.back());
  if (route == shortest) return {};
  Avoid heeded = table_.avoiding(route.back());
  for (const RouterId left : shortest) heeded.add(left, std::ranges::count(route, left) == 0 ? kSuspect : 0);
  Avoid avoid = heeded;
  std::vector<Way> ways{{route, narrowest(route)}};
  for (double total = ways.back().capacity_bps; total < needed_bps && ways.size() < kMostWays;
       total += ways.back().capacity_bps) {
    const Route& last = ways.back().route;
    for (size_t hop = 1; hop < last.size(); ++hop) {
      if (narrowest({last[hop - 1], last[hop]}) < needed_bps) avoid.add(last[hop - 1], last[hop], kShared);
    }
    const Route found = table_.search(route.front(), route.back(), avoid);
    const bool is_new = !found.empty() && std::ranges::count(ways, found, &Way::route) == 0;
    if (!is_new || heeded.of(found) / kSuspect > heeded.of(route) / kSuspect) break;
    ways.push_back({found, narrowest(found)});
  }
  return ways;
}

double Spillways::narrowest(const Route& route) const {
  double least = kUnlimited;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    if (const uint64_t capacity = capacity_of(topology_, route[hop - 1], route[hop])) {
      least = std::min(least, static_cast<double>(capacity));
    }
  }
  return least;
}

}  // namespace tallymesh::routing
