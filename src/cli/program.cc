#include <fmt/core.h>

#include <stdexcept>

#include "cli/commands.h"
#include "cli/output.h"
#include "operator/files.h"

namespace tallymesh::cli {
namespace {

// "tally show routes", as far as the arguments got.
std::string command_reached(const CLI::App& app) {
  const auto chosen = app.get_subcommands();
  return chosen.empty() ? app.get_name() : app.get_name() + " " + command_reached(*chosen.front());
}

int fail(ExitStatus status, std::string_view message) {
  print_warning(message);  // it may quote a router, or a stranger's file
  return status;
}

int refuse_arguments(const CLI::App& app, const CLI::ParseError& error) {
  const auto unknown = app.remaining(true);
  const std::string problem = unknown.empty() ? error.what() : fmt::format("'{}' was not expected", unknown.front());
  return fail(kBadInput, fmt::format("{}; see `{} --help`", problem, command_reached(app)));
}

}  // namespace

int run_program(int argc, char** argv, AddCommands add_commands) {
  int status = kSuccess;
  CLI::App app("Runs, rehearses and explains a mesh of routers that catch the ones that cheat.", "tally");
  app.set_version_flag("--version", "tally " TALLYMESH_VERSION);
  app.require_subcommand(1);
  try {
    add_commands(app, status);
    app.footer("Example:\n  tally show exclusions\n\nEvery command has its own --help.");
    if (argc == 1) throw CLI::CallForHelp();
    app.parse(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) return fail(kRunFailed, "cannot write the output");
    return status;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return refuse_arguments(app, error);
  } catch (const std::invalid_argument& error) {
    return fail(kBadInput, error.what());
  } catch (const NoPlainFile& error) {
    return fail(kBadInput, error.what());
  } catch (const std::exception& error) {
    return fail(kRunFailed, error.what());
  }
}

}  // namespace tallymesh::cli
