#include "cli/new_operator_key.h"

#include <fmt/format.h>

#include "cli/incident/confirmation.h"
#include "cli/output.h"
#include "operator/key_folder.h"
#include "operator/rotation.h"
#include "wire/query.h"

namespace tallymesh::cli {

bool confirm_rotation(const std::filesystem::path& keys, const Target& target, bool despite_partition) {
  if (!KeyFolder::is_rotating(keys)) return true;
  incident::Names caveats;
  const crypto::PublicKey key = KeyFolder::public_key_of(LockedFolder(keys)).current();
  if (!despite_partition) {
    incident::Mesh mesh = target.whole_mesh(keys);
    mesh.set_operator_key(keys / "operator.pub");
    incident::Inquiry inquiry(mesh);
    const incident::Confirmation found =
        confirm({.item = wire::operator_key_item(key), .is_installed_by_hand = true}, mesh, gather(inquiry));
    if (!found.is_whole()) {
      throw ControlError(fmt::format(
          "the operator's new key is not confirmed {}, so the folder signs nothing yet; copy {} there, reload, and "
          "try again, or take the risk with `tally key confirm --despite-partition`",
          found.where(), (keys / "operator.pub").string()));
    }
    caveats = found.caveats();
  }
  end_rotation(keys, key);
  for (const std::string& caveat : caveats)
    print_warning(caveat + ". Give each the new operator.pub when it is repaired");
  return caveats.empty();
}

}  // namespace tallymesh::cli
