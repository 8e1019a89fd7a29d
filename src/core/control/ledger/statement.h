// The two ways in which blame arises from a trace; summary.h has the only other. Neither looks at a clock, a rate or a
// silence.
#pragma once

#include "wire/certificate.h"

namespace tallymesh::verdict {

// A statement, with the exact bytes that were signed.
struct Statement {
  pb::Statement says;
  pb::Signed envelope;

  // Does not check the signature.
  static std::optional<Statement> read(const pb::Signed& envelope);
  bool is_signed_by(const wire::Certificate& certificate) const;

  RouterId signer() const { return wire::router_id(says.signer()); }
  uint64_t noted(pb::Statement::Reason reason) const;
};

bool adds_up(const Statement& statement);

// Both answer one question, each names the other as its neighbour on the route, and `later` was made after `earlier`.
bool follows(const Statement& earlier, const Statement& later);

// The same two statements, in the direction that the packet went.
struct Crossing {
  const pb::Statement& upstream;
  const pb::Statement& downstream;
};
Crossing crossing(const Statement& earlier, const Statement& later);

// Both logs cover the link between them, in the same pair of boots.
bool are_comparable(const Statement& earlier, const Statement& later);

bool contradict(const Statement& earlier, const Statement& later);

}  // namespace tallymesh::verdict
