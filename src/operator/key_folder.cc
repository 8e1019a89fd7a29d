#include "operator/key_folder.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <sstream>

#include "operator/authority.h"
#include "operator/key_files.h"
#include "operator/operator_secret.h"
#include "operator/text_file.h"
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

// By file. After a rotation it is long, and the folders share one.
std::map<fs::path, wire::OperatorKey> routers_public_keys(const fs::path& folder) {
  std::map<fs::path, wire::OperatorKey> copies;
  std::error_code absent;
  fs::path last;
  for (const fs::path& home : fs::directory_iterator(folder / "routers", absent)) {
    if (fs::equivalent(home / "operator.pub", last, absent)) continue;
    if (auto key = public_key_in(home)) copies.emplace(last = home / "operator.pub", std::move(*key));
  }
  return copies;
}

void require_unretired(const fs::path& folder, const crypto::PublicKey& own, const wire::OperatorKey& other,
                       const fs::path& file) {
  if (!other.has_retired(own)) return;
  throw BadInput(
      folder / "operator.key",
      fmt::format("this key is retired, as {} shows, and can sign nothing new; put back the one that has "
                  "replaced it. If that is lost, remove this, make the latest operator.pub the folder's own, "
                  "and run `tally key rotate`",
                  file.string()));
}

// The routers' files may have been copied into a backup, and must not be taken back to its time.
void require_no_later(const wire::OperatorKey& own, const wire::OperatorKey& copy, const fs::path& file) {
  const auto is_settled = [&](const crypto::Digest& id) {
    return own.kept().contains(id) || own.disowned().contains(id);
  };
  const bool is_later = !own.follows(copy) || !std::ranges::includes(own.kept(), copy.kept()) ||
                        !std::ranges::all_of(copy.disowned(), is_settled);
  if (copy.first() == own.first() && is_later)
    throw BadInput(
        file, "this is later than the folder's own operator.pub; copy it over that, or if it is not yours, remove it");
}

// Only operator.pub tells of earlier keys. If it is lost or damaged, the routers' folders have copies.
wire::OperatorKey key_of_folder(const fs::path& folder, const crypto::PublicKey& own) {
  std::optional<wire::OperatorKey> key = public_key_in(folder);
  if (key) require_unretired(folder, own, *key, folder / "operator.pub");
  if (key && key->current() != own) key.reset();
  const auto copies = routers_public_keys(folder);
  for (const auto& [file, copy] : copies) {
    require_unretired(folder, own, copy, file);
    if (!key && copy.current() == own) key = copy;
  }
  if (!key) return own;
  for (const auto& [file, copy] : copies) require_no_later(*key, copy, file);
  return *key;
}

wire::OperatorKey key_by_secret(const fs::path& folder) {
  const fs::path secret = folder / "operator.key";
  if (!fs::exists(secret))
    throw BadInput(secret,
                   "this key is missing; put it back, or if it is lost for good, see `tally key rotate --help`");
  return key_of_folder(folder, public_key_of_operator_secret(secret));
}

// The latest operator.key may have been put back into a backup, beside an operator.pub from before the rotation.
std::optional<crypto::PublicKey> successor_in(const fs::path& folder, const crypto::PublicKey& named) {
  const fs::path secret = folder / "operator.key";
  for (const auto& [file, copy] : routers_public_keys(folder)) {
    if (copy.has_retired(named) && fs::exists(secret) && copy.current() == public_key_of_operator_secret(secret))
      return copy.current();
  }
  return std::nullopt;
}

// Each line that is not blank. `take` is false for one that is damaged.
void read_notes(const fs::path& file, const std::function<bool(const std::string&)>& take) {
  std::istringstream lines(fs::exists(file) ? read_text_file(file) : "");
  int number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    if (!line.empty() && !take(line))
      throw BadInput(file, number, "this line is damaged; put back a copy of the file, or remove the line");
  }
}

