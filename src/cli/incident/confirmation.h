// A router that takes a pardon, an order or a new key says nothing of the others, and one that it has not reached goes
// on as before. So every router is asked to sign that it has it.
#pragma once

#include "cli/incident/roster.h"

namespace tallymesh::incident {

struct Confirmation {
  Names holders;
  Names missing;
  Roster not_asked;     // convicts have no say, and a router that is rekeyed catches up before it runs again
  std::string failure;  // why it is not even known who is missing
  size_t unnamed = 0;   // more routers, beyond those that are missing: after a start behind a cut the map ends there

  bool is_whole() const { return missing.empty() && failure.empty(); }
  // What follows "not confirmed".
  std::string where() const;
  // Null after a failure.
  Json missing_json() const { return failure.empty() ? Json(missing) : Json(); }
  // One for each kind of router that was not asked.
  Names caveats() const;
};

struct Confirming {
  std::string item;
  std::string about{};                // this router has no say
  Names takers{};                     // these have said so themselves
  bool is_installed_by_hand = false;  // so a router that is rekeyed may lack it for good
  std::function<bool(const Confirmation&)> will_do = &Confirmation::is_whole;
};

// Gives the item a few seconds to spread, until the result will do.
Confirmation confirm(const Confirming& what, const Mesh& mesh, const Accounts& accounts);

}  // namespace tallymesh::incident
