// expected-failures.txt: the scenarios that a known bug breaks on some seeds, and how often.
#pragma once

#include "recorded_rate.h"
#include "sim/fuzz.h"

namespace tallymesh::sim {

// One line of the file.
struct ExpectedFailure {
  std::string scenario;
  std::string bug;
  RecordedRate rate;
  std::string check;  // the one that it breaks
};

// Whether a line says that a known bug now and then breaks this check in any listed scenario.
bool may_stray(std::string_view check);
// The other lines. Throws if one is malformed.
const std::vector<ExpectedFailure>& expected_failures();
std::vector<ExpectedFailure> expected_failures_where(std::string ExpectedFailure::*field, std::string_view value);
// Each once, in order.
std::vector<std::string> listed(std::string ExpectedFailure::*field);

// fuzz-N, soak-N, plain-N, a file of regressions/, or open/NAME.
scenario::Scenario scenario_named(const std::string& name);

std::string check_of(const std::string& violation);

// A known bug may cost time or packets. It may never be wrong blame, a lost record or a split epoch.
bool may_be_broken(std::string_view check);

}  // namespace tallymesh::sim
