// A lab that stays up in the background, to be looked at and poked: `tally lab up`, `do` and `down`.
#pragma once

#include "lab/setup.h"

namespace tallymesh::lab {

// The scenario of a file, or light traffic and one stream on a topology; either without an end. Throws BadInput.
scenario::Scenario scenario_to_explore(const std::filesystem::path& file);

// Returns once traffic flows, with 0 or the exit status of a launcher that failed and has said why.
int bring_up(const Setup& setup, const std::filesystem::path& folder);

// Begins one event, given as in a scenario file, and says whom it struck. Throws BadInput.
std::string improvise(const std::filesystem::path& folder, const std::string& event);

// Returns when nothing runs any more and the run records are written. False if no lab was up.
bool take_down(const std::filesystem::path& folder);

}  // namespace tallymesh::lab
