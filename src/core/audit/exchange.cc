#include "audit/exchange.h"

#include "audit/strike.h"
#include "base/segments.h"
#include "routing/paths.h"

namespace tallymesh::audit {
namespace {

using tally::Interval;
using tally::Span;
using tally::start_of;
using verdict::Summary;

Span span_of(const Summary& summary) { return {summary.says.first(), summary.says.first() + summary.says.intervals()}; }

uint32_t noted(const pb::Exchange& message, size_t position) {
  return std::cmp_less_equal(position, message.overflows_size()) ? message.overflows(static_cast<int>(position) - 1)
                                                                 : 0;
}

uint64_t tag_of(const wire::PairKey& key, const pb::Signed& envelope) {
  return key.tag(as_bytes(wire::digest_of(envelope) + envelope.signature()));
}

}  // namespace

// The end with the lower id has the first turn. The other opens only what is still left a second later. An accused
// router may be harming all that it forwards, so its thin segments do not save up.
void Exchange::poll() {
  for (const size_t turn : {0, 1}) {
    const Interval end = tally::interval_of(context_.clock.mesh() - limits::kSummaryDelay - turn * 1s);
    if (end <= opened_[turn]) continue;
    opened_[turn] = end;
    repeats_.clear();
    give_up_waiting();
    for (const tally::Segment* segment : census_.segments()) {
      if ((segment->route.front() > segment->route.back()) == (turn == 1)) due_.emplace_back(segment->route, end);
    }
  }
  const uint64_t enough = context_.counters.summaries + limits::kOpeningsAtOnce;
  for (; !due_.empty() && context_.counters.summaries < enough; due_.pop_front()) {
    const auto& [route, end] = due_.front();
    tally::Segment* segment = census_.find(route);
    if (!segment) continue;
    const Span pending{std::max(segment->compared, census_.oldest()), end};
    const bool has_waited = segment->packets({pending.first, end + 1 - limits::kThinIntervals}) > 0;
    const auto is_accused = [&](RouterId router) { return context_.ledger.excluded().is_in_accusation(router); };
    const bool is_in_doubt =
        segment->is_awaited || end <= segment->hurry_until || std::ranges::any_of(route, is_accused);
    if (has_waited || is_in_doubt || segment->packets(pending) >= limits::kThinPackets) {
      open(*segment, end);
    }
  }
}

// For the intervals before `end` that have not been compared, less those in which a link was down.
void Exchange::open(tally::Segment& segment, Interval end) {
  const Interval from = std::max({segment.compared, segment.complete_from, census_.oldest()});
  segment.compared = std::max(segment.compared, end);
  Span span{from, end};
  while (span.first < end && !is_steady(segment.route, span.first)) ++span.first;
  if (segment.packets({from, span.first}) > 0) charge_failures(segment.route, from);
  while (span.first < end && segment.packets({span.first, span.first + 1}) == 0) ++span.first;
  if (span.first >= end) return;
  Own opening = sign(segment.route, &segment, span, "");
  std::string digest = wire::digest_of(opening.summary.envelope);
  if (!opening.summary.says.blind()) {
    segment.is_awaited = true;
    waiting_[std::move(digest)] = {std::move(opening), tally::interval_of(start_of(opened_[0]) + limits::kSummaryWait)};
  }
}

// Whether every router of the segment must let an opening from that interval pass. Of our own link we believe only
// ourselves.
bool Exchange::is_steady(const Route& route, Interval first) const {
  const Instant since = context_.clock.instant_of(start_of(first)) - limits::kSummaryDelay;
  const auto has_changed = [&](RouterId a, RouterId b) { return !context_.topology.was_up_since(a, b, since); };
  const link::Link* own = context_.links.find(route[1]);
  return own && own->was_up_since(since) && !any_hop(std::span(route).subspan(1), has_changed);
}

// A link's own ends count its failures, but both may be faulty, or one may have shown the failure only to us.
void Exchange::charge_failures(const Route& route, Interval first) {
  for (size_t hop = 1; hop + 1 < route.size(); ++hop) {
    const routing::Edge* link = context_.topology.edge(route[hop], route[hop + 1]);
    if (link && link->failed >= context_.clock.instant_of(start_of(first)) - limits::kSummaryDelay) {
      penalty_.failure(Route(route.begin(), route.begin() + hop + 2), link->failed);
    }
  }
}

void Exchange::give_up_waiting() {
  std::erase_if(waiting_, [&](const auto& entry) {
    if (entry.second.overdue > opened_[0]) return false;
    const Route route = entry.second.opening.summary.route();
    const Span span = span_of(entry.second.opening.summary);
    is_steady(route, span.first) ? strike(route, span) : charge_failures(route, span.first);
    return true;
  });
}

void Exchange::clear() {
  opened_ = {};
  due_.clear();
  waiting_.clear();
}

void Exchange::on_message(RouterId from, const pb::Exchange& message) {
  Counters& counters = context_.counters;
  const auto summary = Summary::read(message.summary());
  if (!summary || summary->says.intervals() > tally::Segment::kKept) return counters.count(Reject::kMalformed);
  const Route route = summary->route();
  const size_t position = std::ranges::find(route, context_.self.id()) - route.begin();
  if (position == 0 || position == route.size() || route[position - 1] != from ||
      context_.refusal_of(route) == Drop::kBadRoute) {
    return counters.count(Reject::kOffRoute);
  }
  if (!is_covered(*summary, position)) return counters.count(Reject::kOutOfWindow);
  if (position + 1 < route.size()) return relay(*summary, position, message);
  const wire::PairKey* key = context_.keys.key_for(route.front());
  if (!key || tag_of(*key, summary->envelope) != message.tag()) return counters.count(Reject::kBadTag);
  if (!summary->is_answer()) return answer(*summary, message);
  const auto waiting = waiting_.find(summary->says.after());
  if (waiting == waiting_.end() || !verdict::answers(*summary, waiting->second.opening.summary)) {
    return counters.count(Reject::kUnexpected);
  }
  if (tally::Segment* segment = census_.find(reversed(route))) segment->is_awaited = false;
  judge(waiting_.extract(waiting).mapped().opening, *summary, message);
}

// Promise 1 rests on this: see the header.
bool Exchange::is_covered(const Summary& summary, size_t position) const {
  const Route route = summary.route();
  const Span span = span_of(summary);
  if (span.first >= span.end || span.end > census_.closed()) return false;
  const Instant since = context_.clock.instant_of(start_of(span.first)) - limits::kStampSlack;
  const auto is_unbroken = [&](size_t place) {
    const link::Link* link = context_.links.find(route[place]);
    return link && link->was_up_since(since) && link->peer_generation() == summary.generation(place);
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
  Budget& budget =
      relayed_.try_emplace({route[position - 1], step}, most / seconds(limits::kSummaryWait), most).first->second;
  if (!budget.take(context_.clock.now()) || ++repeats_[{route, summary.is_answer()}] > tally::Segment::kKept) {
    return context_.counters.count(Reject::kOverBudget);
  }
  pb::Exchange onward;
  *onward.mutable_summary() = summary.envelope;
  onward.set_tag(message.tag());
  for (size_t place = 1; place < position; ++place) onward.add_overflows(noted(message, place));
  onward.add_overflows(overflows_.of(reversed(route), span_of(summary)));
  if (std::ranges::max(onward.overflows()) == 0) onward.clear_overflows();
  send(route, position, std::move(onward));
}

void Exchange::answer(const Summary& opening, const pb::Exchange& message) {
  const Route route = reversed(opening.route());
  const Span span = span_of(opening);
  tally::Segment* segment = census_.find_or_admit(route);
  if (segment && span.end <= segment->answered) return context_.counters.count(Reject::kRepeated);
  if (segment) open(*segment, span.first);  // what the far end left out
  const Own own = sign(route, segment, span, wire::digest_of(opening.envelope));
  if (!segment) return;
  segment->answered = span.end;
  if (own.summary.says.blind() || opening.says.blind()) return;
  segment->compared = std::max(segment->compared, span.end);
  judge(own, opening, message);
}

// A packet is queued within its lifetime, by a clock that may differ from ours.
bool Exchange::saw_full(const link::Link& link, Span span) const {
  const Instant from = context_.clock.instant_of(start_of(span.first)) - limits::kStampSlack;
  const Instant to = context_.clock.instant_of(start_of(span.end)) + limits::kStampSlack;
  return link.time_full(from, to) > 0s;
}

// And sends it.
Exchange::Own Exchange::sign(const Route& route, const tally::Segment* segment, Span span, std::string after) {
  pb::Summary says;
  for (const RouterId router : route) {
    const wire::Certificate* certificate = context_.topology.certificate(router);
    says.add_route(number(router));
    says.add_generations(certificate ? certificate->generation : 0);
  }
  says.set_first(span.first);
  says.set_intervals(span.end - span.first);
  says.set_after(std::move(after));
  const uint64_t doomed = census_.summarise(segment, span, says);
  says.set_saw_full(saw_full(*context_.links.find(route[1]), span));
  if (edit_) edit_(says);
  ++context_.counters.summaries;
  Own own{{says, wire::sign(says, context_.self.key)}, doomed};
  pb::Exchange message;
  *message.mutable_summary() = own.summary.envelope;
  if (const wire::PairKey* key = context_.keys.key_for(route.back()))
    message.set_tag(tag_of(*key, own.summary.envelope));
  send(route, 0, std::move(message));
  return own;
}

void Exchange::send(const Route& route, size_t position, pb::Exchange message) {
  pb::Control control;
  *control.mutable_exchange() = std::move(message);
  if (context_.links.send(route[position + 1], control, route))
    context_.counters.summary_bytes += control.ByteSizeLong();
}

// A contradiction that its author has not signed properly proves nothing to others, but we have seen it.
void Exchange::judge(const Own& own, const Summary& theirs, const pb::Exchange& message) {
  if (theirs.says.blind()) return;
  const Route route = own.summary.route();
  const Summary& opening = theirs.is_answer() ? own.summary : theirs;
  const Summary& answer = theirs.is_answer() ? theirs : own.summary;
  const bool is_contradiction = verdict::contradict(opening, answer).has_value();
  if (is_contradiction && context_.ledger.excluded().bars(route)) return;
  if (is_contradiction && theirs.is_signed_by(*context_.topology.certificate(route.back()))) {
    return context_.ledger.accuse(opening.envelope, answer.envelope);
  }
  const Passage passage{own.summary.says.sent(), theirs.says.arrived(), own.doomed, overflowed(route, theirs, message)};
  if (is_contradiction || is_strike(passage)) strike(route, span_of(theirs));
}

// The far end vouches for the last link. Each link before it is the last of a shorter segment, and is vouched for
// there.
uint64_t Exchange::overflowed(const Route& route, const Summary& theirs, const pb::Exchange& message) const {
  uint64_t all = overflows_.of(route, span_of(theirs));
  for (size_t hop = 1; hop + 1 < route.size(); ++hop) {
    const bool is_vouched_for = hop + 2 < route.size() || theirs.says.saw_full();
    const bool can_congest = routing::capacity_of(context_.topology, route[hop], route[hop + 1]) > 0;
    if (is_vouched_for && can_congest) all += noted(message, route.size() - 1 - hop);
  }
  return all;
}

void Exchange::strike(const Route& route, Span span) {
  ++context_.counters.strikes;
  penalty_.strike(route, context_.clock.instant_of(start_of(span.end - 1)));
  tally::Segment* segment = census_.find(route);
  if (segment) segment->hurry_until = census_.closed() + limits::kThinIntervals;
}

}  // namespace tallymesh::audit
