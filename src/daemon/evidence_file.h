// A copy of each accusation and conviction that outsiders can check, and that stays after a pardon.
#pragma once

#include <filesystem>
#include <string>

#include "wire/messages.pb.h"

namespace tallymesh {

// Writes "accused:de:at" as accused_de_at.evidence. Evidence is never overwritten: other evidence for the same id
// gets a digest in its name. Throws std::system_error.
void save_evidence(const std::filesystem::path& folder, std::string id, const pb::Evidence& evidence);

}  // namespace tallymesh
