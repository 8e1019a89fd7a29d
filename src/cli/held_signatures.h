// What the running routers hold of all that the operator has signed, on which a rotation rests: see operator/keeper.h.
#pragma once

#include "cli/target.h"
#include "wire/operator_key.h"

namespace tallymesh::cli {

struct HeldSignatures {
  std::vector<pb::Signed> all;   // each once, and not checked
  size_t witnesses = 0;          // routers that have proved their names, and have caught up
  incident::Names out_of_touch;  // were not heard, and too few witnesses reach them: they may hold more
  bool is_all_heard = false;     // every router that a witness reaches is a witness too
  incident::Names unheard;       // on some map, with a living key
  wire::KeyNumbers convicts;     // by their word, they hold evidence against these
};

// `key` is that of the folder `keys`. Throws BadInput if a router has a key that this one does not know.
// `needed` witnesses that reach a router can speak for it. None need do so for those of the folder's `retirements`.
HeldSignatures ask_for_signatures(const Target& target, const std::filesystem::path& keys, const wire::OperatorKey& key,
                                  size_t needed = 0, const wire::SignatureIds& retirements = {});

// Each once, and not checked. Throws Unreachable if no router answers.
std::vector<pb::Signed> certificates_held_by(const incident::Mesh& mesh);

// Whether options, the environment or this machine offer any.
bool has_routers(const Target& target);

}  // namespace tallymesh::cli
