#include "control/audit/tracer.h"

#include "boundary/long_routes.h"
#include "control/routing/paths.h"

namespace tallymesh::audit {
namespace {

using verdict::Statement;
using Search = boundary::Lookup::Search;

constexpr Duration kShortestSettling = limits::kTraceHopWait / 2;
constexpr Duration kLongestSettling = limits::kTraceHopWait * 4 / 5;  // the router behind must not give up meanwhile
constexpr Duration kFollowUpTime = 3s;  // accusations that come further apart would wait in vain
constexpr double kServedPerSecond = 2 * limits::kTracesPerSecond;  // for each asker

// For a packet that is in flight to get its ACK.
Duration settling_time(Duration round_trip) {
  return std::clamp(limits::kQueueTime + round_trip + limits::kAckDelay, kShortestSettling, kLongestSettling);
}

// Of a packet that we stamped and handed to it ourselves, though it tells us that our clocks agree. No third router has
// a part in that. A liar that has lured us to a false time gives itself away so, long before any summary is due.
bool denies_our_time(const pb::Statement& neighbor) {
  return neighbor.upstream().blind() || neighbor.age_ms() * 1ms > limits::kLifetime + limits::kLargestSkew;
}

// Each router waits longer than the next, so the one nearest to a silence gives up first. Far from the trail's end that
// is only by two polls and the link's round trip, or the asker would have forgotten its case before the answer came.
Duration wait_for_testimony(const routing::Topology& topology, std::span<const RouterId> rest) {
  constexpr Duration kTwoPolls = 80ms;
  Duration wait{};
  for (; rest.size() > routing::kShortRoute; rest = rest.subspan(1))
    wait += std::min(kTwoPolls + 2 * routing::wire_time(topology, rest[0], rest[1]), limits::kTraceHopWait);
  return wait + limits::kTraceHopWait * (std::ssize(rest) - 1);
}

}  // namespace

void Tracer::ask(pb::Question question, Bytes bytes, bool is_lone) {
  const auto subject = Subject::read(question, bytes, context_.self.id());
  if (!subject || subject->hop != 0 || context_.summaries_only) return;
  const auto pause = pauses_.find({subject->trail.back(), is_lone});
  if (question == pb::MISSING && pause != pauses_.end()) {
    if (context_.clock.now() < pause->second.until) return;
    pause->second.until = context_.clock.now() + pause->second.length;
  }
  ++context_.counters.traces;
  answer(*subject, look_up(*subject, Search::kOnce), {true, contradicted_.contains(subject->trail.back()), is_lone},
         std::nullopt, nullptr);
}

Instant Tracer::next_question(RouterId egress, bool is_lone) const {
  const auto pause = pauses_.find({egress, is_lone});
  return pause == pauses_.end() ? Instant::never() : pause->second.until;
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
  const bool is_paid_for = admit(*subject, trace.opening());
  const bool may_wait = is_paid_for && subject->question == pb::MISSING;
  const auto found = look_up(*subject, may_wait ? Search::kUntilLeft : is_paid_for ? Search::kOnce : Search::kNone);
  if (may_wait && found.may_be_held) {
    const Instant until = context_.clock.now() + settling_time(found.round_trip);
    waiting_.push_back({trace.subject(), std::move(*previous), trace.opening(), until, trace.follows_up()});
  } else {
    answer(*subject, found, {is_paid_for, trace.follows_up()}, std::move(previous), &trace.opening());
  }
  return is_paid_for;
}

bool Tracer::reject(Reject reason) {
  context_.counters.count(reason);
  return false;
}

// A packet that was held up on its way here may be in our queue just as the question comes. Answering "busy" at once
// would let whoever held it up draw the asker's suspicion onto us.
void Tracer::answer_waiting() {
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    const auto subject = Subject::read(pb::MISSING, as_bytes(waiting.subject), context_.self.id());
    if (!subject) continue;
    const bool may_search = budget_of(subject->trail.front()).has_room(context_.clock.now());
    const bool may_wait = context_.clock.now() < waiting.until;
    if (may_wait && !may_search) {
      waiting_.push_back(std::move(waiting));
      continue;
    }
    const auto found = look_up(*subject, may_wait ? Search::kUntilLeft : may_search ? Search::kOnce : Search::kNone);
    if (may_wait && found.may_be_held) {
      waiting_.push_back(std::move(waiting));
    } else {
      answer(*subject, found, {true, waiting.follows_up}, std::move(waiting.previous), &waiting.opening);
    }
  }
}

