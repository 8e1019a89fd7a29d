// One line of host.jsonl: a launcher's sign of life. From these, merging learns when a host was dead or lost.
#pragma once

#include "lab/setup.h"
#include "operator/json.h"

namespace tallymesh::lab {

inline constexpr Duration kBeatPeriod = 500ms;

struct Beat {
  double t = 0;
  HostIndex host = 0;
  double born = 0;  // tells the launcher's lives apart
  double started_at = 0;
  double converged_s = 0;          // 0 in a life that joined a running lab
  std::vector<double> last_heard;  // of each other host
  bool finished = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Beat, t, host, born, started_at, converged_s, last_heard, finished)

}  // namespace tallymesh::lab
