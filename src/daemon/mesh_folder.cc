#include "daemon/mesh_folder.h"

#include "operator/files.h"
#include "operator/key_files.h"

namespace tallymesh {
namespace {

// Earlier releases named none. Their folder, like one whose file is damaged, goes to the first who starts there.
std::optional<crypto::PublicKey> mesh_named_in(const std::filesystem::path& state_dir) {
  return wire::public_key(from_hex(read_file_or_nothing(state_dir / "mesh", 1 << 20)).value_or(""));
}

}  // namespace

std::filesystem::path mesh_folder(const DaemonConfig& config) {
  const crypto::PublicKey& own = config.router.operator_key.first();
  if (mesh_named_in(config.state_dir).value_or(own) == own) return config.state_dir;
  return config.state_dir / ("mesh-" + to_hex(Bytes(own).first(8)));
}

void claim_mesh_folder(const DaemonConfig& config) try {
  if (!mesh_named_in(config.state_dir))
    write_file(config.state_dir / "mesh", to_hex(config.router.operator_key.first()) + "\n");
  make_folder(mesh_folder(config));
} catch (const std::system_error&) {
  // The store tells of a disk that cannot be written.
}

}  // namespace tallymesh
