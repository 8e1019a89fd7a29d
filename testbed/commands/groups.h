// The commands of tally-lab. See cli/commands.h for how they report.
#pragma once

#include "cli/lab_program.h"

namespace tallymesh::cli {

void add_lab_commands(CLI::App& app, int& status);
void add_sim_commands(CLI::App& app, int& status);
void add_sim_fuzz_command(CLI::App& group, int& status);

}  // namespace tallymesh::cli
