#include "scenario/timeline.h"

#include <fmt/format.h>

#include <algorithm>

namespace tallymesh::scenario {
namespace {

using Kind = Event::Kind;

bool holds(const std::vector<RouterId>& routers, RouterId router) { return std::ranges::count(routers, router) > 0; }

void add_once(std::vector<RouterId>& routers, RouterId router) {
  if (!holds(routers, router)) routers.push_back(router);
}

RouterId locate(const Selector& selector, const Scenario& scenario, const RouteOfStream& route_of) {
  if (!selector.stream) return selector.router;
  const Route route = route_of(*selector.stream);
  if (selector.hop < route.size()) return route[selector.hop];
  throw BadInput(fmt::format("{}: stream '{}' has no hop {}, because its path is now [{}]; choose a lower hop",
                             scenario.name, scenario.traffic.streams[*selector.stream].name, selector.hop,
                             fmt::join(scenario.topology.names(route), ", ")));
}

void add_wires(Targets& targets, const Event& event, RouterId from, RouterId to) {
  targets.wires.push_back({from, to});
  if (!event.one_way) targets.wires.push_back({to, from});
}

void add_wires_around_routers(Targets& targets, const Event& event, const Topology& topology) {
  for (const RouterId router : targets.routers) {
    for (const RouterId neighbor : topology.neighbors(router)) {
      if (event.kind == Kind::kImpair || !holds(targets.routers, neighbor)) add_wires(targets, event, router, neighbor);
    }
  }
}

}  // namespace

Targets resolve(const Event& event, const Scenario& scenario, const RouteOfStream& route_of) {
  const Topology& topology = scenario.topology;
  const auto find = [&](const Selector& selector) { return locate(selector, scenario, route_of); };
  Targets targets;
  for (const Selector& selector : event.routers) add_once(targets.routers, find(selector));
  for (const Selector& selector : event.victims) add_once(targets.victims, find(selector));
  if (event.kind == Kind::kPartition || event.kind == Kind::kImpair) add_wires_around_routers(targets, event, topology);
  for (const auto& ends : event.links) {
    const RouterId from = find(ends[0]);
    const RouterId to = find(ends[1]);
    if (!topology.link_between(from, to)) {
      throw BadInput(fmt::format("{}: no link joins '{}' to '{}'; choose hops that follow each other", scenario.name,
                                 topology[from].name, topology[to].name));
    }
    add_wires(targets, event, from, to);
    add_once(targets.routers, from);
    add_once(targets.routers, to);
  }
  return targets;
}

Timeline::Timeline(const Scenario& scenario) {
  for (const Event& event : scenario.events) {
    if (event.at) cues_.emplace(*event.at, Cue{lasts_.size()});
    if (!event.at) awaiting_verdict_.push_back(lasts_.size());
    lasts_.push_back(event.lasts);
  }
}

std::vector<Timeline::Cue> Timeline::due(Duration now, bool verdict_stored) {
  if (verdict_stored) {
    for (const size_t event : std::exchange(awaiting_verdict_, {})) cues_.emplace(now, Cue{event});
  }
  std::vector<Cue> due;
  while (!cues_.empty() && cues_.begin()->first <= now) {
    const auto [time, cue] = *cues_.begin();
    cues_.erase(cues_.begin());
    due.push_back(cue);
    if (const auto lasts = lasts_[cue.event]; lasts && cue.begins) cues_.emplace(time + *lasts, Cue{cue.event, false});
  }
  return due;
}

}  // namespace tallymesh::scenario
