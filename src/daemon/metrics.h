// /metrics for Prometheus, from the same values as `tally show`. Labels name neighbours and verdicts, never routes
// or flows, so the number of series does not grow with traffic.
#pragma once

#include <optional>

#include "daemon/process.h"

namespace tallymesh {

struct Snapshot {
  pb::Status router;
  ProcessStatus process;
};

// The snapshot is empty if the router does not answer.
std::string metrics_text(const std::optional<Snapshot>& snapshot);

}  // namespace tallymesh
