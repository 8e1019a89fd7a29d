#include "control/audit/exchange.h"

#include <bit>
#include <numeric>

#include "base/invariant.h"
#include "base/segments.h"
#include "boundary/sample.h"
#include "control/audit/short_answer.h"
#include "control/routing/paths.h"

namespace tallymesh::audit {
namespace {

using count::Entry;
using count::Interval;
using count::Segment;
using count::Span;
using count::start_of;
using verdict::Summary;

Span span_of(const Summary& summary) { return {summary.says.first(), summary.says.first() + summary.says.intervals()}; }

uint32_t noted(const pb::Exchange& message, size_t position) {
  return std::cmp_less_equal(position, message.overflows_size()) ? message.overflows(static_cast<int>(position) - 1)
                                                                 : 0;
}

// Whether a link without a capacity has had one since. Its far end now has no meter to vouch by.
bool had_capacity(const routing::Topology& topology, RouterId a, RouterId b, Instant since) {
  const auto had_it = [&](RouterId end, RouterId to) {
    const auto& former = topology.node(end).former;
    return former && topology.has_new_certificate(end, since) && former->capacity_to(to) > 0;
  };
  return had_it(a, b) || had_it(b, a);
}

// The sessions that an interval's summaries cross must be older than this, or they are no evidence. The clock may have
// been slewed back once between taking a packet and the link's coming up.
MeshTime first_taken(Interval interval) {
  return start_of(interval) - limits::kLongestLifetime - limits::kSlewPerPeriod;
}

bool is_asking(std::span<const Entry> entries) {
  return std::ranges::any_of(entries, [](const Entry& entry) { return entry.questions > 0 && !entry.is_settled; });
}

// No packet of the span can still come, so it need be counted only once.
bool is_thin(const Segment& segment, Span span) {
  if (span.end != segment.thin_until && segment.packets(span) >= limits::kThinPackets) return false;
  segment.thin_until = span.end;
  return true;
}

uint64_t tag_of(const wire::PairKey& key, const pb::Signed& envelope, const std::string& sample) {
  return key.tag(as_bytes(wire::digest_of(envelope) + envelope.signature() + sample));
}

// False if the opening is no longer held: the other end's own has settled it.
bool restore_by(const Segment* segment, Summary& answer) {
  const auto opening = segment && segment->opening ? Summary::read(*segment->opening) : std::nullopt;
  if (!opening || opening->says.first() != answer.says.first()) return false;
  restore(answer, *opening);
  return true;
}

}  // namespace

void Exchange::poll() {
  if (turns_.due(context_.clock.now())) {
    resends_.clear();
    watchlist_.forget_old();
  }
  withheld_verdicts_.poll();
  keep_accounts();

  const uint64_t enough = context_.counters.summaries + limits::kOpeningsAtOnce;
  for (auto queue = due_.begin(); !due_.empty() && context_.counters.summaries < enough;) {
    if (queue == due_.end()) queue = due_.begin();
    const auto held = context_.counts.hold();
    Segment* segment = segment_counters_.find(queue->second.front());
    if (segment && std::exchange(segment->is_due, false) && due(*segment)) open(*segment);
    queue->second.pop_front();
    queue = queue->second.empty() ? due_.erase(queue) : std::next(queue);
  }
}

// A worker that runs apart forwards between two slices.
void Exchange::keep_accounts() {
  constexpr size_t kKeptInOneHold = 256;
  const size_t all = [this] {
    const auto held = context_.counts.hold();
    return accounts_.begin_poll();
  }();
  const size_t slice = context_.counts.is_apart() ? kKeptInOneHold : all;
  for (size_t kept = 0; kept < all; kept += slice) keep_accounts(std::min(slice, all - kept));
}

void Exchange::keep_accounts(size_t most) {
  const auto held = context_.counts.hold();
  for (Segment* segment : accounts_.keep(most)) {
    segment->is_answered = false;
    const auto span = segment->is_due ? std::nullopt : due(*segment);
    if (!span) continue;
    segment->is_due = true;
    due_[std::bit_width(segment->packets(*span)) / 3].push_back(segment->route);
  }
}

// An accused router may be harming all that it forwards, so its thin segments do not save up. Nor does one with a
// debit, a doubt or a recent burst. Nor, while this router has time to spare, one that is near the end of its
// allowance or on the watchlist, or the first interval after a restart, which has cost time already.
std::optional<Span> Exchange::due(const Segment& segment) const {
  const Interval end = count::interval_of(context_.clock.packet_time() - segment.opening_delay());
  const auto first = std::ranges::find(segment.entries, false, &Entry::is_settled);
  if (first == segment.entries.end() || first->interval >= end) return std::nullopt;
  if (context_.clock.now() < segment.next_question) return std::nullopt;
  Span span{first->interval, std::min(end, first->interval + Segment::kLongestSpan)};
  // What was written off for a stall would spoil the sums of the rest.
  const auto spoilt = std::ranges::find(first, segment.entries.end(), true, &Entry::is_settled);
  const bool is_cut = spoilt != segment.entries.end() && spoilt->interval < std::min(span.end, segment.stalled_until);
  if (is_cut) span.end = spoilt->interval;
  const auto is_accused = [&](RouterId router) { return context_.ledger.excluded().is_in_accusation(router); };
  const bool is_worth_it = is_cut || span.end - span.first >= limits::kThinIntervals || !is_thin(segment, span) ||
                           is_in_trouble(segment, span) || std::ranges::any_of(segment.route, is_accused) ||
                           (!context_.links.overload().has(link::kLagging) &&
                            (span.first <= segment_counters_.counted_from() ||
                             is_using_up_its_allowance(segment, span) || watchlist_.has(segment.route)));
  return is_worth_it ? std::optional(span) : std::nullopt;
}

void Exchange::open(Segment& segment) {
  accounts_.give_up(segment, delays_on(segment.route));
  const auto span = due(segment);
  if (!span) return;
  pb::Summary says = segment_counters_.summarise(segment, *span);
  const bool is_held = context_.links.summary_waits_since(segment.route[1], segment.route).has_value();
  bool is_overdue = false;
  for (Entry& entry : segment.entries_in(*span)) {
    is_overdue |= !entry.is_settled && entry.questions >= limits::kQuestions;
    entry.held += is_held;
    if (entry.questions++ > 0 || entry.is_doubted) says.set_blind(true);
  }
  segment.next_question = context_.clock.now() + limits::kSummaryRetry;
  segment.keep_busy(limits::kSummaryRetry / limits::kAccountTick + 1);
  const Summary opening =
      sign(segment.route, *span, std::move(says), count::Sample(segment, *span).for_opening(), is_overdue);
  if (!opening.says.blind()) segment.opening = std::make_unique<pb::Signed>(opening.envelope);
}

// Of our own queue we know better than the map does: a segment's turn may come soon, however long others wait.
Delays Exchange::delays_on(const Route& route) const {
  Delays delays{.is_own_admitted = admissions_.excuses(route.front())};
  const auto add = [&](RouterId from, RouterId to) {
    const Duration wait = backlogs_.wait_on(from, to);
    delays.elsewhere += wait;
    delays.is_admitted_elsewhere |= wait > 0s && admissions_.excuses(from);
  };
  for (size_t hop = 0; hop + 1 < route.size(); ++hop) {
    if (hop > 0) add(route[hop], route[hop + 1]);
    add(route[hop + 1], route[hop]);
  }
  return delays;
}

void Exchange::on_message(RouterId from, const pb::Exchange& message) {
  Counters& counters = context_.counters;
  backlogs_.on_arrival(from, message.ByteSizeLong());
  const Summary* summary = incoming_.read_anew(message.summary()) ? &incoming_ : nullptr;
  if (!summary || summary->says.intervals() > Segment::kLongestSpan) return counters.count(Reject::kMalformed);
  const Route route = summary->route();
  const size_t position = std::ranges::find(route, context_.self.id()) - route.begin();
  if (position == 0 || position == route.size() || route[position - 1] != from ||
      context_.refusal_of(route) == Drop::kBadRoute) {
    return counters.count(Reject::kOffRoute);
  }
  const auto held = context_.counts.hold();
  if (!is_covered(*summary, position)) return counters.count(Reject::kOutOfWindow);
  if (position + 1 < route.size()) return relay(*summary, position, message);
  if (is_short(*summary) && !restore_by(segment_counters_.find(reversed(route)), incoming_))
    return counters.count(Reject::kRepeated);
  const wire::PairKey* key = context_.counts->key_for(route.front());
  if (!key || tag_of(*key, summary->envelope, message.sample()) != message.tag())
    return counters.count(Reject::kBadTag);
  Segment* segment =
      summary->is_answer() ? segment_counters_.find(reversed(route)) : segment_counters_.find_or_admit(reversed(route));
  if (!segment) return counters.count(Reject::kUnexpected);
  if (!summary->is_answer() && std::exchange(segment->is_answered, true)) return counters.count(Reject::kRepeated);
  segment->keep_busy(1);
  if (summary->says.lossy()) withheld_verdicts_.on_told(segment->route);
  judge(*segment, *summary, message);
}

// Promise 1 rests on this: see the header.
bool Exchange::is_covered(const Summary& summary, size_t position) const {
  const Route route = summary.route();
  const Span span = span_of(summary);
  if (span.first >= span.end || span.end > segment_counters_.closed()) return false;
  if (summary.says.blind()) return true;
  const auto is_unbroken = [&](size_t place) {
    const link::Neighbor* link = context_.links.find(route[place]);
    return link && link->came_up_before(first_taken(span.first)) &&
           link->peer_generation() == summary.generation(place);
  };
  return summary.generation(position) == context_.self.certificate.generation &&
         (position == 0 || is_unbroken(position - 1)) && (position + 1 == route.size() || is_unbroken(position + 1));
}

// A neighbour's own openings have the smallest budget. Each later step has room for several neighbours' worth, so what
// a faulty router gets past its first correct neighbour crowds out nothing further on. And it can name
// only segments that hold itself, each a few times, so what it sends by many neighbours does not add up on one link.
void Exchange::relay(const Summary& summary, size_t position, const pb::Exchange& message) {
  const Route route = summary.route();
  const size_t step = position + summary.is_answer();
  const auto most = static_cast<double>(limits::kSegmentsPerLink << (2 * step));
  TokenBucket& budget =
      relayed_.try_emplace({route[position - 1], step}, most / seconds(2 * limits::kSummaryInterval), most)
          .first->second;
  if (!budget.take(context_.clock.now()) || ++resends_[{route, summary.is_answer()}] > Segment::kLongestSpan) {
    return context_.counters.count(Reject::kOverBudget);
  }
  pb::Exchange& onward = begin_message(summary, message.overdue());
  onward.set_tag(message.tag());
  onward.set_sample(message.sample());
  for (size_t place = 1; place < position; ++place) onward.add_overflows(noted(message, place));
  onward.add_overflows(context_.counts->overflow_of(reversed(route), span_of(summary)).all);
  if (std::ranges::max(onward.overflows()) == 0) onward.clear_overflows();
  confess(summary);
  for (size_t place = 1; place <= position; ++place) {
    if (noted(onward, place) == 0) continue;
    admissions_.back_overflow_report(route[place], route[position + 1]);
    if (admissions_.excuses_links_to(route[place - 1]))
      admissions_.back_overflow_report(route[place - 1], route[position + 1]);
  }
  send_message(summary, position);
}

// A router declares itself congested when a segment's upstream end objects, and remains so while there is cause. The
// inner routers share what is normal, so that those that stay silent never add up to more. One that no longer knows its
// exact overflow supposes the worst only when the others have had their turn and the objection stands, and last of all
// if it has lost its disk. And one that has hardly dropped a packet is not the cause, however thin the segment.
void Exchange::confess(const Summary& summary) {
  const uint32_t objections = summary.says.objections();
  if (objections == 0 && !admissions_.admits() && admissions_.input_limits().empty()) return;
  // No correct end still has so old an interval open, and of its overflow we would suppose the worst.
  if (span_of(summary).first + limits::kLongProbation / limits::kSummaryInterval < segment_counters_.closed()) return;
  const Route route = summary.route();
  const auto& shares = summary.says.sent().packets();
  const double normal = limits::kNormalLoss * std::reduce(shares.begin(), shares.end(), 0.0);
  const uint64_t dropped = context_.counts->overflow_of(route, span_of(summary)).all;
  if (!segment_counters_.is_exact(span_of(summary)) && objections + 1 < limits::kObjections) return;
  if (!admissions_.knows_of_overflow() && objections < limits::kObjections) return;
  if (!admissions_.may_have_overflowed()) return;
  if (dropped != count::kAnyNumber && static_cast<double>(context_.counts->total_overflow()) <= limits::kFewPackets)
    return;
  if (static_cast<double>(dropped * (route.size() - 2)) <= normal) return;
  if (lay_to_slowdown(summary) || (objections == 0 && !admissions_.admits())) return;
  dropped == count::kAnyNumber ? admissions_.admit_ignorance() : admissions_.admit();
}

// False unless the overflow was at the next router's slow-down request, which must then confess in this one's place.
bool Exchange::lay_to_slowdown(const Summary& summary) {
  const Route route = summary.route();
  const RouterId next = std::ranges::find(route, context_.self.id())[1];
  const link::Neighbor* link = context_.links.find(next);
  const Instant began = context_.clock.instant_of_packet_time(start_of(summary.says.first())) - limits::kLargestSkew;
  if (!link || !link->link()->has_slowdown_cost_packets_since(began)) return false;
  if (summary.says.objections() > 0 || admissions_.input_limits().contains(next))
    link->link().tell(&boundary::Link::tell_of_slowing);
  return true;
}

// And sends it. An answer is to `incoming_`, which its author keeps unless it is blind.
Summary Exchange::sign(const Route& route, Span span, pb::Summary says, pb::Sample sample, bool is_overdue) {
  INVARIANT(span.end <= segment_counters_.closed());  // promise 1: nothing more of it can leave
  for (const RouterId router : route) {
    const wire::Certificate* certificate = context_.topology.certificate(router);
    says.add_route(number(router));
    says.add_generations(certificate ? certificate->generation : 0);
  }
  says.set_lossy(withheld_verdicts_.is_worth_telling(route));
  says.set_first(span.first);
  says.set_intervals(span.end - span.first);
  Summary own{std::move(says)};
  if (!is_covered(own, 0)) own.says.set_blind(true);
  if (edit_) edit_(own.says);
  ++context_.counters.summaries;
  own.envelope = wire::sign(own.says, context_.self.key);
  pb::Exchange& message = begin_message(own, is_overdue);
  const Span stalled = stalls_.around(span);
  sample.set_stalled_first(stalled.first);
  sample.set_stalled_end(stalled.end);
  sample.SerializeToString(message.mutable_sample());
  if (const wire::PairKey* key = context_.counts->key_for(route.back()))
    message.set_tag(tag_of(*key, own.envelope, message.sample()));
  if (own.is_answer() && !incoming_.says.blind() && context_.self.certificate.sends_short_forms())
    message.mutable_summary()->set_body(short_body(own.says, incoming_.says));
  send_message(own, 0);
  return own;
}

pb::Exchange& Exchange::begin_message(const Summary& summary, bool is_overdue) {
  pb::Exchange& message = *outgoing_.mutable_exchange();
  *message.mutable_summary() = summary.envelope;
  message.set_overdue(is_overdue);
  message.clear_tag();
  message.clear_overflows();
  message.clear_sample();
  return message;
}

// A repeat does not join a summary of its segment that still waits for the link. It would say the same, later, and in a
// crowd the repeats would take all the turns. An objection says more.
void Exchange::send_message(const Summary& summary, size_t position) {
  const Route route = summary.route();
  Route line = route;  // see link/control_queue.h
  std::reverse(line.begin(), line.begin() + static_cast<ptrdiff_t>(position) + 1);
  if (position > 0) line.erase(line.begin());
  const bool is_repeat = summary.says.blind() && summary.says.objections() == 0;
  if (const auto since = context_.links.summary_waits_since(route[position + 1], line)) {
    const Duration waited = context_.clock.now() - *since;
    backlogs_.on_waiting(route[position + 1], waited);
    // A convicted router gets no packet through, and must not make others `congested` by summaries either.
    if (outgoing_.exchange().overdue() && waited >= limits::kAdmittedWait && !context_.refusal_of(route))
      admissions_.admit_backlog();
    if (is_repeat) return;
  }
  if (!context_.links.send(route[position + 1], outgoing_, line)) return;
  const size_t bytes = outgoing_.ByteSizeLong();
  context_.counters.summary_bytes += bytes;
  backlogs_.on_queued(route[position + 1], bytes);
}

// And answers an opening. A contradiction that its author has not signed properly, or that the ledger refuses, proves
// nothing to others, but the account sees it.
void Exchange::judge(Segment& segment, const Summary& theirs, const pb::Exchange& message) {
  const Route& route = segment.route;
  const Span span = span_of(theirs);
  accounts_.close(segment);
  const pb::Summary ours = segment_counters_.summarise(segment, span);
  const count::Sample sample(segment, span);
  pb::Sample their_sample;
  if (!wire::parse(their_sample, as_bytes(message.sample()))) their_sample.Clear();
  bool awaits_answer = false;
  std::optional<Summary> own;
  if (!theirs.is_answer()) {
    pb::Summary says = ours;
    says.set_after(wire::digest_of(theirs.envelope));
    if (theirs.says.blind()) says.set_blind(true);
    const pb::Sample answer = sample.for_answer(ours, theirs.says, their_sample);
    own = sign(route, span, std::move(says), answer, message.overdue());
    // Only an end that has opened reads filters. If both have, and each settled by the other's opening, neither would.
    awaits_answer = (answer.has_sent() || answer.has_arrived()) && is_asking(segment.entries_in(span));
  } else if (segment.opening) {
    own = Summary::read(*segment.opening);
  }
  if (own && !context_.ledger.excluded().bars(route)) {
    const Summary& opening = theirs.is_answer() ? *own : theirs;
    const Summary& answer = theirs.is_answer() ? theirs : *own;
    if (verdict::contradict(opening, answer)) {
      // Promise 1: see the header. The span stays open, so this end asks in its turn.
      if (!theirs.is_answer() && verdict::is_subset(opening.says.arrived(), answer.says.sent())) return;
      if (theirs.is_signed_by(*context_.topology.certificate(route.back())) &&
          context_.ledger.accuse(opening.envelope, answer.envelope))
        return accounts_.settle(segment, span, 0);
    }
  }
  if (accounts_.is_stale(segment, span)) return;
  const bool is_counted = span.first >= std::max(ours.counted_from(), theirs.says.counted_from());
  if (!is_counted || !awaits_answer) {
    const bool is_altered = is_counted && sample.shows_alteration(their_sample);
    const OverflowReports overflow_reports = overflowed(route, theirs, message);
    const Span stalled = stalls_.around(span).with({their_sample.stalled_first(), their_sample.stalled_end()});
    if (is_counted && !stalled.empty() &&
        (is_altered || is_grave(segment, span, ours, theirs.says, overflow_reports)) &&
        accounts_.excuse_stall(segment, span, stalled))
      return;
    if (is_counted && (is_altered || !can_both_be_true(ours, theirs.says)) && is_too_soon_for_proof(route, span)) {
      accounts_.settle(segment, span, 1);  // a strike
    } else if (is_altered) {
      accounts_.settle(segment, span, static_cast<int64_t>(segment.packets(span)));
    } else {
      accounts_.compare(segment, span, ours, theirs.says, overflow_reports);
    }
  }
  if (is_counted && their_sample.undated() > 0) accounts_.check_undated(segment, span, their_sample);
}

// A pardoned router returns by new sessions, so its first interval or two can be no evidence. If it goes on lying,
// `lossy` for those would drive off the traffic that convicts it in the next. A third strike brings that all the same.
// It can make a span longer by withholding openings, so only a single interval has this allowance.
bool Exchange::is_too_soon_for_proof(const Route& route, Span span) const {
  return span.end == span.first + 1 && watchlist_.has_pardoned_router(route) &&
         !accounts_.is_whole(route, context_.clock.instant_of_packet_time(first_taken(span.first)));
}

// The far end vouches for the last link. Each link before it is the last of a shorter segment, and is vouched for
// there.
OverflowReports Exchange::overflowed(const Route& route, const Summary& theirs, const pb::Exchange& message) const {
  OverflowReports overflow_reports;
  const Instant began = context_.clock.instant_of_packet_time(start_of(theirs.says.first()));
  for (size_t hop = 1; hop + 1 < route.size(); ++hop) {
    const bool is_vouched_for = hop + 2 < route.size() || theirs.says.saw_full();
    const bool can_congest = routing::capacity_of(context_.topology, route[hop], route[hop + 1]) > 0;
    const uint32_t packets = noted(message, route.size() - 1 - hop);
    if (packets == 0 ||
        !(can_congest ? is_vouched_for : had_capacity(context_.topology, route[hop], route[hop + 1], began)))
      continue;
    const bool is_declared = admissions_.excuses(route[hop]) || admissions_.excuses_links_to(route[hop + 1]);
    (is_declared ? overflow_reports.declared : overflow_reports.undeclared) += packets;
    overflow_reports.is_forgotten |=
        !is_declared && packets == count::kAnyNumber &&
        !context_.topology.was_up_since(route[hop], route[hop + 1], began - limits::kEpisodeGap);
    if (admissions_.excuses_guarantees_to(route[hop + 1], theirs.says.first()))
      overflow_reports.beyond_guarantees += packets;
  }
  return overflow_reports;
}

}  // namespace tallymesh::audit
