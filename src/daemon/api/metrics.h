// /metrics for Prometheus, from the same values as `tally show`. Labels name neighbours, verdicts and a bounded number
// of customers and egresses, never routes or flows.
#pragma once

#include <optional>

#include "daemon/customers/customer_sums.h"
#include "daemon/process.h"

namespace tallymesh {

struct Snapshot {
  pb::Status router;
  ProcessStatus process;
  CustomerTotals customers;
};

// The snapshot is empty if the router does not answer.
std::string metrics_text(const std::optional<Snapshot>& snapshot);

}  // namespace tallymesh
