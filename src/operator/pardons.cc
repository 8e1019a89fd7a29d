// The half of keygen.h that signs pardons.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "operator/keygen.h"
#include "operator/shown_name.h"
#include "wire/certificate.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

// No two are dated to one second, so that a ruling which is given again is a new record, in a file of its own.
MeshTime time_for_pardon(const fs::path& folder) {
  std::set<Epoch> taken;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(folder / "pardons", absent)) {
    pb::Signed envelope;
    if (file.extension() == ".pardon" && fs::is_regular_file(file) && envelope.ParseFromString(read_file(file)))
      taken.insert(wire::peek<pb::Pardon>(envelope).value_or(pb::Pardon()).epoch());
  }
  auto now = std::chrono::time_point_cast<Duration>(MeshTime::clock::now());
  while (taken.contains((now + kPardonLead).time_since_epoch() / 1s)) now += 1s;
  return now;
}

bool is_lost(const std::string& shown) { return parse_shown_name(shown).id.has_value(); }

// What a pardon needs of a router. The folder may lack it, and have given its name again: see manage/namesakes.h. There
// is then no telling how many keys it has had, so all are meant.
pb::Certificate find_shown(const KeyFolder& folder, const std::string& shown) {
  const ShownName router = parse_shown_name(shown);
  const pb::Certificate& latest = folder.issued_to(router.name);
  if (!router.id) return latest;
  const auto has_id = [&](const auto& one) { return one.second.id() == *router.id; };
  if (*router.id >= latest.id() || std::ranges::any_of(folder.issued(), has_id))
    throw BadInput(folder.path(),
                   "'" + shown + "' is no router that this folder has lost; see `tally show exclusions`");
  pb::Certificate end;
  end.set_id(*router.id);
  end.set_name(shown);
  end.set_generation(UINT32_MAX);
  return end;
}

// Kills every key of the router before that of `next`. The caller commits.
Replacement sign_pardon(KeyFolder& folder, const pb::Certificate& next, const Ruling& ruling,
                        const std::string& terms = {}) {
  Generations upheld;
  for (const auto& [name, generation] : ruling.upheld) {
    const pb::Certificate convict = find_shown(folder, name);
    if (generation < 1 || generation > convict.generation())
      throw BadInput(folder.path(), name + " has had no key of generation " + std::to_string(generation) +
                                        " here; use the latest folder");
    upheld[convict.id()] = generation;
  }
  Generations lifted;
  for (const std::string& name : ruling.lifted) {
    if (ruling.upheld.contains(name)) throw BadInput("give " + name + " to --uphold or to --lift, and not to both");
    const pb::Certificate convict = find_shown(folder, name);
    lifted[convict.id()] = convict.generation();
  }
  // Routers take two pardons of the same keys for one, unless they name convictions. And the first may be a thief's.
  if (upheld.empty() && lifted.empty() && !folder.key().disowned().empty()) lifted[next.id()] = next.generation() - 1;
  const crypto::SecretKey& signer = folder.signer();  // first, as a passphrase takes time
  const std::string last_key = folder.issued().contains(next.name()) ? folder.issued_to(next.name()).key() : "";
  const pb::Signed pardon = issue_pardon(next, time_for_pardon(folder.path()), signer, upheld, lifted, last_key, terms);
  const fs::path file = folder.pardon_file(wire::peek<pb::Pardon>(pardon).value());
  folder.note(pardon);
  folder.files().put(file, pardon.SerializeAsString());
  return {pardon, file, folder.home(next.name())};
}

// A repeat is refused too: it cannot be told from a slip, by which the key that was to be revoked would stay alive.
void require_unused(const crypto::PublicKeys& keys, KeyFolder& folder) {
  const std::string remedy = "move its router.key aside, and make a new one with `tally key new`";
  for (const auto& [name, certificate] : folder.issued()) {
    if (certificate.key() != as_text(keys.signing)) continue;
    pb::Pardon last;
    last.set_name(name);
    last.set_generation(certificate.generation());
    const fs::path file = folder.pardon_file(last);
    const std::string if_repeated =
        "if that is all you meant, its files are ready, and the pardon is " + file.string() + ". To revoke it, ";
    throw BadInput(
        fmt::format("that key is already certified for {}; {}{}", name, fs::exists(file) ? if_repeated : "", remedy));
  }
  if (const auto former = folder.revoked_from(keys, folder.signer()))
    throw BadInput(fmt::format("a pardon of {} has revoked that key; {}", *former, remedy));
}

// The certificate of a router that is not in the mesh file has not followed it, and routers obey the highest f in any.
// Its prefixes may be another's by now. The keygen that links it again gives it its own. Any router's size may be old,
// and routers take that from the newest certificate.
pb::Certificate with_present_terms(pb::Certificate old, const KeyFolder& folder) {
  const pb::Certificate* newest = folder.newest();
  if (!newest) return old;
  old.set_max_adjacent(newest->max_adjacent());
  old.set_max_compromised(newest->max_compromised());
  old.set_mesh_size(newest->mesh_size());
  if (folder.has_left(old)) old.clear_prefixes();
  return old;
}

}  // namespace

