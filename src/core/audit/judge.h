// Reads the statements of one trace, and says what is wrong with them. Pure: every router on the trail applies it to
// the part that it sees, and reaches the same findings.
#pragma once

#include <functional>

#include "verdict/statement.h"

namespace tallymesh::audit {

// Something that a sound link between correct routers does not do. It proves nothing to a third party.
struct Excuse {
  size_t hop;  // the link from trail[hop] to trail[hop + 1]
  std::string_view why;
  bool may_be_provoked = false;  // by a faulty asker, so that it counts only once many askers have had it
};

struct Findings {
  // Each is one statement that convicts its signer, or two that accuse a link.
  std::vector<std::span<const verdict::Statement>> accusations;
  std::vector<Excuse> excuses;
};

// Whether the signer must pass the question on.
bool leads_on(const pb::Statement& statement);

// What everyone knows of a link, without its ends' word.
struct LinkFacts {
  bool is_steady;    // up since well before the packet was sent; if not, it is simply down, and needs no excuse
  bool can_congest;  // by its certificate
  bool is_refusable = false;  // the packet's whole route is one that no correct router forwards on
};

// `statements[i]` is by `trail[i]`, and follows the one before; the trail may go on beyond them.
Findings judge(std::span<const verdict::Statement> statements, std::span<const RouterId> trail,
               const std::function<LinkFacts(RouterId, RouterId)>& facts_of);

}  // namespace tallymesh::audit
