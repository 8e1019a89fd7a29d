#include "operator/key_folder.h"

#include <absl/strings/numbers.h>

#include <sstream>

#include "operator/key_files.h"
#include "operator/operator_secret.h"
#include "operator/yaml.h"
#include "wire/certificate.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

std::optional<wire::OperatorKey> public_key_in(const fs::path& folder) try {
  return read_public_key(folder / "operator.pub");
} catch (const BadInput&) {
  return std::nullopt;
}

// Only operator.pub tells of earlier keys. If it is lost or damaged, the routers' folders have copies.
wire::OperatorKey key_of_folder(const fs::path& folder) {
  const fs::path secret = folder / "operator.key";
  if (!fs::exists(secret))
    throw BadInput(secret,
                   "this key is missing; put it back, or if it is lost for good, see `tally key rotate --help`");
  const crypto::PublicKey own = public_key_of_operator_secret(secret);
  std::vector<fs::path> places{folder};
  std::error_code absent;
  for (const fs::path& home : fs::directory_iterator(folder / "routers", absent)) places.push_back(home);
  for (const fs::path& place : places) {
    const auto key = public_key_in(place);
    if (key && key->current() == own) return *key;
    if (key && std::ranges::count(key->retired(), own) > 0)
      throw BadInput(secret, "this key is retired, and can sign nothing new; put back the one that has replaced it");
  }
  return own;
}

std::map<std::string, uint32_t> read_pardoned(const fs::path& folder) {
  std::map<std::string, uint32_t> pardoned;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(folder / "pardons", absent)) {
    const std::string stem = file.stem();
    const size_t dash = stem.rfind('-');
    uint32_t generation = 0;
    if (file.extension() != ".pardon" || !absl::SimpleAtoi(stem.substr(dash + 1), &generation)) continue;
    uint32_t& latest = pardoned[stem.substr(0, dash)];
    latest = std::max(latest, generation);
  }
  return pardoned;
}

}  // namespace

bool KeyFolder::is_new(const fs::path& path) {
  std::error_code absent;
  const auto is_certified = [](const fs::path& home) { return fs::exists(home / "router.cert"); };
  return !fs::exists(path / "operator.key") && !fs::exists(path / "operator.pub") && !fs::exists(path / "pardons") &&
         std::ranges::none_of(fs::directory_iterator(path / "routers", absent), is_certified);
}

void KeyFolder::create(const fs::path& path, const std::optional<std::string>& passphrase) {
  write_file(path / "operator.key", operator_secret_text(fresh_secret(), passphrase),
             {.owner_only = true, .durable = true});
  begin_notes(path);
}

void KeyFolder::begin_notes(const fs::path& path) {
  if (!fs::exists(path / "signed")) write_file(path / "signed", "", {.durable = true});
  write_file(path / "signed.whole", "The file `signed` is as old as operator.key.\n", {.durable = true});
}

bool KeyFolder::has_whole_notes(const fs::path& path) {
  return fs::exists(path / "signed") && fs::exists(path / "signed.whole");
}

wire::OperatorKey KeyFolder::public_key_of(const fs::path& path) {
  return fs::exists(path / "operator.key") ? key_of_folder(path) : read_public_key(path / "operator.pub");
}

KeyFolder::KeyFolder(const fs::path& path) : KeyFolder(path, key_of_folder(path)) {}

// Of copies, such as routers/oslo.old, the latest counts, so that no generation or serial is issued twice.
KeyFolder::KeyFolder(fs::path path, wire::OperatorKey key)
    : path_(std::move(path)), key_(std::move(key)), pardoned_(read_pardoned(path_)) {
  if (!fs::exists(path_ / "routers")) return;
  for (const auto& entry : fs::directory_iterator(path_ / "routers")) {
    const fs::path file = entry.path() / "router.cert";
    if (!fs::exists(file)) continue;
    pb::Signed envelope = read_signed(file);
    auto certificate = wire::open<pb::Certificate>(envelope, key_);
    if (!certificate) throw BadInput(file, 1, "this folder's operator key did not sign this; put back the right file");
    pb::Certificate& latest = issued_[certificate->name()];
    const auto age = [](const pb::Certificate& one) { return std::pair(one.generation(), one.serial()); };
    if (age(*certificate) < age(latest)) continue;
    latest = std::move(*certificate);
    envelopes_[latest.name()] = std::move(envelope);
  }
}

const pb::Certificate& KeyFolder::issued_to(const std::string& router) const {
  if (issued_.contains(router)) return issued_.at(router);
  std::vector<std::string_view> names;
  for (const auto& entry : issued_) names.emplace_back(entry.first);
  throw BadInput(path_, "no router here is called '" + router + "'; " + suggest(router, names));
}

// By the clock, or a folder that came back from a backup would issue a serial again, and routers that have the first
// certificate would never ask for the second. It is above every router's, so that it shows which certificate is newest.
uint32_t KeyFolder::next_serial() const {
  auto serial = static_cast<uint32_t>(std::time(nullptr));
  for (const auto& [name, certificate] : issued_) serial = std::max(serial, certificate.serial() + 1);
  return serial;
}

uint32_t KeyFolder::pardoned(const std::string& router) const {
  return pardoned_.contains(router) ? pardoned_.at(router) : 0;
}

void KeyFolder::require_certificate(const std::string& router) const {
  const fs::path file = home(router) / "router.cert";
  if (!fs::exists(file) && (fs::exists(home(router) / "router.key") || fs::exists(home(router) / "tallyd.yaml")))
    throw BadInput(file, "this certificate is missing; put it back, from the router or a backup");
}

void KeyFolder::require_own_home(const std::string& router) const {
  const fs::path file = home(router) / "router.cert";
  if (!fs::exists(file)) return;
  const std::string owner = wire::peek<pb::Certificate>(read_signed(file)).value_or(pb::Certificate()).name();
  if (owner != router)
    throw BadInput(file, "this is the certificate of " + owner + "; move the folder back to that name");
}

const crypto::SecretKey& KeyFolder::signer() {
  return signer_ ? *signer_ : signer_.emplace(read_operator_secret(path_ / "operator.key"));
}

pb::Signed KeyFolder::sign(const google::protobuf::Message& message) {
  pb::Signed envelope = wire::sign(message, signer());
  note({wire::signature_id(envelope)});
  return envelope;
}

void KeyFolder::note(const wire::SignatureIds& signatures) const {
  wire::SignatureIds all = noted();
  const size_t known = all.size();
  all.insert(signatures.begin(), signatures.end());
  if (all.size() == known) return;
  std::string text;
  for (const crypto::Digest& id : all) text += to_hex(id) + "\n";
  write_file(path_ / "signed", text, {.durable = true});
}

wire::SignatureIds KeyFolder::noted() const {
  const fs::path file = path_ / "signed";
  wire::SignatureIds all;
  std::istringstream lines(fs::exists(file) ? read_file(file) : "");
  int number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    const auto id = wire::public_key(from_hex(line).value_or(""));  // which is as long
    if (!id) throw BadInput(file, number, "this line is damaged; put back a copy of the file, or remove the line");
    all.insert(all.end(), *id);
  }
  return all;
}

wire::SignatureIds signatures_of_certificate(const pb::Signed& envelope) {
  const auto certificate = wire::peek<pb::Certificate>(envelope).value_or(pb::Certificate());
  return {wire::signature_id(envelope), wire::signature_id(certificate.identity())};
}

}  // namespace tallymesh
