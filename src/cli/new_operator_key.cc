#include "cli/new_operator_key.h"

#include <fmt/format.h>

#include "cli/incident/confirmation.h"
#include "cli/incident/story.h"
#include "operator/key_folder.h"
#include "operator/rotation.h"
#include "wire/query.h"

namespace tallymesh::cli {

void confirm_rotation(const std::filesystem::path& keys, const Target& target, bool despite_partition) {
  if (!KeyFolder::is_rotating(keys)) return;
  const crypto::PublicKey key = KeyFolder::public_key_of(LockedFolder(keys)).current();
  if (!despite_partition) {
    incident::Mesh mesh = target.whole_mesh(keys);
    mesh.set_operator_key(keys / "operator.pub");
    incident::Inquiry inquiry(mesh);
    const incident::Names without =
        routers_without(wire::operator_key_item(key), mesh, gather(inquiry), limits::kSyncBarrierTime);
    if (!without.empty()) {
      throw ControlError(fmt::format(
          "the operator's new key is not confirmed at {}, so the folder signs nothing yet; copy {} there, reload, and "
          "try again, or take the risk with `tally key confirm --despite-partition`",
          incident::in_words(without, without.size()), (keys / "operator.pub").string()));
    }
  }
  end_rotation(keys, key);
}

}  // namespace tallymesh::cli
