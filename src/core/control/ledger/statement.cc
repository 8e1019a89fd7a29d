#include "control/ledger/statement.h"

#include "base/limits.h"

namespace tallymesh::verdict {

std::optional<Statement> Statement::read(const pb::Signed& envelope) {
  if (envelope.body().size() > limits::kLargestBody) return std::nullopt;
  auto says = wire::peek_exact<pb::Statement>(envelope);
  if (!says || !wire::is_router_id(says->signer()) || !pb::Question_IsValid(says->question())) return std::nullopt;
  Statement statement{std::move(*says)};
  statement.envelope.set_body(envelope.body());
  statement.envelope.set_signature(envelope.signature());
  return statement;
}

bool Statement::is_signed_by(const wire::Certificate& certificate) const {
  return signer() == certificate.id && says.generation() == certificate.generation &&
         wire::is_signed_by(envelope, *pb::Statement::descriptor(), certificate.key);
}

uint64_t Statement::noted(pb::Statement::Reason reason) const {
  uint64_t count = 0;
  for (const auto& note : says.notes()) count += note.reason() == reason ? note.count() : 0;
  return count;
}

bool adds_up(const Statement& statement) {
  const pb::Statement& says = statement.says;
  uint64_t out = uint64_t{says.passed()} + says.unsure() + says.delivered();
  for (const auto& note : says.notes()) out += note.count();
  return says.took() == out;
}

Crossing crossing(const Statement& earlier, const Statement& later) {
  return earlier.says.question() == pb::MISSING ? Crossing{earlier.says, later.says}
                                                : Crossing{later.says, earlier.says};
}

bool follows(const Statement& earlier, const Statement& later) {
  const auto [up, down] = crossing(earlier, later);
  return up.question() == down.question() && up.subject() == down.subject() && up.signer() != down.signer() &&
         up.has_downstream() && up.downstream().router() == down.signer() &&  //
         down.has_upstream() && down.upstream().router() == up.signer() &&
         later.says.after() == wire::digest_of(earlier.envelope);
}

bool are_comparable(const Statement& earlier, const Statement& later) {
  const auto [up, down] = crossing(earlier, later);
  return follows(earlier, later) && up.downstream().boot() == down.boot() && down.upstream().boot() == up.boot() &&
         !up.downstream().blind() && !down.upstream().blind();
}

// Counts only grow, so each test needs the statement that could be too low to be the later one.
bool contradict(const Statement& earlier, const Statement& later) {
  if (!are_comparable(earlier, later)) return false;
  const auto [up, down] = crossing(earlier, later);
  return up.question() == pb::MISSING ? up.passed() > down.took() : down.took() > uint64_t{up.passed()} + up.unsure();
}

}  // namespace tallymesh::verdict
