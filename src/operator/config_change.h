// What a router must do about a new tallyd.yaml, judged by the one that `tally keygen` last wrote for it.
#pragma once

#include "operator/daemon_config.h"

namespace tallymesh {

enum class Change : uint8_t {
  kNone,
  kLearned,  // only routes that it learns by itself
  kReload,
  kRestart,
};

// `text` is that of `next`, and `home` the router's folder. It learns no routes that the mesh file names.
Change change_of_settings(const std::filesystem::path& home, const DaemonConfig& next, const std::string& text,
                          bool names_routes);

// Without its routes, keys and neighbours, as it need not fit the certificate beside it, which may have been copied
// into a backup. Empty if it is missing or wrong, and so cannot be what a router runs with.
std::optional<DaemonConfig> settings_in(const std::filesystem::path& home);

}  // namespace tallymesh