uint32_t generation_in(const fs::path& path, const std::string& router) {
  const KeyFolder folder = KeyFolder::without_secret(path);
  return folder.issued().contains(router) ? folder.issued_to(router).generation() : 0;
}

Replacement replace_key(const fs::path& path, const std::string& router, const Ruling& ruling,
                        const std::string& public_half) {
  KeyFolder folder(path);
  folder.require_own_home(router);
  folder.require_certificate(router);
  pb::Certificate old = with_present_terms(folder.issued_to(router), folder);
  const fs::path key_file = folder.home(router) / "router.key";
  if (public_half.empty() && !fs::exists(key_file)) {
    throw BadInput(
        fmt::format("{} keeps its own key; run `tally key new` there, and give what it prints to --new-key", router));
  }
  const crypto::Secret seed = fresh_secret();
  const auto keys = public_half.empty() ? crypto::SecretKey(seed).public_keys() : parse_public_half(public_half);
  if (!keys) throw BadInput(std::string("--new-key: ") + kNoPublicHalf);
  require_unused(*keys, folder);
  const uint32_t generation = std::max(old.generation(), folder.pardoned(router));
  old.set_terms_serial(wire::serial_of_terms(old));  // this may be a backup, and must win no prefix back
  old.set_serial(std::max(old.serial() + generation - old.generation(), folder.next_serial() - 1));
  old.set_generation(generation);
  const pb::Signed envelope = rekey_certificate(old, *keys, folder.signer());
  Replacement made = sign_pardon(folder, wire::peek<pb::Certificate>(envelope).value(), ruling,
                                 folder.has_left(old) ? "" : terms_in(old));
  folder.note_present_certificate(router);
  folder.note_certificate(envelope);
  LockedFolder& files = folder.files();
  public_half.empty() ? files.put(key_file, private_key_text(seed), /*owner_only=*/true) : files.remove(key_file);
  files.put(made.router_folder / "router.cert", envelope.SerializeAsString());
  folder.commit();
  return made;
}

void require_present_terms(const pb::Pardon& pardon, const fs::path& path, const std::vector<pb::Signed>& held,
                           const std::optional<wire::OperatorKey>& key, bool may_differ) {
  std::string terms = pardon.terms();
  if (!path.empty() && fs::exists(path / "routers" / pardon.name() / "router.cert") &&
      generation_in(path, pardon.name()) == pardon.generation()) {
    const KeyFolder folder = KeyFolder::without_secret(path);
    folder.require_no_later_terms(held, pardon.name());
    if (KeyFolder::has_whole_notes(path)) return;  // it has seen what the routers hold, so any change is meant
    if (!terms.empty()) terms = terms_in(folder.issued_to(pardon.name()));
  }
  pb::Certificate latest;
  for (const pb::Signed& envelope : held) {
    const pb::Certificate one = wire::peek<pb::Certificate>(envelope).value_or(pb::Certificate());
    if (one.id() == pardon.router() && has_later_terms(one, latest) &&
        (!key || key->has_signed(envelope, *pb::Certificate::descriptor())))
      latest = one;
  }
  if (may_differ || terms.empty() || latest.serial() == 0 || latest.generation() >= pardon.generation() ||
      terms_in(latest) == terms)
    return;
  throw BadInput(fmt::format(
      "the new key of {0} has other links, prefixes or settings than the routers know {0} by, so the folder that "
      "signed "
      "this may be older than the certificate in use. Nothing was handed over. Sign again from the latest folder; or "
      "if you meant that change, add --new-terms",
      pardon.name()));
}

fs::path retire_key(const fs::path& path, const std::string& router, const Ruling& ruling) {
  KeyFolder folder(path);
  pb::Certificate next = find_shown(folder, router);
  if (!is_lost(router)) next.set_generation(std::max(next.generation(), folder.pardoned(router)) + 1);
  const Replacement made = sign_pardon(folder, next, ruling);
  folder.commit();
  return made.pardon_file;
}

fs::path plan_ruling(KeyFolder& folder, const Ruling& ruling) { return sign_pardon(folder, {}, ruling).pardon_file; }

fs::path sign_ruling(const fs::path& path, const Ruling& ruling) {
  KeyFolder folder(path);
  fs::path file = plan_ruling(folder, ruling);
  folder.commit();
  return file;
}

// The folder cannot tell which of a router's keys is convicted, and dead keys would count against one that is not.
Ruling read_ruling(const fs::path& folder, const std::vector<std::string>& uphold,
                   const std::vector<std::string>& lift) {
  Ruling ruling{.lifted = {lift.begin(), lift.end()}};
  for (const std::string& word : uphold) {
    const std::string name = word.substr(0, word.find(':'));
    uint32_t generation = 1;
    if (name != word && !absl::SimpleAtoi(word.substr(name.size() + 1), &generation))
      throw BadInput("--uphold takes NAME or NAME:GENERATION, and not '" + word + "'");
    if (const uint32_t latest = generation_in(folder, name); name == word && latest > 1) {
      throw BadInput(fmt::format(
          "{0} has had {1} keys; say --uphold {0}:{1} if the latest is convicted, or {0}:{2} if it is the one before",
          name, latest, latest - 1));
    }
    ruling.upheld[name] = generation;
  }
  return ruling;
}

}  // namespace tallymesh
