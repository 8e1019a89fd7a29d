#include "control/routing/partitions.h"

#include <algorithm>
#include <map>
#include <queue>

#include "boundary/long_routes.h"

namespace tallymesh::routing {
namespace {

template <typename MayCross>
std::vector<RouterId> reached_from(const Topology& topology, RouterId router, MayCross may_cross) {
  std::vector<bool> seen(topology.size());
  std::vector<RouterId> members{router};
  for (size_t next = 0; next < members.size(); ++next) {
    for (const Edge& edge : topology.node(members[next]).edges) {
      if (edge.to == router || seen[number(edge.to)] || !may_cross(members[next], edge)) continue;
      seen[number(edge.to)] = true;
      members.push_back(edge.to);
    }
  }
  std::ranges::sort(members);
  return members;
}

// Until what is flooded from `router` has reached all of its partition. `time_of` is told how many routers it has
// passed.
template <typename TimeOf>
Duration flooding_time(const Topology& topology, RouterId router, TimeOf time_of) {
  using Arrival = std::tuple<Duration, uint32_t, RouterId>;  // with the routers on its way
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals;
  std::vector<Duration> earliest(topology.size(), Duration::max());
  Duration last{};
  if (number(router) < earliest.size()) arrivals.emplace(earliest[number(router)] = 0s, 1, router);
  while (!arrivals.empty()) {
    const auto [after, routers, at] = arrivals.top();
    arrivals.pop();
    if (after > earliest[number(at)]) continue;
    last = after;
    for (const Edge& edge : topology.node(at).edges) {
      const Duration next = after + time_of(at, edge, routers);
      if (edge.up && next < earliest[number(edge.to)])
        arrivals.emplace(earliest[number(edge.to)] = next, routers + 1, edge.to);
    }
  }
  return last;
}

}  // namespace

std::vector<RouterId> joined_to(const Topology& topology, RouterId router, const IsLeftOut& is_left_out) {
  return reached_from(topology, router, [&](RouterId from, const Edge& edge) {
    return edge.up && !(is_left_out && is_left_out(from, edge.to));
  });
}

std::vector<RouterId> certified_from(const Topology& topology, RouterId router) {
  return reached_from(topology, router, [](RouterId, const Edge&) { return true; });
}

std::vector<link::Partition> partitions_of(const Topology& topology, std::span<const RouterId> routers,
                                           const IsLeftOut& is_left_out) {
  std::vector<link::Partition> partitions(routers.size());
  const auto knows_the_time = [&](RouterId router) { return Clock::knows(topology.node(router).time_basis); };
  size_t all_knowing = 0;
  std::vector<std::pair<RouterId, Dissent>> dissenters;
  for (size_t id = 0; id < topology.size(); ++id) {
    const RouterId router = wire::router_id(id);
    if (!knows_the_time(router)) continue;
    ++all_knowing;
    if (const auto& dissent = topology.node(router).dissent) dissenters.emplace_back(router, *dissent);
  }
  for (size_t first = 0; first < routers.size(); ++first) {
    if (partitions[first].size > 0) continue;
    const std::vector<RouterId> members = joined_to(topology, routers[first], is_left_out);
    const size_t knowing = std::ranges::count_if(members, knows_the_time);
    link::Partition partition{members.front(), members.size(), knowing, all_knowing - knowing};
    for (const RouterId member : members)
      partition.refuted += topology.node(member).time_basis == Clock::Basis::kRefuted;
    for (const auto& [router, dissent] : dissenters) {
      if (std::ranges::binary_search(members, dissent.neighbor) && !std::ranges::binary_search(members, router))
        partition.dissent.push_back(dissent.ahead);
    }
    for (size_t i = first; i < routers.size(); ++i) {
      if (std::ranges::binary_search(members, routers[i])) partitions[i] = partition;
    }
  }
  return partitions;
}

Shift usual_shift(const Topology& topology) {
  std::map<Shift, size_t> routers{{0s, 0}};
  for (size_t id = 0; id < topology.size(); ++id) {
    if (const auto& node = topology.node(wire::router_id(id)); node.certificate) ++routers[node.shift];
  }
  return std::ranges::max_element(routers, {}, [](const auto& one) { return one.second; })->first;
}

uint32_t bystanders_in(const Topology& topology, const Route& segment, Instant since) {
  const auto has_failed = [&](RouterId a, RouterId b) {
    return !topology.is_up(a, b) || topology.failed_at(a, b) >= since;
  };
  const std::vector<link::Partition> partitions = partitions_of(topology, segment, has_failed);
  uint32_t bystanders = (1U << segment.size()) - 1;
  for (size_t hop = 0; hop + 1 < segment.size(); ++hop) {
    if (!has_failed(segment[hop], segment[hop + 1])) continue;
    if (partitions[hop].size <= partitions[hop + 1].size) bystanders &= ~(1U << hop);
    if (partitions[hop + 1].size <= partitions[hop].size) bystanders &= ~(2U << hop);
  }
  return bystanders;
}

Duration crossing_time(const Topology& topology, RouterId router) {
  return flooding_time(topology, router, [&](RouterId from, const Edge& edge, uint32_t routers) {
    return wire_time(topology, from, edge.to) + (routers < kShortRoute ? 0s : kRelayTime);
  });
}

size_t bytes_to_fetch(const Topology& topology, RouterId a, RouterId b) {
  return topology.certificate(a)->envelope.ByteSizeLong() + topology.certificate(b)->envelope.ByteSizeLong();
}

Duration fetching_time(const Topology& topology, RouterId a, RouterId b) {
  constexpr int kCrossings = 3;  // the advertisement, the request and the certificate
  const auto bits = 8.0 * static_cast<double>(bytes_to_fetch(topology, a, b));
  const auto time_of = [&](RouterId from, const Edge& edge, uint32_t) {
    const double sending = edge.capacity_bps > 0 ? bits / (limits::kStreamShare * edge.capacity_bps) : 0;
    return kCrossings * (wire_time(topology, from, edge.to) + kRelayTime) + std::chrono::ceil<Duration>(sending * 1s);
  };
  return std::max(flooding_time(topology, a, time_of), flooding_time(topology, b, time_of));
}

}  // namespace tallymesh::routing
