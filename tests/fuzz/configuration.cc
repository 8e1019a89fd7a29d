// The operator's files. Each input is offered as every kind, beside real keys and a real certificate.
#include "folder.h"
#include "fuzz.h"
#include "mesh.h"
#include "operator/config_change.h"
#include "operator/key_files.h"
#include "operator/mesh_file.h"
#include "operator/operator_secret.h"
#include "operator/roster_file.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

struct RoutersFolder : fuzzing::Folder {
  RoutersFolder() { write_daemon_config(path, {.router = fuzzing::config_of(fuzzing::kC)}); }
};

// As if the operator had signed it, or nothing would get past the signature.
void open_as_roster(Bytes input) {
  static const crypto::SecretKey key(crypto::Secret{});
  pb::Roster says;
  if (!wire::parse(says, input)) return;
  if (const auto roster = wire::Roster::open(wire::sign(says, key), key.public_key()))
    roster->find(fuzzing::kC, 1, key.public_key());
}

void read_or_refuse(auto read, const fs::path& file) {
  try {
    read(file);
  } catch (const BadInput& refusal) {
    require(*refusal.what() != '\0', "a refusal says why");
  }
}

}  // namespace

void fuzz(Bytes input) {
  static const RoutersFolder folder;
  const google::protobuf::LogSilencer quiet;
  const fs::path file = folder.put("tallyd.yaml", input);
  read_or_refuse(read_daemon_config, file);
  read_or_refuse(read_mesh_file, file);
  read_or_refuse(read_public_key, file);
  read_or_refuse(read_private_key, file);
  read_or_refuse(public_key_of_operator_secret, file);
  read_or_refuse(read_signed, file);
  read_or_refuse([](const fs::path& roster) { read_roster(roster, {}); }, file);
  open_as_roster(input);
  settings_in(folder.path);
}

}  // namespace tallymesh
