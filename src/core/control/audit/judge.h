// Reads the statements of one trace, and says what is wrong with them. Pure.
#pragma once

#include <functional>

#include "control/ledger/statement.h"

namespace tallymesh::audit {

// Something that a sound link between correct routers does not do. It proves nothing, so only the asker heeds it.
struct Excuse {
  size_t hop;  // the link from trail[hop] to trail[hop + 1]
  std::string_view why;
};

// Whether the signer must pass the question on.
bool leads_on(const pb::Statement& statement);

// What everyone knows of a link, without its ends' word.
struct LinkFacts {
  bool is_steady;             // up since the packet was sent; if not, it is simply down, and needs no excuse
  bool is_settled;            // and for long enough before that for its ends' logs to cover the packet
  bool can_congest;           // by its certificate, or its advertisement
  bool is_refusable = false;  // the packet's whole route is one that no correct router forwards on
};

// Each is one statement that convicts its signer, or two that accuse a link. Every statement follows the one before.
std::vector<std::span<const verdict::Statement>> contradictions_in(std::span<const verdict::Statement> statements);

// `statements[i]` is by `trail[i]`; the trail may go on beyond them.
std::optional<Excuse> first_excuse(std::span<const verdict::Statement> statements, std::span<const RouterId> trail,
                                   const std::function<LinkFacts(RouterId, RouterId)>& facts_of);

}  // namespace tallymesh::audit
