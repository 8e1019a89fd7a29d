// Root may read and write every file, and the user of packaging/tallyd.service may not. So what root checks for the
// service must be tried with that user's rights.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace tallymesh {

inline constexpr const char* kServiceConfig = "/etc/tallymesh/tallyd.yaml";

bool is_service_config(const std::filesystem::path& config);

// By systemd's word, which knows the unit's drop-ins. False if that does not run. The name is in lower case.
bool service_lacks(const std::string& capability);

// Runs `trial` as that user, and adds the remedy to what it throws. Does nothing unless this is root, `config` is the
// service's file, and root can become that user.
void try_as_service(const std::filesystem::path& config, const std::function<void()>& trial);

// During such a trial: whether the path is in a folder that systemd will first make, or give whole to that user.
bool is_yet_to_be_given(const std::filesystem::path& path);

}  // namespace tallymesh
