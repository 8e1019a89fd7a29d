#include "lab/cue.h"

#include <algorithm>

namespace tallymesh::lab {
namespace {

scenario::Event event_of(const pb::Decision& decision, const scenario::Scenario& scenario) {
  return decision.yaml().empty() ? scenario.events.at(decision.id()) : scenario::parse_event(decision.yaml(), scenario);
}

Route route_in(const pb::Decision& decision, size_t stream) {
  Route route;
  for (const pb::Route& known : decision.routes()) {
    if (known.stream() != stream) continue;
    for (const uint32_t router : known.routers()) route.push_back(static_cast<RouterId>(router));
  }
  return route;
}

}  // namespace

Cue::Cue(const pb::Cue& message, const scenario::Scenario& scenario)
    : message(message),
      id(message.decision().id()),
      begins(message.begins()),
      event(event_of(message.decision(), scenario)),
      targets(resolve(event, scenario, [&](size_t stream) { return route_in(message.decision(), stream); })),
      t(message.decision().t() + (begins ? 0 : seconds(event.lasts.value_or(Duration::zero())))) {}

bool Cue::strikes(RouterId router) const { return std::ranges::count(targets.routers, router) > 0; }

std::set<size_t> streams_in(const scenario::Event& event) {
  std::set<size_t> streams;
  const auto note = [&](const scenario::Selector& selector) {
    if (selector.stream) streams.insert(*selector.stream);
  };
  std::ranges::for_each(event.routers, note);
  std::ranges::for_each(event.victims, note);
  for (const auto& link : event.links) std::ranges::for_each(link, note);
  return streams;
}

}  // namespace tallymesh::lab
