// Replaces the operator's key. No certificate changes: the new operator.pub lists what the old key has signed, as
// wire/operator_key.h explains, so routers can take it one at a time. The old key may be lost. If it is at hand it
// signs its retirement, by which a router that still has it learns that: see sync/retirements.h.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "operator/keeper.h"

namespace tallymesh {

struct ListChange {
  std::vector<std::string> in_words;
  bool needs_restarts = false;        // for routers to be rid of what is disowned
  bool has_new_certificates = false;  // which the folder had not signed, so there may be more
  std::string why_no_retirement{};    // if a rotation could not sign with the old key
};

// Unless told which, it asks for a passphrase if the old key had one, or is lost and may have had. Throws BadInput.
ListChange rotate_operator_key(const std::filesystem::path& path, const Keeping& keeping = {},
                               std::optional<bool> wants_passphrase = std::nullopt);

// After a rotation the folder signs nothing, until this says that the routers have that key. Throws BadInput if it has
// been replaced again.
void end_rotation(const std::filesystem::path& path, const crypto::PublicKey& key);

// Only mends that list. Throws BadInput.
ListChange keep_signatures(const std::filesystem::path& path, const Keeping& keeping);

// The private keys that rotations have set aside.
std::set<std::filesystem::path> retired_keys_in(const std::filesystem::path& folder);

}  // namespace tallymesh
