#include "audit/tracer.h"

#include "routing/paths.h"

namespace tallymesh::audit {
namespace {

using verdict::Statement;

constexpr Duration kSettleWait = limits::kTraceHopWait / 2;
constexpr Duration kRelayTime = 1s;  // by then a neighbour has had any advertisement that we hold
static_assert(kRelayTime < 2 * limits::kPatiencePerHop);
constexpr size_t kMostWaiting = 64;
const Budget kPerAsker(2 * limits::kTracesPerSecond, 6 * limits::kTracesPerSecond);

}  // namespace

void Tracer::ask(pb::Question question, Bytes bytes) {
  const auto subject = Subject::read(question, bytes, context_.self.id());
  if (!subject || subject->hop != 0) return;
  ++context_.counters.traces;
  answer(*subject, std::nullopt, nullptr);
}

bool Tracer::on_trace(RouterId from, const pb::Trace& trace) {
  const auto subject = Subject::read(trace.question(), as_bytes(trace.subject()), context_.self.id());
  if (!subject || subject->bytes.size() > UINT16_MAX) return reject(Reject::kMalformed);
  if (subject->hop == 0 || subject->trail[subject->hop - 1] != from) return reject(Reject::kOffRoute);
  const crypto::Digest digest = crypto::sha256(subject->bytes);
  const auto is_about_it = [&](const std::optional<Statement>& statement) {
    return statement && statement->says.question() == subject->question && statement->says.subject() == as_text(digest);
  };
  auto previous = believe(trace.statement(), from);
  if (!previous || !is_about_it(previous) || !is_about_it(believe(trace.opening(), subject->trail.front()))) {
    return reject(Reject::kBadSignature);
  }
  if (!is_in_flight(context_, *subject) || waiting_.size() >= kMostWaiting) {
    return answer(*subject, std::move(previous), &trace.opening());
  }
  waiting_.push_back({trace.subject(), std::move(*previous), trace.opening(), context_.clock.now() + kSettleWait});
  return false;
}

bool Tracer::reject(Reject reason) {
  context_.counters.count(reason);
  return false;
}

// A packet that was held up on its way here may be in our queue just as the question comes. Answering "busy" at once
// would let whoever held it up make us look evasive.
void Tracer::answer_waiting() {
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    const auto subject = Subject::read(pb::MISSING, as_bytes(waiting.subject), context_.self.id());
    if (!subject) continue;
    if (context_.clock.now() < waiting.until && is_in_flight(context_, *subject)) {
      waiting_.push_back(std::move(waiting));
    } else {
      answer(*subject, std::move(waiting.previous), &waiting.opening);
    }
  }
}

std::optional<Statement> Tracer::believe(const pb::Signed& envelope, RouterId signer) const {
  const wire::Certificate* certificate = context_.topology.certificate(signer);
  auto statement = Statement::read(envelope);
  return certificate && statement && statement->is_signed_by(*certificate) ? statement : std::nullopt;
}

bool Tracer::charge_asker(const pb::Signed& opening, const Route& trail) {
  const Instant now = context_.clock.now();
  const std::string digest = wire::digest_of(opening);
  Budget& budget = askers_.try_emplace(trail.front(), kPerAsker).first->second;
  if (served_.contains(digest) || !budget.take(now, limits::traces_worth(trail.size()))) return false;
  served_[digest] = now;
  return true;
}

bool Tracer::answer(const Subject& subject, std::optional<Statement> previous, const pb::Signed* opening) {
  const Clock& clock = context_.clock;
  const Instant stamped = clock.instant_of(wire::nearest(subject.stamp.time, clock.mesh()));
  const Duration age = clock.now() - stamped;
  const bool is_recent = age > -limits::kLifetime && age < context_.trace_age() + limits::kLogSlack / 2;

  pb::Statement says = testify(context_, log_, subject, previous ? &*previous : nullptr);
  // Or a second question about one stamp would pass for a replay, and the silence that it gets for an excuse.
  if (!previous) says.set_after(std::to_string(context_.counters.traces));
  const bool is_replay = opening && served_.contains(wire::digest_of(*opening));
  const bool is_plain = !is_replay && age < context_.trace_age() && says.took() == 1;
  const bool has_next = subject.hop + 1 < subject.trail.size();
  const bool is_paid_for = !opening || (is_recent && charge_asker(*opening, subject.trail));
  if (has_next && leads_on(says) && !is_paid_for) says.set_busy(true);
  if (edit_) edit_(subject.bytes, says);

  Open open{.trail = subject.trail,
            .hop = subject.hop,
            .occasion = stamped + says.age_ms() * 1ms,
            .is_recent = is_recent,
            .is_plain = is_plain,
            .deadline = clock.now() + limits::kTraceHopWait * (subject.trail.size() - 1 - subject.hop)};
  if (previous) open.statements.push_back(std::move(*previous));
  open.statements.push_back({says, wire::sign(says, context_.self.key)});
  has_next&& leads_on(says) && !says.busy() ? pass_on(subject, std::move(open), opening) : conclude(open);
  return is_paid_for;
}

void Tracer::pass_on(const Subject& subject, Open open, const pb::Signed* opening) {
  const Statement& own = open.statements.back();
  pb::Control message;
  pb::Trace& trace = *message.mutable_trace();
  trace.set_question(subject.question);
  trace.set_subject(std::string(as_text(subject.bytes)));
  *trace.mutable_statement() = own.envelope;
  *trace.mutable_opening() = opening ? Statement::read(*opening).value_or(own).envelope : own.envelope;
  if (!context_.links.send(subject.trail[subject.hop + 1], message)) return conclude(open);
  std::string digest = wire::digest_of(own.envelope);
  open_.emplace(std::move(digest), std::move(open));
}

