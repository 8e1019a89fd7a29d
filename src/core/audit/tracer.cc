#include "audit/tracer.h"

#include "routing/paths.h"

namespace tallymesh::audit {
namespace {

using verdict::Statement;

constexpr Duration kShortestSettling = limits::kTraceHopWait / 2;
constexpr Duration kLongestSettling = limits::kTraceHopWait * 4 / 5;  // the router behind must not give up meanwhile
constexpr Duration kAgeingPerHop = limits::kLargestSkew + kLongestSettling;
constexpr Duration kRelayTime = 1s;  // by then a neighbour has had any advertisement that we hold
static_assert(kRelayTime < 2 * limits::kPatiencePerHop);
constexpr double kServedPerSecond = 2 * limits::kTracesPerSecond;  // for each asker

}  // namespace

void Tracer::ask(pb::Question question, Bytes bytes) {
  const auto subject = Subject::read(question, bytes, context_.self.id());
  if (!subject || subject->hop != 0 || context_.summaries_only) return;
  ++context_.counters.traces;
  answer(*subject, admit(*subject, nullptr), std::nullopt, nullptr);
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
  const Standing standing = admit(*subject, &trace);
  if (standing.is_paid_for && is_in_flight(context_, *subject)) {
    const Instant until = context_.clock.now() + settling_time(*subject);
    waiting_.push_back({trace.subject(), std::move(*previous), trace.opening(), standing, until});
  } else {
    answer(*subject, standing, std::move(previous), &trace.opening());
  }
  return standing.is_paid_for;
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
      answer(*subject, waiting.standing, std::move(waiting.previous), &waiting.opening);
    }
  }
}

std::optional<Statement> Tracer::believe(const pb::Signed& envelope, RouterId signer) const {
  const wire::Certificate* certificate = context_.topology.certificate(signer);
  auto statement = Statement::read(envelope);
  return certificate && statement && statement->is_signed_by(*certificate) ? statement : std::nullopt;
}

Instant Tracer::stamped(const Subject& subject) const {
  return context_.clock.instant_of(wire::nearest(subject.stamp.time, context_.clock.mesh()));
}

Tracer::Standing Tracer::admit(const Subject& subject, const pb::Trace* trace) {
  Standing standing{context_.clock.now() - stamped(subject)};
  standing.is_recent = standing.age > -limits::kLifetime && standing.age < context_.trace_age() + limits::kLogSlack / 2;
  if (!trace) return standing;
  standing.watched = std::min<uint32_t>(trace->watched(), context_.self.certificate.max_adjacent);
  const std::string digest = wire::digest_of(trace->opening());
  standing.is_replay = served_.contains(digest);
  standing.is_paid_for =
      standing.is_recent && !standing.is_replay && charge_asker(subject.trail.front(), subject.trail.size());
  if (standing.is_paid_for) served_[digest] = context_.clock.now();
  return standing;
}

// A router on the way can save up a correct asker's questions for as long as they are recent, and pass them on at once.
bool Tracer::charge_asker(RouterId asker, size_t routers) {
  const double burst = kServedPerSecond * seconds(context_.trace_age() + limits::kLogSlack + limits::kLifetime);
  Budget& budget = askers_.try_emplace(asker, kServedPerSecond, burst).first->second;
  return budget.take(context_.clock.now(), limits::traces_worth(routers));
}

// For a packet that is in flight to get its receipt.
Duration Tracer::settling_time(const Subject& subject) const {
  const Duration round_trip = context_.links.find(subject.trail[subject.hop + 1])->session()->round_trip();
  return std::clamp(limits::kQueueTime + round_trip + limits::kReceiptDelay, kShortestSettling, kLongestSettling);
}

