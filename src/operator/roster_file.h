// mesh.roster, which lies beside the certificate of each router of a large mesh: see wire/roster.h.
#pragma once

#include <filesystem>

#include "wire/roster.h"

namespace tallymesh {

inline constexpr const char* kRosterFile = "mesh.roster";

// The folders share one file where they can: copies would grow with the square of the mesh.
void write_roster(const std::vector<std::filesystem::path>& folders, const pb::Signed& roster);

// Null if there is no such file. Throws BadInput if there is one that cannot be used.
std::shared_ptr<const wire::Roster> read_roster(const std::filesystem::path& file,
                                                const wire::OperatorKey& operator_key);

}  // namespace tallymesh
