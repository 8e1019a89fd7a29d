#include "scenario/load.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <ranges>

#include "scenario/traffic.h"
#include "wire/datagram.h"
#include "wire/packet.h"

namespace tallymesh::scenario {

double wire_bits(const Scenario& scenario, size_t size) {
  constexpr size_t kUsualRoute = 5;
  constexpr double kPerDatagram = wire::kDatagramOverhead + wire::kUnderlayOverhead;
  const auto frame = static_cast<double>(size + wire::packet_overhead(kUsualRoute) + wire::kFrameOverhead);
  const auto content = static_cast<double>(scenario.network.datagram_bytes - wire::kDatagramOverhead);
  const double frames_per_datagram = std::max(1.0, std::floor(content / frame));
  return 8 * (frame + kPerDatagram / frames_per_datagram) * (1 + scenario.network.wire_loss);
}

double mean_wire_bits(const Scenario& scenario) {
  const std::vector<size_t> sizes = packet_sizes(scenario);
  double bits = 0;
  for (const size_t size : sizes) bits += wire_bits(scenario, size);
  return bits / static_cast<double>(sizes.size());
}

// Of equally cheap paths, the one whose last hop comes from the lower id wins, as in the routers.
Tree shortest_paths(const Topology& topology, RouterId root, const Surcharge& surcharge) {
  Tree tree{.last_link = std::vector<size_t>(topology.size())};
  std::vector<std::pair<uint64_t, RouterId>> best(topology.size(), {UINT64_MAX, RouterId{}});
  std::priority_queue<std::pair<uint64_t, RouterId>, std::vector<std::pair<uint64_t, RouterId>>, std::greater<>> open;
  best[number(root)].first = 0;
  for (open.emplace(0, root); !open.empty();) {
    const auto [cost, router] = open.top();
    open.pop();
    if (cost > best[number(router)].first) continue;
    tree.nearest_first.push_back(router);
    for (const size_t link : topology.links_of(router)) {
      const RouterId next = topology.links()[link].far_end(router);
      const std::pair offer{cost + topology.links()[link].cost + (surcharge ? surcharge(router, next) : 0), router};
      if (offer >= best[number(next)]) continue;
      if (offer.first < best[number(next)].first) open.emplace(offer.first, next);
      best[number(next)] = offer;
      tree.last_link[number(next)] = link;
    }
  }
  return tree;
}

namespace {

using BothWays = std::array<LinkLoad, 2>;

// Adds one ingress's traffic, unscaled, and returns how many links it crosses in all.
double add_ingress(const Topology& topology, std::span<const double> popularity, RouterId ingress,
                   std::vector<BothWays>& loads) {
  const Tree tree = shortest_paths(topology, ingress);
  std::vector<double> beyond(popularity.begin(), popularity.end());
  double crossings = 0;
  for (size_t i = tree.nearest_first.size() - 1; i > 0; --i) {
    const RouterId router = tree.nearest_first[i];
    const size_t link = tree.last_link[number(router)];
    const double pps = popularity[number(ingress)] * beyond[number(router)];
    LinkLoad& load = loads[link][topology.links()[link].ends[0] == router];
    load.background_pps += pps;
    load.squared_pps += pps * pps;
    crossings += pps;
    beyond[number(topology.links()[link].far_end(router))] += beyond[number(router)];
  }
  return crossings;
}

void add_stream(const Scenario& scenario, const Stream& stream, std::vector<BothWays>& loads) {
  const Topology& topology = scenario.topology;
  const Tree tree = shortest_paths(topology, stream.from);
  for (RouterId router = stream.to; router != stream.from;) {
    const size_t link = tree.last_link[number(router)];
    loads[link][topology.links()[link].ends[0] == router].stream_bps += stream.pps * wire_bits(scenario, stream.size);
    router = topology.links()[link].far_end(router);
  }
}

}  // namespace

Load expected_load(const Scenario& scenario, std::span<const double> popularity) {
  const Topology& topology = scenario.topology;
  std::vector<BothWays> loads(topology.links().size());
  double offered = 0;
  double crossings = 0;
  for (const RouterId ingress : topology.ids()) {
    const double share = popularity[number(ingress)];
    offered += share * (1 - share);
    if (share > 0) crossings += add_ingress(topology, popularity, ingress, loads);
  }
  for (const Stream& stream : scenario.traffic.streams) add_stream(scenario, stream, loads);

  const double scale = crossings > 0 ? scenario.traffic.pps_per_router * topology.size() / crossings : 0;
  Load load{.scale = scale, .offered_pps = offered * scale};
  for (const auto& [there, back] : loads) {
    load.links.push_back({.background_pps = std::max(there.background_pps, back.background_pps) * scale,
                          .squared_pps = std::max(there.squared_pps, back.squared_pps) * scale * scale,
                          .stream_bps = std::max(there.stream_bps, back.stream_bps),
                          .stream_back_bps = std::min(there.stream_bps, back.stream_bps)});
  }
  return load;
}

Route shortest_path(const Topology& topology, RouterId from, RouterId to) {
  const Tree tree = shortest_paths(topology, from);
  Route route{to};
  while (route.back() != from) {
    route.push_back(topology.links()[tree.last_link[number(route.back())]].far_end(route.back()));
  }
  std::ranges::reverse(route);
  return route;
}

}  // namespace tallymesh::scenario
