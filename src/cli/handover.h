// What `tally pardon` tells of a pardon that routers have taken, in words or as JSON.
#pragma once

#include "cli/incident/confirmation.h"

namespace tallymesh::cli {

// A lab does the work itself, and so gives only the router.
struct Handover {
  std::string router;       // empty if it kills no key
  uint32_t generation = 0;  // the first that stays alive
  std::filesystem::path file;
  incident::Answers answers;
  incident::Confirmation reach;
  bool was_known = false;
  // Only if it was signed just now.
  incident::Names upheld;
  std::filesystem::path router_folder;

  Json json() const;
};

std::string takers_text(const incident::Answers& all);
void print_handover(const Handover& done);
void print_next_steps(const Handover& done);

}  // namespace tallymesh::cli
