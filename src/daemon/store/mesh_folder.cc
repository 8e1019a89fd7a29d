#include "daemon/store/mesh_folder.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "daemon/store/state_files.h"
#include "operator/files.h"
#include "operator/key_files.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

// A file that says whose a folder is.
struct FolderClaim {
  fs::path folder;
  std::string kind;
  std::string owner;  // in hexadecimal digits

  // Twice, so that a damaged file names no other.
  static std::string text_for(const std::string& name) { return name + "\n" + name + "\n"; }

  // Earlier releases named none. Their folder, like one whose file is damaged, goes to the first who claims it.
  std::optional<std::string> named() const {
    const std::string text = read_file_or_nothing(folder / kind, 1 << 20);
    const std::string name = text.substr(0, owner.size());
    return text == text_for(name) && name.size() == owner.size() && std::ranges::all_of(name, absl::ascii_isxdigit)
               ? std::optional(name)
               : std::nullopt;
  }
  fs::path own_folder() const {
    const fs::path within = folder / (kind + "-" + owner.substr(0, 16));
    const auto name = named();
    std::error_code error;
    return (name ? *name != owner : fs::is_directory(within, error)) ? within : folder;
  }
  bool is_due() const { return !named() && own_folder() == folder; }
};

// A router keeps its id when it gets a new key.
std::array<FolderClaim, 2> claims_of(const DaemonConfig& config) {
  const FolderClaim mesh{config.state_dir, "mesh", to_hex(config.router.operator_key.first())};
  const RouterId id = wire::Certificate::read(config.router.certificate).value_or(wire::Certificate()).id;
  return {mesh, {mesh.own_folder(), "router", fmt::format("{:05}", number(id))}};
}

}  // namespace

fs::path mesh_folder(const DaemonConfig& config) { return claims_of(config).back().own_folder(); }

uint32_t owner_digest(const DaemonConfig& config) {
  const auto [mesh, router] = claims_of(config);
  return static_cast<uint32_t>(short_digest_of(mesh.owner + router.owner));
}

bool is_mesh_folder_unclaimed(const DaemonConfig& config) {
  const auto [mesh, router] = claims_of(config);
  return mesh.is_due() || (router.is_due() && fs::exists(router.folder));
}

void claim_mesh_folder(const DaemonConfig& config) try {
  for (const FolderClaim& claim : claims_of(config)) {
    if (claim.is_due()) write_file(claim.folder / claim.kind, FolderClaim::text_for(claim.owner));
  }
  make_folder(mesh_folder(config));
} catch (const std::system_error&) {
  // The store tells of a disk that cannot be written.
}

}  // namespace tallymesh