// The chain is cut before the first bad statement: invalid is missing, and counts as silence.
bool Tracer::on_testimony(RouterId from, const pb::Testimony& testimony) {
  const auto found = open_.find(testimony.after());
  if (found == open_.end() || found->second.trail[found->second.hop + 1] != from) {
    return reject(Reject::kUnexpected);
  }
  Open open = std::move(open_.extract(found).mapped());
  for (const pb::Signed& envelope : testimony.statements()) {
    const size_t place = open.statements.size();
    auto statement = place < open.signers().size() ? believe(envelope, open.signers()[place]) : std::nullopt;
    if (!statement || !verdict::follows(open.statements.back(), *statement)) {
      context_.counters.count(Reject::kBadSignature);
      break;
    }
    open.statements.push_back(std::move(*statement));
  }
  conclude(open);
  return true;
}

void Tracer::poll() {
  answer_waiting();
  reconsider();
  const Instant now = context_.clock.now();
  std::erase_if(served_, [&](const auto& entry) { return now - entry.second > 2 * context_.trace_age(); });
  std::erase_if(open_, [&](const auto& entry) {
    // If the deadline passed while this router was stalled, the silence may have been its own.
    if (entry.second.deadline <= now && now - entry.second.deadline < limits::kStall) conclude(entry.second);
    return entry.second.deadline <= now;
  });
}

// A link that has been up at any moment since the trace was concluded does not count as down.
Findings Tracer::judge_as_of(const Open& open, Instant concluded) const {
  const Instant since = open.occasion - limits::kSettling;
  Findings findings = judge(open.statements, open.signers(), [&](RouterId a, RouterId b) {
    return LinkFacts{context_.is_steady_since(a, b, since) || context_.topology.has_flickered(a, b, concluded, since),
                     routing::capacity_of(context_.topology, a, b) > 0};
  });
  // Contradictions count whatever the load.
  if (context_.links.strain().was_overloaded_since(open.occasion - limits::kOverloadMemory)) findings.excuses.clear();
  return findings;
}

// A router can say that its link is down just while we judge, and take it back before we have relayed it. Those behind
// us would then count an excuse that we let pass, and take us for its accomplice.
void Tracer::reconsider() {
  for (; !excused_.empty() && excused_.front().first + kRelayTime <= context_.clock.now(); excused_.pop_front()) {
    const auto& [concluded, open] = excused_.front();
    hold_excuses(open, judge_as_of(open, concluded), kRelayTime);
  }
}

void Tracer::conclude(const Open& open) {
  const Findings findings = judge_as_of(open, Instant::max());
  for (const auto& statements : findings.accusations) accuse(statements);
  if (open.is_recent) hold_excuses(open, findings);
  const auto is_down = [&](RouterId a, RouterId b) { return !context_.topology.is_up(a, b); };
  if (open.is_recent && any_hop(open.signers(), is_down)) excused_.emplace_back(context_.clock.now(), open);
  if (open.hop == 0) return tell_asker(open, findings);
  pb::Control message;
  pb::Testimony& testimony = *message.mutable_testimony();
  testimony.set_after(wire::digest_of(open.statements.front().envelope));
  for (const Statement& statement : std::span(open.statements).subspan(1)) {
    *testimony.add_statements() = statement.envelope;
  }
  context_.links.send(open.trail[open.hop - 1], message);
}

void Tracer::accuse(std::span<const Statement> statements) {
  pb::Record record;
  record.set_epoch(context_.ledger.next_epoch());
  for (const Statement& statement : statements) {
    *record.mutable_accusation()->add_statements() = statement.envelope;
    *record.mutable_accusation()->add_certificates() = context_.topology.certificate(statement.signer())->envelope;
  }
  context_.ledger.submit(record, context_.self.id());
}

// Against the link that the question came by, and against the next link for the first excuse beyond it.
void Tracer::hold_excuses(const Open& open, const Findings& findings, Duration waited) {
  const auto signers = open.signers();
  for (const Excuse& excuse : findings.excuses) {
    // One faulty router on the way could otherwise provoke it in the names of many correct askers.
    if (excuse.may_be_provoked && !open.is_plain) return;
    if (excuse.may_be_provoked && !excuses_.is_beyond_provoking(signers[excuse.hop], open.trail.front())) return;
    if (excuse.hop < open.own()) {
      excuses_.hold_against(std::array{signers[1], signers[0]}, open.occasion, excuse.why);
    } else {
      return excuses_.hold_against(signers.subspan(open.own(), excuse.hop - open.own() + 2), open.occasion, excuse.why,
                                   waited);
    }
  }
}

void Tracer::tell_asker(const Open& open, const Findings& findings) const {
  if (open.statements.front().says.question() != pb::MISSING) return;
  if (!findings.accusations.empty()) {
    const size_t hop = findings.accusations.front().data() - open.statements.data();
    on_trouble_(open.trail, std::min(hop, open.trail.size() - 2), kContradiction);
  } else if (!findings.excuses.empty()) {
    on_trouble_(open.trail, findings.excuses.front().hop, findings.excuses.front().why);
  }
}

}  // namespace tallymesh::audit
