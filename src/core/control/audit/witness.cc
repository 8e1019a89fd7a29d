#include "control/audit/witness.h"

namespace tallymesh::audit {
namespace {

// Around the moment of a drop: skew and the link's delay on both sides, and the queue's length after it.
constexpr Duration kFullBefore = 300ms;
constexpr Duration kFullAfter = 300ms;

void describe(RouterId neighbor, std::optional<BootId> boot, bool blind, pb::Statement::Side& side) {
  side.set_router(number(neighbor));
  side.set_boot(static_cast<uint64_t>(boot.value_or(BootId{})));
  side.set_blind(blind || !boot);
}

void enter(const count::Logged& account, pb::Statement& statement) {
  statement.set_took(account.took);
  statement.set_age_ms(account.age_ms);
  statement.set_unsure(account.fates[static_cast<size_t>(count::Logged::Fate::kUnsure)]);
  for (const auto reason :
       {pb::Statement::OVERFLOW, pb::Statement::UNROUTABLE, pb::Statement::EXPIRED, pb::Statement::REFUSED}) {
    if (account.fates[reason] == 0) continue;
    pb::Statement::LossNote& note = *statement.add_notes();
    note.set_reason(reason);
    note.set_count(account.fates[reason]);
  }
}

bool saw_full(const control::Context& context, const Subject& subject, const verdict::Statement& upstream) {
  const link::Neighbor* link = context.links.find(upstream.signer());
  const MeshTime stamped = wire::nearest(subject.header.time, context.clock.packet_time());
  const Instant dropped = context.clock.instant_of_packet_time(stamped) + upstream.says.age_ms() * 1ms;
  // Of a route header from the future, or of several packets under one route header, the moment of the drop is not
  // known.
  const Duration doubt = upstream.says.took() == 1 && upstream.says.age_ms() > 0 ? 0s : 2 * limits::kLifetime;
  return link && link->link()->time_full(dropped - kFullBefore - doubt, dropped + kFullAfter + doubt) > 0s;
}

}  // namespace

std::optional<Subject> Subject::read(pb::Question question, Bytes bytes, RouterId router) {
  const auto header = wire::RouteHeader::parse(bytes);
  if (!header || !header->route.is_simple() || !header->route.position_of(router)) return std::nullopt;
  Subject subject{question, bytes, *header, wire::Packet::parse(bytes), header->route.copy()};
  const bool is_bare_header = bytes.size() == header->bytes.size();
  const bool fits_question = (question == pb::MISSING && is_bare_header) || (question == pb::SURPLUS && subject.packet);
  if (!fits_question) return std::nullopt;
  if (question == pb::SURPLUS) std::ranges::reverse(subject.trail);
  subject.hop = std::ranges::find(subject.trail, router) - subject.trail.begin();
  return subject;
}

pb::Statement testify(const control::Context& context, const Subject& subject, const boundary::LookupResult& found,
                      const verdict::Statement* previous) {
  const wire::RouteView& route = subject.header.route;
  const size_t position = subject.position();
  const count::Logged& account = found.logged;

  pb::Statement statement;
  statement.set_signer(number(context.self.id()));
  statement.set_generation(context.self.certificate.generation);
  statement.set_boot(static_cast<uint64_t>(context.self.boot));
  statement.set_question(subject.question);
  statement.set_subject(std::string(as_text(crypto::sha256(subject.bytes))));
  if (previous) statement.set_after(wire::digest_of(previous->envelope));
  enter(account, statement);
  if (position > 0) describe(route[position - 1], found.upstream_boot, account.blind, *statement.mutable_upstream());
  if (previous && subject.question == pb::MISSING) {
    statement.mutable_upstream()->set_saw_full(saw_full(context, subject, *previous));
  }
  if (position + 1 == route.size()) {
    statement.set_delivered(account.others());
    return statement;
  }
  const bool can_contradict = subject.question == pb::SURPLUS || (account.others() > 0 && !found.may_be_held);
  const bool is_blind = found.is_blind_downstream || (can_contradict && found.is_in_doubt);
  describe(route[position + 1], found.downstream_boot, account.is_void || is_blind, *statement.mutable_downstream());
  if (account.others() > 0 && found.may_be_held) {
    statement.set_unsure(statement.unsure() + account.others());
    statement.set_busy(subject.question == pb::MISSING);  // it may yet arrive, so the link must not be judged
  } else {
    statement.set_passed(account.others());
  }
  return statement;
}

}  // namespace tallymesh::audit
