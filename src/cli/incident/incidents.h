// Each router dates and words a verdict in its own way. Here their reports are merged into one for each incident.
#pragma once

#include "cli/incident/story.h"

namespace tallymesh::incident {

// As `until`, if no router holds it and none tells of its end.
inline constexpr double kEndUnknown = 0;

// By id, and then by keys. Each has its subject, dates and holders; nothing is weighed yet. Of one id, at most one is
// in force. A verdict without blame has only its latest.
std::vector<Story> incidents_in(const Accounts& accounts);

}  // namespace tallymesh::incident
