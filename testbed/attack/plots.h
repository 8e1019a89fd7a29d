// Attacks on the control plane: a scenario's `also`.
#pragma once

#include <memory>

#include "attack/attack.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

std::unique_ptr<Tactic> make_plot(Also kind, const Attack& attack);

}  // namespace tallymesh::attack
