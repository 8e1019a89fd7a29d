// Which routers a command talks to: a lab, some sockets, those of a mesh file, or whatever runs on this machine.
#pragma once

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/incident/briefing.h"

namespace tallymesh::cli {

struct Target {
  std::string lab;
  std::string router;
  std::vector<std::string> sockets;
  std::string mesh_file;
  std::string noc_key;
  bool json = false;

  // Empty unless the routers are asked as by a NOC.
  std::filesystem::path noc_mesh_file() const;
  // Empty unless the routers are a lab's. Throws BadInput if there is nothing to talk to.
  std::filesystem::path lab_folder() const;
  // `keys` is a folder with the operator's key, if the command was given one.
  incident::Mesh whole_mesh(const std::filesystem::path& keys = {}) const;
  // The same, or only --router.
  incident::Mesh mesh() const;
};

// Adds --lab, --socket, --mesh and --noc-key.
std::shared_ptr<Target> add_target(CLI::App& command);
// Adds --router and --json as well.
std::shared_ptr<Target> add_question_target(CLI::App& command);

// Throws if no router answered. Otherwise names those that did not, on standard error.
void report_silence(const std::vector<incident::Silence>& silent, size_t answered);

// Gathers once, and reports silence.
const incident::Accounts& gather(incident::Inquiry& inquiry);
const incident::Accounts& gather(incident::Briefing& briefing);

// For after an answer has been printed. Throws if it may be behind, as for a router that is catching up.
void require_current(const std::optional<incident::Support>& support);

// Throws BadInput, with a suggestion, unless the name is one of these.
void require_router(const std::string& name, const incident::Names& known);

// The names of a full status's routers.
incident::Names routers_on(const pb::Status& map);

}  // namespace tallymesh::cli
