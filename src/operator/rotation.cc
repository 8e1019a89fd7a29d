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

template <typename Message>
std::optional<Message> message_in(const fs::path& file) {
  Message message;
  return fs::is_regular_file(file) && message.ParseFromString(read_file(file)) ? std::optional(message) : std::nullopt;
}

// A folder of an earlier release has noted nothing, and one from a backup not everything.
wire::SignatureIds signatures_in(const KeyFolder& folder) {
  wire::SignatureIds ids = folder.noted();
  const auto add = [&](const fs::path& file) {
    if (const auto envelope = message_in<pb::Signed>(file)) ids.insert(wire::signature_id(*envelope));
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

void give_to_routers(const KeyFolder& folder, const wire::OperatorKey& key) {
  std::vector<fs::path> files;
  for (const auto& [name, certificate] : folder.issued()) {
    if (fs::exists(folder.home(name))) files.push_back(folder.home(name) / "operator.pub");
  }
  FileBatch batch(files.size());
  batch.add_copies(files, public_key_text(key));
  batch.commit();
}

// Or operator.pub could be another mesh's, or one from before a rotation whose key would then be forgotten.
void require_matching_secret(const fs::path& secret, const wire::OperatorKey& key) {
  if (fs::exists(secret) && public_key_of_operator_secret(secret) != key.current())
    throw BadInput(secret,
                   "this is not the key of operator.pub; put back the latest of both, or remove this if that is lost");
}

class Keeper {
 public:
  explicit Keeper(wire::OperatorKey key) : key_(std::move(key)) {}

  void add(const fs::path& file) {
    pb::Signed envelope;
    if (envelope.ParseFromString(read_file(file)) && (add_pardon(envelope) || add_certificate(envelope))) return;
    const pb::Evidence evidence = message_in<pb::Evidence>(file).value_or(pb::Evidence());
    const auto is_added = [&](const pb::Accusation& one) {
      return std::ranges::all_of(one.certificates(), std::bind_front(&Keeper::add_certificate, this));
    };
    if (evidence.accusations().empty() || !std::ranges::all_of(evidence.accusations(), is_added))
      throw BadInput(file, "this is no evidence, pardon or certificate of this mesh");
  }

  const wire::OperatorKey& key() const { return key_; }
  const std::vector<std::string>& added() const { return added_; }

 private:
  bool add_pardon(const pb::Signed& envelope) {
    const wire::OperatorKey wider = key_.keeping({wire::signature_id(envelope)});
    const auto says = wire::open<pb::Pardon>(envelope, wider);
    if (says && !wire::open<pb::Pardon>(envelope, key_))
      widen(wider, says->generation() == 0
                       ? "a pardon that kills no key"
                       : fmt::format("the pardon of {} up to generation {}", says->name(), says->generation()));
    return says.has_value();
  }

  bool add_certificate(const pb::Signed& envelope) {
    const wire::OperatorKey wider = key_.keeping(signatures_of_certificate(envelope));
    const auto says = wire::open<pb::Certificate>(envelope, wider);
    if (says && !wire::open<pb::Certificate>(envelope, key_)) {
      widen(wider, fmt::format("the certificate of {}, generation {}, serial {}, for the key {}", says->name(),
                               says->generation(), says->serial(), to_hex(as_bytes(says->key()))));
    }
    return says.has_value();
  }

  void widen(const wire::OperatorKey& wider, std::string what) {
    key_ = wider;
    added_.push_back(std::move(what));
  }

  wire::OperatorKey key_;
  std::vector<std::string> added_;
};

}  // namespace

// If it is cut short, the folder lacks operator.key, and another rotation mends that. No router's folder has the new
// public key before the private one is safe.
std::optional<fs::path> rotate_operator_key(const fs::path& path, const std::optional<std::string>& passphrase,
                                            const std::vector<fs::path>& to_keep,
                                            const std::function<void(const std::string&)>& on_kept) {
  const fs::path secret = path / "operator.key";
  const KeyFolder folder(path, read_public_key(path / "operator.pub"));
  require_matching_secret(secret, folder.key());
  std::vector<crypto::PublicKey> retired = folder.key().retired();
  retired.push_back(folder.key().current());
  const crypto::Secret seed = fresh_secret();
  const std::string text = operator_secret_text(seed, passphrase);
  Keeper keeper(wire::OperatorKey(crypto::SecretKey(seed).public_key(), retired, signatures_in(folder))
                    .keeping(folder.key().kept()));
  for (const fs::path& file : to_keep) keeper.add(file);
  std::ranges::for_each(keeper.added(), on_kept);
  const wire::OperatorKey& next = keeper.key();
  std::optional<fs::path> old;
  if (fs::exists(secret))
    fs::rename(secret, old.emplace(fmt::format("{}.retired-{}", secret.string(), retired.size())));
  write_public_key(path / "operator.pub", next, true);
  write_file(secret, text, {.owner_only = true, .durable = true});
  KeyFolder::begin_notes(path);
  give_to_routers(folder, next);
  return old;
}

std::vector<std::string> keep_signatures(const fs::path& path, const std::vector<fs::path>& files) {
  Keeper keeper(KeyFolder::public_key_of(path));
  for (const fs::path& file : files) keeper.add(file);
  const KeyFolder folder(path, keeper.key());
  write_public_key(path / "operator.pub", keeper.key(), true);
  give_to_routers(folder, keeper.key());
  return keeper.added();
}

}  // namespace tallymesh
