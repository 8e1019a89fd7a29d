// Bash asks `tally` itself what may come next, so completion cannot fall behind the commands.
#include <fmt/core.h>

#include <memory>

#include "cli/commands.h"
#include "cli/target.h"

namespace tallymesh::cli {
namespace {

constexpr std::string_view kBashScript = R"bash(_tally() {
  local word=${COMP_WORDS[COMP_CWORD]}
  mapfile -t COMPREPLY < <(compgen -W "$("$1" complete -- "${COMP_WORDS[@]:1:COMP_CWORD-1}" "$word" 2>/dev/null)" -- "$word")
}
complete -o default -F _tally tally
)bash";

std::vector<const CLI::App*> listed_commands(const CLI::App& app) {
  return app.get_subcommands([](const CLI::App* command) { return !command->get_group().empty(); });
}

const CLI::App& command_named_by(const CLI::App& app, const std::vector<std::string>& words) {
  const CLI::App* reached = &app;
  for (const std::string& word : words) {
    for (const CLI::App* command : listed_commands(*reached)) {
      if (command->check_name(word)) reached = command;
    }
  }
  return *reached;
}

bool wants_router(const CLI::App& command, const std::vector<std::string>& words) {
  if (words.empty()) return false;
  if (words.back().starts_with('-')) return words.back() == "--router" || words.back() == "-r";
  return command.get_option_no_throw("ROUTER") != nullptr || command.get_option_no_throw("FROM") != nullptr;
}

void print_candidates(const CLI::App& app, std::vector<std::string> words) {
  const std::string typed = words.back();
  words.pop_back();
  const CLI::App& command = command_named_by(app, words);
  if (typed.starts_with('-')) {
    for (const CLI::Option* option : command.get_options()) {
      for (const std::string& name : option->get_lnames()) fmt::print("--{}\n", name);
    }
    return;
  }
  if (wants_router(command, words)) {
    for (const std::string& name : Target().whole_mesh().names()) fmt::print("{}\n", harmless(name));
  }
  for (const CLI::App* next : listed_commands(command)) fmt::print("{}\n", next->get_name());
}

}  // namespace

void add_completion_commands(CLI::App& app, int& /*status*/) {
  add_command(app, "completion", "Print the script for bash completion", "source <(tally completion)")->callback([] {
    fmt::print("{}", kBashScript);
  });

  auto words = std::make_shared<std::vector<std::string>>();
  CLI::App* complete = app.add_subcommand("complete")->group("");
  complete->add_option("words", *words)->required();
  complete->callback([&app, words] { print_candidates(app, *words); });
}

}  // namespace tallymesh::cli
