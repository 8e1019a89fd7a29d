// Judges a run by its records alone, one checker for each promise.
#pragma once

#include <iosfwd>

#include "scenario/records.h"

namespace tallymesh::scenario {

// Fills in report.checks and the figures that they measure. True if every promise held and every `expect` was met.
bool judge(const Plan& plan, Records& records);
bool all_held(const Report& report);

// A few lines for a person: verdicts, figures, and what was broken.
void print_verdict(std::ostream& out, const Plan& plan, const Records& records);

}  // namespace tallymesh::scenario
