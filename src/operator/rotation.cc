#include "operator/rotation.h"

#include <fmt/format.h>

#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "operator/operator_secret.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

// Its certificates and pardons.
std::map<fs::path, pb::Signed> signed_files_in(const KeyFolder& folder) {
  std::map<fs::path, pb::Signed> files;
  const auto add = [&](const fs::path& file) {
    pb::Signed envelope;
    if (fs::is_regular_file(file) && envelope.ParseFromString(read_file(file)))
      files.emplace(file, std::move(envelope));
  };
  std::error_code absent;
  for (const fs::path& home : fs::directory_iterator(folder.path() / "routers", absent)) add(home / "router.cert");
  for (const fs::path& file : fs::directory_iterator(folder.path() / "pardons", absent)) {
    if (file.extension() == ".pardon") add(file);
  }
  return files;
}

// A file that the notes lack was copied in, perhaps from a router that a thief has certified. So it is decided on like
// all else that routers hold, unless the operator vouches for the folder.
Keeper keeper_for(const wire::OperatorKey& next, const KeyFolder& folder, Keeping keeping) {
  const auto files = signed_files_in(folder);
  wire::SignatureIds own = folder.noted();
  if (keeping.is_offline) own.merge(folder.copied());
  for (const auto& [file, envelope] : files) {
    if (!keeping.is_offline) {
      keeping.held.push_back(envelope);
    } else if (file.extension() == ".cert") {
      own.merge(signatures_of_certificate(envelope));
    } else {
      own.insert(wire::signature_id(envelope));
    }
  }
  Keeper keeper(next.keeping(std::move(own)).disowning(folder.key().disowned()), keeping);
  const wire::OperatorKey key = keeper.key();
  for (const auto& [file, envelope] : files) {
    if (key.disowned().contains(wire::signature_id(envelope)))
      throw BadInput(file,
                     "this was copied in, and would be disowned. Nothing has changed. Put back the backup's file, or "
                     "remove what the backup lacks, and run this again");
  }
  return keeper;
}

// Evidence that a pardon has voided is not passed on, so a correct router with a later disk lacks it. A folder that
// has not signed the pardon may not have signed the certificates in that evidence either.
void require_pardoned_evidence(const Keeper& keeper, const Keeping& keeping) {
  if (keeping.may_lack_evidence || !keeping.files.empty()) return;
  for (const pb::Signed& envelope : keeper.pardons()) {
    const pb::Pardon pardon = wire::peek<pb::Pardon>(envelope).value_or(pb::Pardon());
    const auto convict = pardon.upheld().find(pardon.router());
    if (convict == pardon.upheld().end() || keeping.convicts.contains({convict->first, convict->second})) continue;
    throw BadInput(
        fmt::format("no router that was asked has the evidence on which {} was convicted before its pardon, so a "
                    "rotation could spoil that file. Nothing has changed. Add a --socket for a router that has kept "
                    "its disk since, or give the file to --keep, or take the risk with --despite-partition",
                    pardon.name()));
  }
}

// Nor need a pardon say that it has ended any, or a router be right that it has it. Any one may be the last to hold it.
void require_every_router(const Keeper& keeper, const Keeping& keeping) {
  constexpr size_t kMostNamed = 8;
  if (keeping.may_lack_evidence || keeping.unheard.empty()) return;
  for (const pb::Signed& envelope : keeper.pardons()) {
    const pb::Pardon pardon = wire::peek<pb::Pardon>(envelope).value_or(pb::Pardon());
    if (pardon.generation() == 0) continue;
    throw BadInput(fmt::format(
        "this folder has not signed the pardon of {}, and a rotation could spoil evidence that it ended, which only "
        "{}{} may still have. Nothing has changed. Add a --socket for each, or --mesh; or add --despite-partition, and "
        "give your evidence files to --keep",
        pardon.name(), fmt::join(std::span(keeping.unheard).first(std::min(keeping.unheard.size(), kMostNamed)), ", "),
        keeping.unheard.size() > kMostNamed ? " or others" : ""));
  }
}

// The folder also learns from what it keeps, so that it hands out no key that those pardons have revoked.
ListChange commit_lists(KeyFolder& folder, const Keeper& keeper, wire::Retirements more = {}) {
  const std::string text = public_key_text(keeper.key().with_retirements(std::move(more)));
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
  return {keeper.changes(), keeper.has_disowned(), !keeper.certificates().empty()};
}

// Or operator.pub could be another mesh's, or one from before a rotation whose key would then be forgotten.
void require_matching_secret(const fs::path& secret, const wire::OperatorKey& key) {
  if (fs::exists(secret) && public_key_of_operator_secret(secret) != key.current())
    throw BadInput(secret,
                   "this is not the key of operator.pub; put back the latest of both, or remove this if that is lost");
}

// The old key or its passphrase may be lost, and that must not stop its replacement.
wire::Retirements retirement_by(const fs::path& secret, std::string& why_not) try {
  return {wire::sign(pb::Retirement(), crypto::SecretKey(read_operator_secret(secret))).signature()};
} catch (const MistypedPassphrase& failure) {
  throw BadInput(fmt::format("{}; nothing has changed. If it is lost, leave it empty", failure.what()));
} catch (const BadInput& failure) {
  why_not = fs::exists(secret) ? failure.what() : "it is lost";
  return {};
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
  const Keeper keeper = keeper_for({crypto::SecretKey(seed).public_key(), retired, old.kept()}, folder, keeping);
  require_pardoned_evidence(keeper, keeping);
  require_every_router(keeper, keeping);
  const bool is_to_be_locked = wants_passphrase.value_or(!fs::exists(secret) || is_locked(secret));
  if (fs::exists(secret)) {
    folder.files().put(path / fmt::format("operator.key.retired-{}", retired.size()), read_file(secret),
                       /*owner_only=*/true);
  }
  const auto passphrase = is_to_be_locked ? std::optional(ask_for_new_passphrase()) : std::nullopt;
  std::string why_no_retirement;
  wire::Retirements retirements = retirement_by(secret, why_no_retirement);
  retirements.insert(old.retirements().begin(), old.retirements().end());
  folder.files().put(secret, operator_secret_text(seed, passphrase), /*owner_only=*/true);
  folder.begin_notes();
  if (!folder.issued().empty())
    folder.files().put(path / KeyFolder::kRotating, "This folder signs nothing until `tally key confirm`.\n");
  ListChange change = commit_lists(folder, keeper, std::move(retirements));
  change.why_no_retirement = why_no_retirement;
  return change;
}

void end_rotation(const fs::path& path, const crypto::PublicKey& key) {
  LockedFolder files(path);
  if (KeyFolder::public_key_of(files).current() != key)
    throw BadInput(path, "its key was replaced again meanwhile; hand out operator.pub, and run this again");
  files.remove(path / KeyFolder::kRotating);
  files.commit();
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