// By name. One that names another id than `issued` has for that name was an earlier router's, and is left out.
std::map<std::string, uint32_t> read_pardoned(const fs::path& folder, const KeyFolder::Certificates& issued = {}) {
  std::map<std::string, uint32_t> pardoned;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(folder / "pardons", absent)) {
    const std::string stem = file.stem();
    const size_t dash = stem.rfind('-');
    uint32_t generation = 0;
    if (file.extension() != ".pardon" || !absl::SimpleAtoi(stem.substr(dash + 1), &generation)) continue;
    const std::string name = stem.substr(0, dash);
    pb::Signed envelope;
    if (issued.contains(name) && fs::is_regular_file(file) && envelope.ParseFromString(read_file(file))) {
      const auto says = wire::peek<pb::Pardon>(envelope);
      if (says && says->name() == name && says->router() != issued.at(name).id()) continue;
    }
    uint32_t& latest = pardoned[name];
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

KeyFolder KeyFolder::create(LockedFolder files, const std::optional<std::string>& passphrase) {
  const crypto::Secret seed = fresh_secret();
  KeyFolder folder(std::move(files), crypto::SecretKey(seed).public_key());
  folder.signer_.emplace(seed);
  folder.files_.put(folder.path() / "operator.key", operator_secret_text(seed, passphrase), /*owner_only=*/true);
  folder.begin_notes();
  return folder;
}

void KeyFolder::begin_notes() {
  begins_notes_ = true;
  files_.put(path() / "signed.whole", "The file `signed` is as old as operator.key.\n");
}

bool KeyFolder::has_whole_notes(const fs::path& path) {
  return fs::exists(path / "signed") && fs::exists(path / "signed.whole");
}

wire::OperatorKey KeyFolder::public_key_of(const LockedFolder& files) {
  const fs::path& path = files.path();
  if (fs::exists(path / "operator.key")) return key_by_secret(path);
  return key_of_folder(path, read_public_key(path / "operator.pub").current());
}

KeyFolder KeyFolder::without_secret(const fs::path& path) {
  LockedFolder files(path);
  const crypto::PublicKey named = read_public_key(path / "operator.pub").current();
  const wire::OperatorKey key = key_of_folder(path, successor_in(path, named).value_or(named));
  return KeyFolder(std::move(files), key);
}

// Of copies, such as routers/oslo.old, the latest counts, so that no generation or serial is issued twice.
KeyFolder::KeyFolder(LockedFolder files, const std::optional<wire::OperatorKey>& key)
    : files_(std::move(files)),
      key_(key ? *key : key_by_secret(path())),
      pardoned_names_(read_pardoned(path())),
      pardoned_(pardoned_names_) {
  if (!fs::exists(path() / "routers")) return;
  for (const auto& entry : fs::directory_iterator(path() / "routers")) {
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
  pardoned_ = read_pardoned(path(), issued_);
}

const pb::Certificate& KeyFolder::issued_to(const std::string& router) const {
  if (issued_.contains(router)) return issued_.at(router);
  std::vector<std::string_view> names;
  for (const auto& entry : issued_) names.emplace_back(entry.first);
  throw BadInput(path(), "no router here is called '" + router + "'; " + suggest(router, names));
}

// By the clock, or a folder that came back from a backup would issue a serial again, and routers that have the first
// certificate would never ask for the second. It is above every router's, so that it shows which certificate is newest.
uint32_t KeyFolder::next_serial() const {
  auto serial = static_cast<uint32_t>(std::time(nullptr));
  for (const auto& [name, certificate] : issued_) serial = std::max(serial, certificate.serial() + 1);
  return serial;
}

bool KeyFolder::has_left(const pb::Certificate& router) const {
  const auto links_back = [&](const pb::Certificate::Link& link) {
    const auto far = issued_.find(link.name());
    return far != issued_.end() &&
           std::ranges::count(far->second.links(), router.id(), &pb::Certificate::Link::neighbor) > 0;
  };
  return !router.links().empty() && std::ranges::none_of(router.links(), links_back);
}

std::vector<const pb::Certificate*> KeyFolder::members() const {
  std::vector<const pb::Certificate*> all;
  for (const auto& [name, certificate] : issued_) {
    if (certificate.generation() >= pardoned(name) && !has_left(certificate)) all.push_back(&certificate);
  }
  return all;
}

std::vector<const pb::Certificate*> KeyFolder::with_unknown_neighbors() const {
  const auto is_unknown = [&](const pb::Certificate::Link& link) { return !issued_.contains(link.name()); };
  std::vector<const pb::Certificate*> all;
  for (const auto& [name, certificate] : issued_) {
    if (certificate.generation() >= pardoned(name) && std::ranges::any_of(certificate.links(), is_unknown))
      all.push_back(&certificate);
  }
  return all;
}

const pb::Certificate* KeyFolder::newest() const {
  const auto all = members();
  return all.empty() ? nullptr : std::ranges::max(all, {}, &pb::Certificate::serial);
}

wire::SignatureIds KeyFolder::retirements() const {
  const wire::SignatureIds own = noted();
  wire::SignatureIds ids;
  for (const auto& [name, certificate] : issued_) {
    pb::Pardon last;
    last.set_name(name);
    last.set_generation(pardoned(name));
    pb::Signed envelope;
    if (certificate.generation() < last.generation() && envelope.ParseFromString(read_file(pardon_file(last))) &&
        own.contains(wire::signature_id(envelope)))
      ids.insert(wire::signature_id(envelope));
  }
  return ids;
}

// Only each router's latest counts: evidence may hold one with terms that have been taken back since.
void KeyFolder::require_no_later_terms(const std::vector<pb::Signed>& held, const std::string& rekeyed) const {
  std::map<std::string, std::pair<pb::Certificate, crypto::Digest>> latest;
  for (const pb::Signed& envelope : held) {
    const auto theirs = wire::peek<pb::Certificate>(envelope);
    if (!theirs || !issued_.contains(theirs->name()) || theirs->id() != issued_.at(theirs->name()).id()) continue;
    const auto known = latest.find(theirs->name());
    if ((known == latest.end() || has_later_terms(*theirs, known->second.first)) &&
        (theirs->name() == rekeyed || theirs->serial() > issued_.at(theirs->name()).serial()) &&
        key_.has_signed(envelope, *pb::Certificate::descriptor()))
      latest[theirs->name()] = {*theirs, wire::signature_id(envelope)};
  }
  for (auto& [name, entry] : latest) {
    auto& [theirs, id] = entry;
    const pb::Certificate& own = issued_.at(name);
    const bool is_earlier = theirs.serial() <= own.serial();
    if (is_earlier &&
        (!has_whole_notes(path()) || noted().contains(id) || copied().contains(id) || key_.kept().contains(id)))
      continue;
    const bool has_same_key = theirs.key() == own.key() && theirs.generation() == own.generation();
    const bool is_retired = std::max(own.generation(), theirs.generation()) < pardoned(name);
    if (is_retired || has_left(own) || (terms_in(theirs) == terms_in(own) && (is_earlier || has_same_key))) continue;
    throw BadInput(path(), fmt::format("this folder is older than the certificate of {} that the routers hold, and "
                                       "could certify old links and prefixes again; use the latest folder, or copy in "
                                       "the routers' files and run `tally keygen` with the latest mesh file. If that "
                                       "router is gone, run `tally keygen --retire` for it",
                                       own.name()));
  }
}

fs::path KeyFolder::pardon_file(const pb::Pardon& pardon) const {
  const fs::path name = pardon.generation() == 0 ? fmt::format("convictions.{}.pardon", pardon.epoch())
                                                 : fmt::format("{}-{}.pardon", pardon.name(), pardon.generation());
  return path() / "pardons" / name.filename();
}

// One key always gives one message the same signature. So `signed` shows whether it has ever signed an identity.
std::optional<std::string> KeyFolder::revoked_from(const crypto::PublicKeys& keys,
                                                   const crypto::SecretKey& signer) const {
  const auto& [certified_keys, signatures] = notes_ ? *notes_ : notes_.emplace(certified(), noted());
  const std::string hex = to_hex(keys.signing);
  for (auto at = certified_keys.lower_bound({hex, "", 0}); at != certified_keys.end() && std::get<0>(*at) == hex;
       ++at) {
    const auto& [key, name, generation] = *at;
    if ((pardoned_names_.contains(name) && generation < pardoned_names_.at(name)) ||
        (issued_.contains(name) && generation < issued_.at(name).generation()))
      return name;
  }
  for (const auto& [name, latest] : issued_) {
    for (uint32_t generation = 1; generation <= latest.generation(); ++generation) {
      if (generation == latest.generation() && generation >= pardoned(name)) break;
      pb::Identity identity;
      identity.set_id(latest.id());
      identity.set_key(std::string(as_text(keys.signing)));
      identity.set_generation(generation);
      identity.set_exchange_key(std::string(as_text(keys.exchange)));
      if (signatures.contains(wire::signature_id(wire::sign(identity, signer)))) return name;
    }
  }
  return std::nullopt;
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
  if (is_rotating(path())) {
    throw BadInput(
        path(),
        "its key is new, and signs nothing until every router has it; copy operator.pub to them, reload, and "
        "run `tally key confirm`");
  }
  return signer_ ? *signer_ : signer_.emplace(read_operator_secret(path() / "operator.key"));
}

pb::Signed KeyFolder::sign(const google::protobuf::Message& message) {
  pb::Signed envelope = wire::sign(message, signer());
  note(envelope);
  commit();
  return envelope;
}

void KeyFolder::note_certificate(const pb::Signed& envelope) {
  const auto says = wire::peek<pb::Certificate>(envelope).value_or(pb::Certificate());
  note(envelope);
  note(says.identity());
  newly_certified_.emplace(to_hex(as_bytes(says.key())), says.name(), says.generation());
}

void KeyFolder::note_renewal(const pb::Signed& envelope) {
  const pb::Certificate& old = issued_to(wire::peek<pb::Certificate>(envelope).value().name());
  renewals_[wire::signature_id(old.identity())].merge(signatures_of_certificate(envelope));
}

void KeyFolder::note_present_certificate(const std::string& router) {
  const pb::Certificate& says = issued_to(router);
  found_.merge(signatures_of_certificate(envelope_of(router)));
  newly_certified_.emplace(to_hex(as_bytes(says.key())), says.name(), says.generation());
}

void KeyFolder::put_ids(const char* file, const wire::SignatureIds& ids) {
  std::string text;
  for (const crypto::Digest& id : ids) text += to_hex(id) + "\n";
  files_.put(path() / file, std::move(text));
}

void KeyFolder::commit() {
  wire::SignatureIds own = noted();
  for (auto& [identity, ids] : renewals_)
    (own.contains(identity) || key_.kept().contains(identity) ? to_note_ : found_).merge(ids);
  if (begins_notes_ || !std::ranges::includes(own, to_note_)) {
    own.merge(to_note_);
    put_ids("signed", own);
  }
  std::erase_if(found_, [&](const crypto::Digest& id) { return own.contains(id) || key_.kept().contains(id); });
  if (wire::SignatureIds all = copied(); !std::ranges::includes(all, found_)) {
    all.merge(found_);
    put_ids("copied", all);
  }
  if (CertifiedKeys all = certified(); !std::ranges::includes(all, newly_certified_)) {
    all.merge(newly_certified_);
    std::string text;
    for (const auto& [key, name, generation] : all) text += fmt::format("{} {} {}\n", key, name, generation);
    files_.put(path() / "certified", std::move(text));
  }
  files_.commit();
}

wire::SignatureIds KeyFolder::ids_in(const char* file) const {
  wire::SignatureIds all;
  read_notes(path() / file, [&](const std::string& line) {
    const auto id = wire::public_key(from_hex(line).value_or(""));  // which is as long
    if (id) all.insert(all.end(), *id);
    return id.has_value();
  });
  return all;
}

KeyFolder::CertifiedKeys KeyFolder::certified() const {
  CertifiedKeys all;
  read_notes(path() / "certified", [&](const std::string& line) {
    std::string key;
    std::string name;
    uint32_t generation = 0;
    if (!(std::istringstream(line) >> key >> name >> generation)) return false;
    all.emplace(key, name, generation);
    return wire::public_key(from_hex(key).value_or("")).has_value();
  });
  return all;
}

bool has_later_terms(const pb::Certificate& one, const pb::Certificate& other) {
  return std::pair(wire::serial_of_terms(one), one.serial()) > std::pair(wire::serial_of_terms(other), other.serial());
}

wire::SignatureIds signatures_of_certificate(const pb::Signed& envelope) {
  const auto certificate = wire::peek<pb::Certificate>(envelope).value_or(pb::Certificate());
  return {wire::signature_id(envelope), wire::signature_id(certificate.identity())};
}

}  // namespace tallymesh
