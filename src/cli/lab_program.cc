#include "cli/lab_program.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "cli/output.h"
#include "operator/bad_input.h"
#include "operator/files.h"

namespace tallymesh::cli {
namespace {

std::string lab_program() { return program_folder() / "tally-lab"; }

std::string why_no_lab(int error) {
  if (error == ENOENT) return "the lab and the simulator are not installed; install the package tallymesh-lab";
  return fmt::format("cannot run {}: {}", lab_program(), std::generic_category().message(error));
}

}  // namespace

CLI::App* add_lab_group(CLI::App& app) {
  return add_command(app, "lab", "Run real routers through a scenario, here or on several machines",
                     "tally lab run examples/scenarios/first-drop.yaml --out run");
}

CLI::App* add_sim_group(CLI::App& app) {
  return add_command(app, "sim", "Run the real routers on a virtual clock, repeatably",
                     "tally sim run examples/scenarios/first-drop.yaml --out run");
}

bool is_for_lab_program(const std::vector<std::string_view>& words) {
  const size_t group = words.size() > 3 && words[0] == "complete" ? 2 : 0;  // complete -- lab TYPED
  return group < words.size() && (words[group] == "lab" || words[group] == "sim");
}

int become_lab_program(char** argv) {
  execv(lab_program().c_str(), argv);
  print_warning(why_no_lab(errno));
  return kRunFailed;
}

void do_in_lab(const std::filesystem::path& folder, const std::string& event) {
  std::array<std::string, 6> words{lab_program(), "lab", "do", "--dir", folder, event};
  std::array<char*, words.size() + 1> argv{};
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t quiet;
  posix_spawn_file_actions_init(&quiet);
  posix_spawn_file_actions_addopen(&quiet, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  const int error = posix_spawn(&child, argv[0], &quiet, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&quiet);
  if (error != 0) throw std::runtime_error(why_no_lab(error));
  int status = -1;
  waitpid(child, &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == kBadInput) throw BadInput("the lab refused");
  if (status != 0) throw std::runtime_error("the lab failed");
}

}  // namespace tallymesh::cli
