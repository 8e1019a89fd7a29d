// A site that is cut off, stood still or is kept in the dark hears just what it hears in a quiet mesh. So an answer is
// complete only if over (n + f) / 2 routers stand behind it: any two such sets share a correct router, so nothing that
// as many hold can be missing from it. This decides the exit status, and never whether a verdict is believed.
#pragma once

#include "cli/incident/accounts.h"

namespace tallymesh::incident {

// By one router's word on how many routers the mesh has besides its convicts, and how many those are.
size_t quorum_of(size_t routers, size_t convicts, size_t f);

// Whether the routers that were heard are enough by themselves.
bool hears_a_quorum(const Accounts& accounts);

// What an answer is about to show, for its signers to be compared with.
struct Shown {
  bool verdicts = false;
  bool orders = false;
  const pb::Status* map = nullptr;
  Items facts;  // a signer that was asked about one of these must hold it
};

// Marks the signers that hold something else, and counts the rest together with the routers that were heard.
void find_quorum(const Accounts& accounts, const Shown& shown, Support& support);

}  // namespace tallymesh::incident
