// Attacks on summaries, declarations and queues. `effort` and `victims` mean what each class says.
#pragma once

#include <memory>

#include "attack/tactic.h"

namespace tallymesh::attack {

// Null for the kinds that plots.cc makes.
std::unique_ptr<Tactic> make_review_plot(Also kind, const Attack& attack);

}  // namespace tallymesh::attack
