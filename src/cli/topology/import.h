// Turns a map of a real network into a topology, so that an operator can rehearse on their own.
#pragma once

#include "scenario/topology.h"

namespace tallymesh::topology {

struct Source {
  std::filesystem::path file;  // for messages
  std::string text;

  int line_at(size_t offset) const;
};

struct Imported {
  scenario::Topology topology;
  std::vector<std::string> notes;  // everything that was merged, guessed or left out
};

// Tells GraphML, FRR's JSON and Rocketfuel weights apart by their first character. Only the last has `latencies`.
// Throws BadInput.
Imported import_map(const Source& source, const std::optional<Source>& latencies = std::nullopt);

}  // namespace tallymesh::topology
