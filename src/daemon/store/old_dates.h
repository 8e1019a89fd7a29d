// Release 0.3.0 dated verdicts by their events, and kept those in a file beside the ledger. The first start after it
// moves them into the store, so that the upgrade changes no date.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/status.pb.h"

namespace tallymesh {

inline constexpr std::string_view kOldDatesFile = "verdict_events";

// The latest spell of each verdict. None if the file cannot be read.
std::vector<pb::Spell> read_old_dates(const std::filesystem::path& file);

}  // namespace tallymesh
