// Replaces the operator's key. No certificate changes: the new operator.pub lists what the old key has signed, as
// wire/operator_key.h explains, so routers can take it one at a time. The old key is not needed, and may be lost.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace tallymesh {

// Returns where the old private key now lies, if it was there. `to_keep` is as for keep_signatures(). Throws BadInput.
std::optional<std::filesystem::path> rotate_operator_key(const std::filesystem::path& path,
                                                         const std::optional<std::string>& passphrase,
                                                         const std::vector<std::filesystem::path>& to_keep = {},
                                                         const std::function<void(const std::string&)>& on_kept = {});

// Adds to that list what retired keys have signed in these files: evidence, pardons or certificates. Returns each
// addition in words. Throws BadInput.
std::vector<std::string> keep_signatures(const std::filesystem::path& path,
                                         const std::vector<std::filesystem::path>& files);

}  // namespace tallymesh
