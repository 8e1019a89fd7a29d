// One line of routers/NAME/samples.jsonl: what one life of a router has done since the scenario began. Each router
// writes one a second, so a crash takes at most a second's counts with it, and memory can be plotted over time.
#pragma once

#include "operator/json.h"
#include "scenario/records.h"

namespace tallymesh::lab {

struct Sample {
  double t = 0;
  double born = 0;  // tells the lives apart
  double rss_mb = 0;
  scenario::Totals totals;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, t, born, rss_mb, totals)

}  // namespace tallymesh::lab
