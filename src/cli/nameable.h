// Whether each router has enough links to be convicted by witnesses, and not only to have those links accused.
#pragma once

#include <optional>
#include <string>

namespace tallymesh::cli {

struct NameableOptions {
  std::string file;  // a mesh file or a topology
  std::optional<size_t> max_compromised;
  bool json = false;
};

// Prints a row for each router. Throws BadInput.
void print_nameable(const NameableOptions& options);

}  // namespace tallymesh::cli
