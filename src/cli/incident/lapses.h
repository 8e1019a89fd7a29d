// The convictions that have fallen at some router without the operator having named them: see ledger/lapses.h. Only
// the routers that held one know of it, and nobody signs that. So each is shown as those routers' word, and is no
// blame.
#pragma once

#include "cli/incident/accounts.h"

namespace tallymesh::incident {

struct Lapse {
  std::string router;
  std::string detail;  // in the words of the first holder
  Names holders;

  std::string warning() const;
  std::string advice() const;
};
void to_json(Json& json, const Lapse& lapse);

// Of this router, or of all if it is empty.
std::vector<Lapse> lapses_in(const Accounts& accounts, const std::string& router = "");

}  // namespace tallymesh::incident
