// tally-lab, which `tally lab` and `tally sim` become.
#include "commands/groups.h"

int main(int argc, char** argv) {
  namespace cli = tallymesh::cli;
  return cli::run_program(argc, argv, [](CLI::App& app, int& status) {
    cli::add_sim_commands(app, status);
    cli::add_lab_commands(app, status);
    cli::add_completion_commands(app, status);
  });
}