std::optional<Statement> Tracer::believe(const pb::Signed& envelope, RouterId signer) const {
  const wire::Certificate* certificate = context_.topology.certificate(signer);
  auto statement = Statement::read(envelope);
  return certificate && statement && statement->is_signed_by(*certificate) ? statement : std::nullopt;
}

Instant Tracer::stamped(const Subject& subject) const {
  return context_.clock.instant_of_packet_time(wire::nearest(subject.header.time, context_.clock.packet_time()));
}

// Whether the asker's budget pays for passing the question on.
bool Tracer::admit(const Subject& subject, const pb::Signed& opening) {
  const Duration age = context_.clock.now() - stamped(subject);
  const std::string digest = wire::digest_of(opening);
  if (age <= -limits::kLifetime || age >= context_.trace_age() + limits::kLogSlack / 2 || served_.contains(digest) ||
      !budget_of(subject.trail.front()).take(context_.clock.now(), limits::traces_worth(subject.trail.size()))) {
    return false;
  }
  served_[digest] = context_.clock.now();
  return true;
}

// A router on the way can save up a correct asker's questions for as long as they are recent, and pass them on at once.
TokenBucket Tracer::new_budget() const {
  return {kServedPerSecond, kServedPerSecond * seconds(context_.trace_age() + limits::kLogSlack + limits::kLifetime)};
}

TokenBucket& Tracer::budget_of(RouterId asker) { return askers_.try_emplace(asker, new_budget()).first->second; }

// One ingress can make every egress ask where its junk came from, and those questions meet on their way back. So they
// share a budget for each link. That hides nothing: whoever forges packets can as well ignore the question, and is
// left to the summaries either way.
bool Tracer::has_room_ahead(const Subject& subject) {
  if (subject.question != pb::SURPLUS || subject.hop == 0) return true;
  TokenBucket& budget = surplus_.try_emplace(subject.trail[subject.hop + 1], new_budget()).first->second;
  return budget.take(context_.clock.now(), limits::traces_worth(subject.trail.size()));
}

// To look at a window's worth of frames costs about as much as a trace.
boundary::LookupResult Tracer::look_up(const Subject& subject, Search search) {
  const wire::Packet* packet = subject.packet ? &*subject.packet : nullptr;
  const auto found = context_.counts->look_up({subject.bytes, subject.header, packet, subject.position(), search});
  if (search != Search::kNone)
    budget_of(subject.trail.front()).spend(static_cast<double>(found.searched) / limits::kWindowDatagrams);
  return found;
}

void Tracer::answer(const Subject& subject, const boundary::LookupResult& found, Standing standing,
                    std::optional<Statement> previous, const pb::Signed* opening) {
  pb::Statement says = testify(context_, subject, found, previous ? &*previous : nullptr);
  // Or a second question about one route header would pass for a replay.
  if (!previous) says.set_after(std::to_string(context_.counters.traces));
  const bool has_next = subject.hop + 1 < subject.trail.size();
  if (has_next && leads_on(says) && !(standing.is_paid_for && has_room_ahead(subject))) says.set_busy(true);
  if (edit_) edit_(subject.bytes, says);

  Open open{.trail = subject.trail,
            .hop = subject.hop,
            .stamped = stamped(subject),
            .deadline = context_.clock.now() +
                        wait_for_testimony(context_.topology, std::span(subject.trail).subspan(subject.hop)),
            .follows_up = standing.follows_up,
            .is_lone = standing.is_lone};
  if (previous) open.statements.push_back(std::move(*previous));
  open.statements.push_back({says, wire::sign(says, context_.self.key)});
  has_next&& leads_on(says) && !says.busy() ? pass_on(subject, std::move(open), opening) : conclude(open);
}

