#include "cli/target.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "cli/incident/coverage.h"
#include "cli/output.h"
#include "lab/folders.h"
#include "operator/yaml.h"

namespace tallymesh::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kInstalledSocket = "/run/tallymesh/control.sock";

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// The folder is open to tallyd's user only, so to others the socket's absence and its presence look alike.
bool tallyd_is_installed() { return fs::exists(fs::path(kInstalledSocket).parent_path()); }

// A lab clears its folder when it starts, and writes run.json when it ends.
bool has_ended(const fs::path& lab_folder) { return fs::exists(lab_folder / "run.json"); }

std::vector<fs::path> socket_paths(const std::vector<std::string>& given) {
  if (!given.empty()) return {given.begin(), given.end()};
  const std::vector<std::string> listed = absl::StrSplit(environment("TALLY_SOCKET"), ':', absl::SkipEmpty());
  if (!listed.empty()) return {listed.begin(), listed.end()};
  return {kInstalledSocket};
}

incident::Mesh as_noc(const fs::path& mesh_file, const std::string& given_key, const fs::path& keys) {
  const fs::path key = given_key.empty() ? mesh_file.parent_path() / "noc.key" : fs::path(given_key);
  if (fs::exists(mesh_file) && !fs::exists(key))
    throw BadInput(key, "this host's key is missing; make one with `tally key new`, or say where it is with --noc-key");
  return incident::Mesh::of_mesh_file(mesh_file, key, keys);
}

}  // namespace

bool Target::names_routers() const {
  return !lab.empty() || !sockets.empty() || !noc_mesh_file().empty() || !environment("TALLY_SOCKET").empty() ||
         !environment("TALLY_LAB").empty();
}

fs::path Target::noc_mesh_file() const {
  if (!mesh_file.empty() || (changes_routers && tallyd_is_installed())) return mesh_file;
  return lab.empty() && sockets.empty() && environment("TALLY_SOCKET").empty() ? environment("TALLY_MESH") : "";
}

// Options come before the environment, and a real router before a lab that someone left up.
fs::path Target::lab_folder() const {
  if (!lab.empty() || !sockets.empty()) return lab;
  if (!environment("TALLY_SOCKET").empty() || !noc_mesh_file().empty()) return {};
  if (!environment("TALLY_LAB").empty()) return environment("TALLY_LAB");
  if (tallyd_is_installed()) return {};
  if (fs::exists(fs::path(lab::kDefaultLabFolder) / "routers")) return lab::kDefaultLabFolder;
  throw BadInput(
      "found no router to ask; start tallyd or `tally lab up`, or say where with --socket or --lab, or from a NOC with "
      "--mesh");
}

incident::Mesh Target::reach(const fs::path& key_folder) const {
  const fs::path folder = lab_folder();
  if (!folder.empty() && has_ended(folder)) {
    throw Unreachable(
        fmt::format("the lab in {0} has ended; `tally explain --run {0}` reads its records", folder.string()));
  }
  auto mesh = !noc_mesh_file().empty() ? as_noc(noc_mesh_file(), noc_key, key_folder)
              : folder.empty()         ? incident::Mesh::of_sockets(socket_paths(sockets), key_folder)
                                       : incident::Mesh::of_lab(folder);
  if (!lab.empty()) mesh.options = " --lab " + lab;
  if (!mesh_file.empty()) mesh.options = " --mesh " + mesh_file;
  if (!noc_mesh_file().empty() && !noc_key.empty()) mesh.options += " --noc-key " + noc_key;
  for (const std::string& socket : sockets) mesh.options += " --socket " + socket;
  return mesh;
}

incident::Mesh Target::whole_mesh(const fs::path& folder) const {
  incident::Mesh mesh = reach(folder);
  for (const std::string& clash : mesh.clashes()) print_warning(clash);
  for (const std::string& impostor : mesh.impostors()) print_warning(impostor);
  return mesh;
}

incident::Mesh Target::mesh(const std::string& only) const {
  const std::string& name = only.empty() ? router : only;
  return name.empty() ? reach(keys) : reach(keys).only({name});
}

std::shared_ptr<Target> add_target(CLI::App& command) {
  auto target = std::make_shared<Target>();
  auto* lab = command.add_option("--lab", target->lab, "A lab's folder [$TALLY_LAB, or ./lab]")->type_name("DIR");
  command
      .add_option(
          "--socket", target->sockets,
          fmt::format("A router's control socket; repeat it for several [$TALLY_SOCKET, or {}]", kInstalledSocket))
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->excludes(lab);
  command.add_option("--mesh", target->mesh_file, "Ask the routers of this mesh file over the network [$TALLY_MESH]")
      ->type_name("FILE")
      ->excludes("--lab", "--socket");
  command
      .add_option("--noc-key", target->noc_key, "This host's private key, for --mesh [noc.key beside the mesh file]")
      ->type_name("FILE")
      ->envname("TALLY_NOC_KEY");
  return target;
}

std::shared_ptr<Target> add_target_to_change(CLI::App& command) {
  auto target = add_target(command);
  target->changes_routers = true;
  command.get_option("--mesh")->description("Refused: a NOC can change nothing, so use a router's own socket");
  return target;
}

void require_an_answer(const std::vector<incident::Silence>& silent, size_t answered) {
  if (answered > 0) return;
  if (silent.size() == 1) throw Unreachable(silent[0].why);
  throw Unreachable(
      fmt::format("none of {} routers answered{}", silent.size(), silent.empty() ? "" : "; " + silent[0].why));
}

void report_silence(const std::vector<incident::Silence>& silent, size_t answered) {
  require_an_answer(silent, answered);
  if (!silent.empty()) print_warning(incident::silence_text(silent));
}

const incident::Accounts& gather(incident::Inquiry& inquiry) {
  const incident::Accounts& accounts = inquiry.gather();
  report_silence(accounts.silent, accounts.heard.size());
  return accounts;
}

}  // namespace tallymesh::cli
