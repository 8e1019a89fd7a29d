// When a scenario's events begin and end, and whom they strike. Times count from the scenario's second 0.
#pragma once

#include <functional>

#include "scenario/scenario.h"

namespace tallymesh::scenario {

struct Direction {
  RouterId from{};
  RouterId to{};
  bool operator==(const Direction&) const = default;
};

// An event with its selectors resolved.
struct Targets {
  std::vector<RouterId> routers;  // those named, and the ends of the links named
  std::vector<Direction> wires;   // cut, partition, impair
  std::vector<RouterId> victims;  // attack
};

// The route that a stream takes now, or an empty one.
using RouteOfStream = std::function<Route(size_t stream)>;

// Throws BadInput if a selector points beyond its stream's route, or a pair of them is no link.
Targets resolve(const Event& event, const Scenario& scenario, const RouteOfStream& route_of);

class Timeline {
 public:
  struct Cue {
    size_t event = 0;    // a position in Scenario::events
    bool begins = true;  // or ends, because its for_s is over
  };

  explicit Timeline(const Scenario& scenario);

  // What has fallen due since the last call, in order.
  std::vector<Cue> due(Duration now, bool verdict_stored);

 private:
  std::vector<std::optional<Duration>> lasts_;
  std::vector<size_t> awaiting_verdict_;
  std::multimap<Duration, Cue> cues_;
};

}  // namespace tallymesh::scenario
