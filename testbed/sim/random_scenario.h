// Small scenarios drawn from a seed: a topology, its load, attackers within k and f, and faults that all heal in time
// for the checkers to demand progress.
#pragma once

#include "scenario/scenario.h"

namespace tallymesh::sim {

enum class Mode {
  kAttacks,  // most scenarios have attackers
  kSoak,     // none has, and they run longer
  kPlain,    // as in plain_attacks.h
};

scenario::Scenario random_scenario(uint64_t seed, Mode mode);

}  // namespace tallymesh::sim
