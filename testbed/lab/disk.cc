#include "lab/disk.h"

#include <algorithm>

#include "operator/circuits.h"
#include "operator/daemon_config.h"
#include "operator/files.h"
#include "operator/key_files.h"

namespace tallymesh::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kState = "state";
constexpr const char* kOldState = "state.old";
constexpr size_t kSectorBytes = 512;

void replace_folder(const fs::path& to, const fs::path& from) {
  fs::remove_all(to);
  std::error_code ignored;  // a running router may remove a file meanwhile, and an early crash leaves none
  fs::copy(from, to, fs::copy_options::recursive, ignored);
}

// Worse than a loss of power may do: every file ends somewhere in its second half, in a sector of noise.
void tear(const fs::path& folder, scenario::Dice& dice) {
  if (!fs::exists(folder)) return;
  std::set<fs::path> files;
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    if (entry.is_regular_file()) files.insert(entry.path());
  }
  for (const fs::path& file : files) {
    std::string bytes = read_file(file);
    bytes.erase(bytes.size() - dice.below(bytes.size() / 2 + 1));
    std::generate_n(bytes.rbegin(), std::min(bytes.size(), kSectorBytes), [&] { return static_cast<char>(dice()); });
    write_file(file, bytes);
  }
}

// A lab's folder is seldom on tmpfs. The name is one that no other lab has, and no stranger can foresee.
fs::path mark_of(const Setup& setup, const fs::path& folder) {
  const auto hash = crypto::sha256(as_bytes(setup.secret() + fs::absolute(folder).string()));
  return "/dev/shm/tallymesh-lab-" + to_hex(Bytes(hash).first(12)) + ".mark";
}

}  // namespace

Disk::Disk(const Setup& setup, const Folders& folders, RouterId router)
    : setup_(setup),
      router_(router),
      folder_(folders.router(setup.name_of(router))),
      evidence_(fs::relative(folders.records / "evidence", folder_)),
      mark_(mark_of(setup, folder_)) {}

void Disk::install(uint32_t generation, const Pace& pace) const {
  DaemonConfig config;
  config.router = setup_.plan().config(router_, generation);
  config.listen = setup_.link_port(router_);
  for (const RouterId neighbor : setup_.topology().neighbors(router_)) {
    const scenario::Link& link = setup_.topology().links()[setup_.topology().link_between(router_, neighbor).value()];
    for (size_t circuit = 0; circuit < link.wires(); ++circuit)
      config.neighbors[circuit_name(setup_.name_of(neighbor), circuit)] = setup_.link_port(neighbor);
  }
  config.state_dir = kState;
  config.mark = mark_;
  config.events = "/dev/null";  // the recorder writes them, by the lab's clock
  config.evidence_dir = evidence_;
  config.metrics = setup_.metrics_port(router_);
  config.batch = pace.batch;
  config.min_threads = setup_.threads();
  config.threads = std::max(config.threads, config.min_threads);
  config.router.dead_time = pace.dead_time;
  config.router.observe_only |= setup_.observe_only();
  write_daemon_config(folder_, config);
}

void Disk::lose_memory() const {
  std::error_code ignored;
  fs::remove(mark_, ignored);
}

void Disk::remember() const { replace_folder(folder_ / kOldState, folder_ / kState); }

void Disk::spoil(scenario::Disk how, scenario::Dice dice) const {
  if (how == scenario::Disk::kOld) replace_folder(folder_ / kState, folder_ / kOldState);
  if (how == scenario::Disk::kTorn) tear(folder_ / kState, dice);
  if (how == scenario::Disk::kEmpty) fs::remove_all(folder_ / kState);
}

}  // namespace tallymesh::lab
