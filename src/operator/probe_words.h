// What probes have found, in the same words for the alarm and for `tally evidence export`.
#pragma once

#include "control/probe/locator.h"

namespace tallymesh {

// "192.0.2.1", or "silent hop 2".
std::string hop_text(const probe::Hop& hop);
// "c3 > c5", with the circuit's number unless it is the first, and its id if it has one.
std::string direction_text(const std::string& from, const std::string& to, const pb::ProbesSent& sent);
// The counts, and what explains them.
std::string finding_text(const probe::Finding& finding);

}  // namespace tallymesh