void Tracer::pass_on(const Subject& subject, Open open, const pb::Signed* opening) {
  const Statement& own = open.statements.back();
  pb::Control message;
  pb::Trace& trace = *message.mutable_trace();
  trace.set_question(subject.question);
  trace.set_follows_up(open.follows_up);
  trace.set_subject(std::string(as_text(subject.bytes)));
  *trace.mutable_statement() = own.envelope;
  *trace.mutable_opening() = opening ? Statement::read(*opening).value_or(own).envelope : own.envelope;
  if (!context_.links.send(subject.trail[subject.hop + 1], message, {subject.trail.front()})) return conclude(open);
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
  const size_t believed = open.statements.size();
  for (const pb::Signed& envelope : testimony.statements()) {
    const bool fits = open.statements.size() < open.signers().size() &&
                      envelope.signature().size() == open.statements.back().envelope.signature().size();
    auto statement = fits ? Statement::read(envelope) : std::nullopt;
    if (!statement || !verdict::follows(open.statements.back(), *statement)) {
      context_.counters.count(Reject::kBadSignature);
      break;
    }
    open.statements.push_back(std::move(*statement));
  }
  if (must_check_all(open, believed)) cut_at_first_forgery(open, believed);
  conclude(open);
  return true;
}

// A contradiction stands whatever else is forged, and no router acts on anything else beside it. Without one, only the
// asker acts.
bool Tracer::must_check_all(const Open& open, size_t from) const {
  const auto is_forged = [&](const Statement& statement) {
    const size_t place = &statement - open.statements.data();
    return place >= from && !believe(statement.envelope, open.signers()[place]);
  };
  const auto contradictions = contradictions_in(open.statements);
  if (contradictions.empty()) return open.hop == 0;
  return std::ranges::any_of(contradictions,
                             [&](auto statements) { return std::ranges::any_of(statements, is_forged); });
}

void Tracer::cut_at_first_forgery(Open& open, size_t from) {
  for (size_t place = from; place < open.statements.size(); ++place) {
    if (believe(open.statements[place].envelope, open.signers()[place])) continue;
    context_.counters.count(Reject::kBadSignature);
    open.statements.resize(place);
  }
}

void Tracer::poll() {
  answer_waiting();
  const Instant now = context_.clock.now();
  std::erase_if(served_, [&](const auto& entry) { return now - entry.second > 2 * context_.trace_age(); });
  std::erase_if(pauses_, [&](const auto& entry) { return now - entry.second.until > limits::kShortProbation; });
  std::erase_if(contradicted_, [&](const auto& entry) { return now - entry.second > kFollowUpTime; });
  std::erase_if(open_, [&](const auto& entry) {
    // If the deadline passed while this router was stalled, the silence may have been its own.
    if (entry.second.deadline <= now && now - entry.second.deadline < limits::kStall) {
      on_silence_(std::span(entry.second.trail).subspan(entry.second.hop));
      conclude(entry.second);
    }
    return entry.second.deadline <= now;
  });
}

void Tracer::conclude(const Open& open) {
  const auto contradictions = contradictions_in(open.statements);
  if (open.hop == 0 && !contradictions.empty()) refund(open);
  for (const auto& statements : contradictions) accuse(statements, open.follows_up);
  if (open.hop == 0) return tell_asker(open, contradictions);
  pb::Control message;
  pb::Testimony& testimony = *message.mutable_testimony();
  testimony.set_after(wire::digest_of(open.statements.front().envelope));
  for (const Statement& statement : std::span(open.statements).subspan(1)) {
    *testimony.add_statements() = statement.envelope;
  }
  context_.links.send(open.trail[open.hop - 1], message, {open.trail.front()});
}

