// The half of keygen.h that signs pardons.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "operator/keygen.h"
#include "operator/shown_name.h"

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

// What a pardon needs of a router. The folder may lack it, and have given its name again: see router/namesakes.h. There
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

// Kills every key of the router before that of `next`. The caller writes the file.
Replacement sign_pardon(KeyFolder& folder, const pb::Certificate& next, const Ruling& ruling) {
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
  const crypto::SecretKey& signer = folder.signer();  // first, as a passphrase takes time
  const pb::Signed pardon = issue_pardon(next, time_for_pardon(folder.path()), signer, upheld, lifted);
  folder.note({wire::signature_id(pardon)});
  return {pardon, folder.path() / "pardons" / (next.name() + "-" + std::to_string(next.generation()) + ".pardon"),
          folder.home(next.name())};
}

void require_unused(const crypto::PublicKeys& keys, const KeyFolder& folder) {
  for (const auto& [name, certificate] : folder.issued()) {
    if (certificate.key() == as_text(keys.signing))
      throw BadInput("that key is already certified for " + name +
                     "; make a new one on the router, with `tally key new`");
  }
}

}  // namespace

uint32_t generation_in(const fs::path& path, const std::string& router) {
  const KeyFolder folder(path, read_public_key(path / "operator.pub"));
  return folder.issued().contains(router) ? folder.issued_to(router).generation() : 0;
}

Replacement replace_key(const fs::path& path, const std::string& router, const Ruling& ruling,
                        const std::string& public_half) {
  KeyFolder folder(path);
  folder.require_own_home(router);
  folder.require_certificate(router);
  pb::Certificate old = folder.issued_to(router);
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
  old.set_serial(std::max(old.serial() + generation - old.generation(), folder.next_serial() - 1));
  old.set_generation(generation);
  const pb::Signed envelope = rekey_certificate(old, *keys, folder.signer());
  Replacement made = sign_pardon(folder, wire::peek<pb::Certificate>(envelope).value(), ruling);
  folder.note(signatures_of_certificate(folder.envelope_of(router)));
  folder.note(signatures_of_certificate(envelope));
  public_half.empty() ? write_private_key(key_file, seed, true) : void(fs::remove(key_file));
  write_signed(made.router_folder / "router.cert", envelope, true);
  write_signed(made.pardon_file, made.pardon, true);
  return made;
}

fs::path retire_key(const fs::path& path, const std::string& router, const Ruling& ruling) {
  KeyFolder folder(path);
  pb::Certificate next = find_shown(folder, router);
  if (!is_lost(router)) next.set_generation(std::max(next.generation(), folder.pardoned(router)) + 1);
  const Replacement made = sign_pardon(folder, next, ruling);
  write_signed(made.pardon_file, made.pardon, true);
  return made.pardon_file;
}

fs::path sign_ruling(const fs::path& path, const Ruling& ruling) {
  KeyFolder folder(path);
  const pb::Signed pardon = sign_pardon(folder, {}, ruling).pardon;
  fs::path file =
      path / "pardons" / fmt::format("convictions.{}.pardon", wire::peek<pb::Pardon>(pardon).value().epoch());
  write_signed(file, pardon, true);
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
