// The command groups of `tally`, one file each. A command's callback sets `status` if it is not 0, or throws:
// std::invalid_argument (or a class derived from it) for bad input, anything else if the work itself failed.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace tallymesh::cli {

enum ExitStatus : int {
  kSuccess = 0,
  kCheckFailed = 1,  // the command ran, and the answer is no: a promise was broken, or routers disagree
  kBadInput = 2,
  kRunFailed = 3,
};

// Every command's help ends with an example; a test holds them all to that.
inline CLI::App* add_command(CLI::App& parent, const std::string& name, const std::string& purpose,
                             const std::string& example) {
  return parent.add_subcommand(name, purpose)->footer("Example:\n  " + example);
}

// Parses the arguments, runs the command, and returns the exit status.
using AddCommands = void (*)(CLI::App& app, int& status);
int run_program(int argc, char** argv, AddCommands add_commands);

void add_show_commands(CLI::App& app, int& status);
void add_explain_commands(CLI::App& app, int& status);
void add_inspect_commands(CLI::App& app, int& status);
void add_trace_command(CLI::App& app, int& status);
void add_diff_command(CLI::App& app, int& status);
void add_whatif_command(CLI::App& app, int& status);
void add_watch_command(CLI::App& app, int& status);
void add_respond_commands(CLI::App& app, int& status);
void add_drain_command(CLI::App& app, int& status);
void add_order_commands(CLI::App& app, int& status);
void add_pardon_commands(CLI::App& app, int& status);
void add_resume_command(CLI::App& app, int& status);
void add_web_commands(CLI::App& app, int& status);
void add_topology_commands(CLI::App& app, int& status);
void add_completion_commands(CLI::App& app, int& status);
void add_key_commands(CLI::App& app, int& status);
void add_keygen_commands(CLI::App& app, int& status);

}  // namespace tallymesh::cli
