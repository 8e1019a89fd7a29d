// Which routers a command talks to: a lab, some sockets, those of a mesh file, or whatever runs on this machine.
// Commands that only read have no use of this: see question.h.
#pragma once

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/incident/mesh.h"

namespace tallymesh::cli {

struct Target {
  std::string lab;
  std::string router;
  std::vector<std::string> sockets;
  std::string mesh_file;
  std::string noc_key;
  std::string keys;  // for mesh(): a folder with the operator's key, if the command was given one
  bool json = false;
  bool changes_routers = false;  // a NOC cannot, so this host's own router comes before $TALLY_MESH

  // By an option or the environment.
  bool names_routers() const;
  // Empty unless the routers are asked as by a NOC.
  std::filesystem::path noc_mesh_file() const;
  // Empty unless the routers are a lab's. Throws BadInput if there is nothing to talk to.
  std::filesystem::path lab_folder() const;
  // `folder` has the operator's key, if the command was given one.
  incident::Mesh whole_mesh(const std::filesystem::path& folder = {}) const;
  // For a Question, which gives the warnings itself: the same, or only this router or --router.
  incident::Mesh mesh(const std::string& only = "") const;

 private:
  incident::Mesh reach(const std::filesystem::path& key_folder) const;
};

// Adds --lab, --socket, --mesh and --noc-key.
std::shared_ptr<Target> add_target(CLI::App& command);
std::shared_ptr<Target> add_target_to_change(CLI::App& command);

// Throws if no router answered.
void require_an_answer(const std::vector<incident::Silence>& silent, size_t answered);
// The same, and names those that did not on standard error.
void report_silence(const std::vector<incident::Silence>& silent, size_t answered);

// Gathers once, and reports silence.
const incident::Accounts& gather(incident::Inquiry& inquiry);

}  // namespace tallymesh::cli
