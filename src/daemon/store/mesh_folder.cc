#include "daemon/store/mesh_folder.h"

#include "operator/files.h"
#include "operator/key_files.h"

namespace tallymesh {
namespace {

// Twice, so that a damaged file does not name another mesh.
std::string naming(const std::string& line) { return line + line; }

std::string line_for(const DaemonConfig& config) { return to_hex(config.router.operator_key.first()) + "\n"; }

// Earlier releases named none. Their folder, like one whose file is damaged, goes to the first who claims it.
std::optional<std::string> line_in(const std::filesystem::path& state_dir) {
  const std::string text = read_file_or_nothing(state_dir / "mesh", 1 << 20);
  const std::string line = text.substr(0, text.size() / 2);
  if (text == naming(line) && wire::public_key(from_hex(line).value_or(""))) return line;
  return std::nullopt;
}

}  // namespace

std::filesystem::path mesh_folder(const DaemonConfig& config) {
  const std::string own = line_for(config);
  const auto within = config.state_dir / ("mesh-" + own.substr(0, 16));
  const auto named = line_in(config.state_dir);
  std::error_code error;
  return (named ? *named != own : std::filesystem::is_directory(within, error)) ? within : config.state_dir;
}

bool is_mesh_folder_unclaimed(const DaemonConfig& config) {
  return !line_in(config.state_dir) && mesh_folder(config) == config.state_dir;
}

void claim_mesh_folder(const DaemonConfig& config) try {
  if (is_mesh_folder_unclaimed(config)) write_file(config.state_dir / "mesh", naming(line_for(config)));
  make_folder(mesh_folder(config));
} catch (const std::system_error&) {
  // The store tells of a disk that cannot be written.
}

}  // namespace tallymesh
