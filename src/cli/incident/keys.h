// An incident belongs to one key of a router. A pardon kills that key, so blame for the next has the same id, but its
// own dates, victims and evidence.
#pragma once

#include <map>
#include <string>

#include "control/ledger/record.h"

namespace tallymesh::incident {

// Generations, by the routers' names as shown. Empty for a verdict without blame, and in records up to release 0.2.
using Keys = std::map<std::string, uint32_t>;

// Of an event, an exclusion or harm.
template <typename Message>
Keys keys_in(const Message& said) {
  Keys keys;
  for (int i = 0; i < std::min(said.routers_size(), said.generations_size()); ++i) {
    if (said.routers(i) != "*") keys[said.routers(i)] = said.generations(i);
  }
  return keys;
}

// False if it blames another key of one of these routers.
bool fits_keys(const verdict::Record& record, const Keys& keys);

}  // namespace tallymesh::incident