void Tracer::answer(const Subject& subject, Standing standing, std::optional<Statement> previous,
                    const pb::Signed* opening) {
  pb::Statement says = testify(context_, log_, subject, previous ? &*previous : nullptr);
  // Or a second question about one stamp would pass for a replay, and the silence that it gets for an excuse.
  if (!previous) says.set_after(std::to_string(context_.counters.traces));
  const bool has_next = subject.hop + 1 < subject.trail.size();
  if (has_next && leads_on(says) && !standing.is_paid_for) says.set_busy(true);
  if (edit_) edit_(subject.bytes, says);

  Open open{.trail = subject.trail,
            .hop = subject.hop,
            .occasion = {stamped(subject), stamped(subject) + says.age_ms() * 1ms},
            .standing = standing,
            .deadline = context_.clock.now() + limits::kTraceHopWait * (subject.trail.size() - 1 - subject.hop),
            .is_reserved = subject.stamp.traffic_class() == wire::Class::kReserved};
  if (previous) open.statements.push_back(std::move(*previous));
  open.statements.push_back({says, wire::sign(says, context_.self.key)});
  has_next&& leads_on(says) && !says.busy() ? pass_on(subject, std::move(open), opening) : conclude(open);
}

void Tracer::pass_on(const Subject& subject, Open open, const pb::Signed* opening) {
  const Statement& own = open.statements.back();
  pb::Control message;
  pb::Trace& trace = *message.mutable_trace();
  trace.set_question(subject.question);
  trace.set_subject(std::string(as_text(subject.bytes)));
  *trace.mutable_statement() = own.envelope;
  *trace.mutable_opening() = opening ? Statement::read(*opening).value_or(own).envelope : own.envelope;
  trace.set_watched(was_overloaded(open) ? std::max(open.standing.watched, 1U) - 1
                                         : context_.self.certificate.max_adjacent);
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

bool Tracer::was_overloaded(const Open& open) const {
  return context_.links.strain().was_overloaded_since(open.occasion.arrived - limits::kOverloadMemory);
}

// An overload has an edge, and f liars beside one router that lags can make one. A router beyond it would take us for
// an accomplice of what we forgive. So we count what it counts, unless the slowness may be our own.
void Tracer::forgive(const Open& open, std::vector<Excuse>& excuses) const {
  const bool has_lagged = context_.links.strain().has_lagged_since(open.occasion.arrived - limits::kOverloadMemory);
  std::erase_if(excuses, [&](const Excuse& excuse) {
    return has_lagged || excuse.hop < open.own() || excuse.hop >= open.own() + open.standing.watched;
  });
}

// A link that has been up at any moment since the trace was concluded does not count as down.
Findings Tracer::judge_as_of(const Open& open, Instant concluded) const {
  const Instant since = open.occasion.arrived - limits::kSettling;
  const bool is_refusable = context_.refusal_of(open.trail).has_value();
  Findings findings = judge(open.statements, open.signers(), [&](RouterId a, RouterId b) {
    return LinkFacts{context_.is_steady_since(a, b, since) || context_.topology.has_flickered(a, b, concluded, since),
                     !open.is_reserved && routing::capacity_of(context_.topology, a, b) > 0, is_refusable};
  });
  // Contradictions count whatever the load.
  if (was_overloaded(open)) forgive(open, findings.excuses);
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
  if (open.standing.is_recent) hold_excuses(open, findings);
  const auto is_down = [&](RouterId a, RouterId b) { return !context_.topology.is_up(a, b); };
  if (open.standing.is_recent && any_hop(open.signers(), is_down)) excused_.emplace_back(context_.clock.now(), open);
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

// As a correct asker's question comes through correct routers: once, in time, and about one packet, as several could be
// kept in flight. It must still be in time at the routers that are nearer to the excuse, or they would not count it.
bool Tracer::is_plain(const Open& open, size_t links_beyond) const {
  const pb::Statement& own = open.statements[open.own()].says;
  const bool is_one_packet = own.question() == pb::SURPLUS ? own.took() > 0 : own.took() == 1;
  const Duration age = open.standing.age + kAgeingPerHop * static_cast<int64_t>(links_beyond);
  return !open.standing.is_replay && age < context_.trace_age() && is_one_packet;
}

// Against the link that the question came by, and against the next link for the first excuse beyond it.
void Tracer::hold_excuses(const Open& open, const Findings& findings, Duration waited) {
  const auto signers = open.signers();
  for (const Excuse& excuse : findings.excuses) {
    // One faulty router on the way could otherwise provoke it in the names of many correct askers.
    if (excuse.may_be_provoked && !is_plain(open, excuse.hop - open.own())) return;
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
