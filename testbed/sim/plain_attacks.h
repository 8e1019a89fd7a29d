// Scenarios with the brief's own attack and nothing else: up to three routers harm packets from then on, while nothing
// fails and no link fills. They sit where the victim flees to, and a way of correct routers is always left.
#pragma once

#include "scenario/scenario.h"

namespace tallymesh::sim {

scenario::Scenario plain_attack(uint64_t seed);

}  // namespace tallymesh::sim
