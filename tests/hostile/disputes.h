#pragma once

#include "attack/arena.h"

namespace tallymesh::attack {

// The epochs that connected correct routers sealed differently, in words.
inline std::vector<std::string> disputes_in(const Outcome& outcome) {
  return std::ranges::find(outcome.records().report.checks, "epochs agree", &scenario::Check::name)->violations;
}

}  // namespace tallymesh::attack
