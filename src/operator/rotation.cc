#include "operator/rotation.h"

#include <fmt/core.h>

#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "operator/operator_secret.h"
#include "operator/roster_file.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

// A folder of an earlier release has noted nothing, and one from a backup not everything.
wire::SignatureIds signatures_in(const KeyFolder& folder) {
  wire::SignatureIds ids = folder.noted();
  const auto add = [&](const fs::path& file) {
    pb::Signed envelope;
    if (fs::is_regular_file(file) && envelope.ParseFromString(read_file(file)))
      ids.insert(wire::signature_id(envelope));
  };
  for (const auto& [name, certificate] : folder.issued())
    ids.merge(signatures_of_certificate(folder.envelope_of(name)));
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(folder.path() / "pardons", absent)) {
    if (file.extension() == ".pardon") add(file);
  }
  fs::path last;
  for (const auto& [name, certificate] : folder.issued()) {
    if (const fs::path roster = folder.home(name) / kRosterFile; !fs::equivalent(roster, last, absent))
      add(last = roster);
  }
  return ids;
}

// The folder also learns from what it keeps, so that it hands out no key that those pardons have revoked.
ListChange commit_lists(KeyFolder& folder, const Keeper& keeper) {
  const std::string text = public_key_text(keeper.key());
  std::vector<fs::path> copies;
  for (const auto& [name, certificate] : folder.issued()) {
    if (fs::exists(folder.home(name))) copies.push_back(folder.home(name) / "operator.pub");
  }
  folder.files().put(folder.path() / "operator.pub", text);
  folder.files().put_copies(copies, text);
  for (const pb::Signed& certificate : keeper.certificates()) folder.note_certificate(certificate);
  std::set<fs::path> added;
  for (const pb::Signed& pardon : keeper.pardons()) {
    const fs::path file = folder.pardon_file(wire::peek<pb::Pardon>(pardon).value_or(pb::Pardon()));
    if (!fs::exists(file) && added.insert(file).second) folder.files().put(file, pardon.SerializeAsString());
  }
  folder.commit();
  return {keeper.changes(), keeper.has_disowned()};
}

// Or operator.pub could be another mesh's, or one from before a rotation whose key would then be forgotten.
void require_matching_secret(const fs::path& secret, const wire::OperatorKey& key) {
  if (fs::exists(secret) && public_key_of_operator_secret(secret) != key.current())
    throw BadInput(secret,
                   "this is not the key of operator.pub; put back the latest of both, or remove this if that is lost");
}

}  // namespace

ListChange rotate_operator_key(const fs::path& path, const Keeping& keeping, std::optional<bool> wants_passphrase) {
  const fs::path secret = path / "operator.key";
  KeyFolder folder = KeyFolder::without_secret(path);
  const wire::OperatorKey& old = folder.key();
  require_matching_secret(secret, old);
  std::vector<crypto::PublicKey> retired = old.retired();
  retired.push_back(old.current());
  const crypto::Secret seed = fresh_secret();
  const wire::OperatorKey next(crypto::SecretKey(seed).public_key(), retired, signatures_in(folder));
  const Keeper keeper(next.keeping(old.kept()).disowning(old.disowned()), keeping);
  const bool is_to_be_locked = wants_passphrase.value_or(!fs::exists(secret) || is_locked(secret));
  if (fs::exists(secret)) {
    folder.files().put(path / fmt::format("operator.key.retired-{}", retired.size()), read_file(secret),
                       /*owner_only=*/true);
  }
  const auto passphrase = is_to_be_locked ? std::optional(ask_for_new_passphrase()) : std::nullopt;
  folder.files().put(secret, operator_secret_text(seed, passphrase), /*owner_only=*/true);
  folder.begin_notes();
  return commit_lists(folder, keeper);
}

ListChange keep_signatures(const fs::path& path, const Keeping& keeping) {
  LockedFolder files(path);
  const Keeper keeper(KeyFolder::public_key_of(files), keeping);
  KeyFolder folder(std::move(files), keeper.key());
  return commit_lists(folder, keeper);
}

std::set<fs::path> retired_keys_in(const fs::path& folder) {
  std::set<fs::path> files;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(folder, absent)) {
    if (file.filename().string().starts_with("operator.key.retired-")) files.insert(file);
  }
  return files;
}

}  // namespace tallymesh