// Short traces come quickly enough at their price.
void Tracer::refund(const Open& open) {
  const double worth = limits::traces_worth(open.trail.size());
  if (worth > 1 && !context_.ledger.excluded().bars(open.trail) && !context_.ledger.has_gathered_on(open.trail))
    refunds_[open.statements.front().says.question() == pb::SURPLUS] += worth;
}

void Tracer::accuse(std::span<const Statement> statements, bool follows_up) {
  pb::Record record;
  record.set_epoch(context_.ledger.next_epoch());
  for (const Statement& statement : statements) {
    *record.mutable_accusation()->add_statements() = statement.envelope;
    *record.mutable_accusation()->add_certificates() = context_.topology.certificate(statement.signer())->envelope;
  }
  follows_up ? context_.ledger.gather(record) : void(context_.ledger.submit(record, context_.self.id()));
}

// An egress can call any packet missing, to every ingress at once, and its traffic cannot leave it. So the pause
// between questions doubles with each packet that turns out to have been handed to it. A contradiction ends the pause.
void Tracer::pace(const Open& open, bool has_contradiction) {
  const size_t last_hop = open.trail.size() - 2;
  if (has_contradiction) {
    for (const bool is_lone : {false, true}) pauses_.erase({open.trail.back(), is_lone});
    return;
  }
  if (last_hop >= open.statements.size()) return;
  const pb::Statement& last = open.statements[last_hop].says;
  if (last.passed() == 0 && last.unsure() == 0) return;
  Pause& pause =
      pauses_.try_emplace({open.trail.back(), open.is_lone}, Pause{.until = context_.clock.now()}).first->second;
  pause.length = std::clamp(2 * pause.length, limits::kTraceSpacing, limits::kLongestTracePause);
}

// An excuse only moves the asker's own traffic. Whether it is made too often is for the segments' summaries to show.
void Tracer::tell_asker(const Open& open, std::span<const std::span<const Statement>> contradictions) {
  if (!contradictions.empty()) contradicted_[open.trail.back()] = context_.clock.now();
  if (open.statements.front().says.question() != pb::MISSING) return;
  pace(open, !contradictions.empty());
  if (!contradictions.empty()) {
    const size_t hop = std::min<size_t>(contradictions.front().data() - open.statements.data(), open.trail.size() - 2);
    on_loss_(open.statements.front().says, hop, true);
    return on_trouble_(open.trail, hop, true, "signed statements contradict each other");
  }
  const bool is_refusable = context_.refusal_of(open.trail) || context_.is_newly_certified(open.trail);
  const auto excuse = first_excuse(open.statements, open.trail, [&](RouterId a, RouterId b) {
    return LinkFacts{context_.is_steady_since(a, b, open.stamped),
                     context_.is_steady_since(a, b, open.stamped - limits::kSettling),
                     routing::capacity_of(context_.topology, a, b) > 0, is_refusable};
  });
  if (!excuse) return;
  // Silence or delay shows no loss.
  if (excuse->hop + 1 < open.statements.size() && !leads_on(open.statements[excuse->hop + 1].says))
    on_loss_(open.statements.front().says, excuse->hop, false);
  const link::Overload& overload = context_.links.overload();
  if (overload.had(link::kLagging, open.stamped) || overload.has(link::kPaused))
    return;  // the slowness may have been our own
  on_trouble_(open.trail, excuse->hop, false, excuse->why);
  if (excuse->hop == 0 && open.statements.size() > 1 && denies_our_time(open.statements[1].says)) {
    penalty_.report({open.trail[0], open.trail[1]}, Offence::kSomeLoss, open.stamped);
    denials_[open.trail[1]] = open.stamped;
  }
}

// One long pause can look the same, so a verdict takes three. But the clock vote need not wait for it: to leave a
// neighbour out of that gives it no power that it lacks, since it could take its links down.
bool Tracer::has_denied_our_time(RouterId neighbor) const {
  const auto denial = denials_.find(neighbor);
  return denial != denials_.end() && context_.clock.now() - denial->second < limits::kShortProbation &&
         context_.is_steady_since(context_.self.id(), neighbor, denial->second);
}

}  // namespace tallymesh::audit
