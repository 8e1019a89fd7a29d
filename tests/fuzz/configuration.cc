// The operator's files. Each input is offered as every kind, beside real keys and a real certificate.
#include "fuzz.h"
#include "mesh.h"
#include "operator/key_files.h"
#include "operator/mesh_file.h"
#include "operator/operator_secret.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

struct Folder {
  Folder() { write_daemon_config(path, {.router = fuzzing::config_of(fuzzing::kC)}); }
  ~Folder() { fs::remove_all(path); }

  fs::path path = fs::temp_directory_path() / fmt::format("tallymesh-fuzz-{}", ::getpid());
};

void read_or_refuse(auto read, const fs::path& file) {
  try {
    read(file);
  } catch (const BadInput& refusal) {
    require(*refusal.what() != '\0', "a refusal says why");
  }
}

}  // namespace

void fuzz(Bytes input) {
  static const Folder folder;
  const google::protobuf::LogSilencer quiet;
  const fs::path file = folder.path / "input";
  write_file(file, as_text(input), {.owner_only = true});
  read_or_refuse(read_daemon_config, file);
  read_or_refuse(read_mesh_file, file);
  read_or_refuse(read_public_key, file);
  read_or_refuse(read_private_key, file);
  read_or_refuse(public_key_of_operator_secret, file);
  read_or_refuse(read_signed, file);
}

}  // namespace tallymesh
