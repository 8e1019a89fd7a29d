// `tally lab` and `tally sim` hold attackers, which no router should. So they are a program of their own, tally-lab,
// to which `tally` hands them over.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "cli/commands.h"

namespace tallymesh::cli {

// Empty groups: `tally` lists them in its help, and tally-lab fills them.
CLI::App* add_lab_group(CLI::App& app);
CLI::App* add_sim_group(CLI::App& app);

// Whether these arguments run a command of those groups, or ask to complete one.
bool is_for_lab_program(const std::vector<std::string_view>& words);

// Returns only if that fails, with the exit status, having said why.
int become_lab_program(char** argv);

// As `tally lab do`, but prints only errors. Throws if it fails.
void do_in_lab(const std::filesystem::path& folder, const std::string& event);

}  // namespace tallymesh::cli
