// The beginning or end of one event, as the launcher and each of its routers work it out from the same decision.
#pragma once

#include "lab/lab.pb.h"
#include "scenario/timeline.h"

namespace tallymesh::lab {

struct Cue {
  // Throws BadInput if the event is malformed, or its selectors do not fit the decision's routes.
  Cue(const pb::Cue& message, const scenario::Scenario& scenario);

  bool is(scenario::Event::Kind kind) const { return event.kind == kind; }
  bool strikes(RouterId router) const;
  // By how much this cue multiplies the rate of a surge's customer.
  double surge_factor() const { return begins ? event.factor : 1 / event.factor; }

  pb::Cue message;
  size_t id;
  bool begins;
  scenario::Event event;
  scenario::Targets targets;
  double t;
};

// The streams whose routes an event's selectors depend on.
std::set<size_t> streams_in(const scenario::Event& event);

}  // namespace tallymesh::lab
