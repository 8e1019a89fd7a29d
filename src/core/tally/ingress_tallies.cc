#include "tally/ingress_tallies.h"

#include <cmath>

#include "routing/paths.h"

namespace tallymesh::tally {
namespace {

using Fate = Outcome::Fate;

}  // namespace

IngressTallies::IngressTallies(Context& context, Observer& observer, Listener& listener)
    : context_(context), observer_(observer), listener_(listener), next_run_(static_cast<uint32_t>(context.random())) {}

IngressTallies::Run& IngressTallies::run_for(const Route& route, wire::Class traffic_class) {
  const auto [found, is_new] = indexes_[static_cast<size_t>(traffic_class)].try_emplace(route, runs_.size());
  if (is_new) runs_.emplace_back();
  Run& run = runs_[found->second];
  if (is_new || run.next() == wire::kSequences) run = {.id = wire::run_id(next_run_++, traffic_class), .route = route};
  return run;
}

IngressTallies::Run* IngressTallies::find(const Route& route, wire::RunId id) {
  for (auto& index : indexes_) {
    const auto found = index.find(route);
    if (found != index.end() && runs_[found->second].id == id) return &runs_[found->second];
  }
  return nullptr;
}

void IngressTallies::stamp(Buffer& frame, const Route& route, Sender sender) {
  Run& run = run_for(route, sender.traffic_class);
  const wire::StampTime time = wire::stamp_time(context_.clock.mesh());
  wire::Stamp::put(frame, route, run.id, run.next(), time, sender.ecn_capable);
  run.last_sent = context_.clock.now();
  if (run.pending.empty()) run.check_at = run.last_sent + limits::kReportSlack;
  run.pending.push_back({time, sender.flow, sender.customer, sender.bucket, sender.is_copy, sender.ecn_capable, false});
  ++run.totals.sent;
  run.totals.copies = sender.is_copy;
}

void IngressTallies::on_report(const wire::Report& report) {
  Run* found = find(report.route.copy(), report.run);
  if (!found) return context_.counters.count(Reject::kUnexpected);
  const wire::PairKey* key = context_.keys.key_for(report.route.egress());
  if (!key || !report.is_tagged_by(*key)) return context_.counters.count(Reject::kBadTag);
  Run& run = *found;
  auto notes = report.notes([&](RouterId writer) { return context_.keys.key_for(writer); });
  if (!report.blemishes.empty()) report_surplus(run, report);
  // Full queues make packets late without anyone being at fault, and so does an overload.
  const auto can_fill = [&](RouterId a, RouterId b) { return routing::capacity_of(context_.topology, a, b) > 0; };
  run.may_queue = std::ranges::any_of(
      notes, [](const wire::Note& note) { return note.carried > 0s || !note.dropped.empty() || note.load > 1; });
  const bool is_congested = !report.blemishes.late.empty() && ((run.may_queue && any_hop(run.route, can_fill)) ||
                                                               context_.links.strain().is_overloaded());
  run.was_sound = report.blemishes.late.empty() && wire::is_light(report.blemishes.missing, report.count);
  run.patience = is_congested ? limits::kLifetime : 0s;
  const uint64_t until = std::min<uint64_t>(uint64_t{report.first} + report.count, run.next());
  discard_unvouched(run, notes);
  uint32_t marked = report.blemishes.marked;  // which ones does not matter
  const bool is_new = until > std::max(report.first, run.first);
  for (uint32_t sequence = std::max(report.first, run.first); sequence < until; ++sequence) {
    Sent& sent = run.pending[sequence - run.first];
    if (sent.settled) continue;
    if (!report.blemishes.missing.empty() && report.blemishes.missing.contains(sequence)) {
      settle_missing(run, sequence, &report, notes);
    } else if (!report.blemishes.late.empty() && report.blemishes.late.contains(sequence) && !is_congested) {
      settle_missing(run, sequence, nullptr, {});
    } else {
      ++run.totals.arrived;
      const bool is_marked = sent.ecn_capable && marked > 0;
      marked -= is_marked;
      settle(run, sent, is_marked ? Fate::kMarked : Fate::kArrived);
    }
  }
  finish_settling(run);
  if (is_new) observer_.on_report(run.route, notes);
}

void IngressTallies::report_surplus(const Run& run, const wire::Report& report) {
  const auto each_pending = [&](const Ranges& set, auto visit) {
    for (const auto& range : set.within(run.first, run.next())) {
      for (uint64_t sequence = range.from; sequence < range.to; ++sequence) {
        if (!run.pending[sequence - run.first].settled) visit(sequence);
      }
    }
  };
  const wire::Blemishes& blemishes = report.blemishes;
  each_pending(blemishes.doubled, [&](uint32_t sequence) { damage(run, sequence, Damage::Kind::kDuplicated); });
  each_pending(blemishes.forged, [&](uint32_t sequence) {
    if (!blemishes.missing.contains(sequence)) damage(run, sequence, Damage::Kind::kInvented);
  });
  // A report that settles nothing new may be a replay.
  if (blemishes.stray > 0 && report.first >= run.first && report.first < run.next()) {
    damage(run, report.first, Damage::Kind::kInvented, blemishes.stray);
  }
}

// A queue that drops has kept its link busy for kQueueTime, so the more moments a note names, the more bytes the far
// end must have seen. No correct queue drops a reserved packet.
void IngressTallies::discard_unvouched(const Run& run, std::span<wire::Note> notes) const {
  for (wire::Note& note : notes) {
    Duration busy{};
    std::optional<wire::StampTime> last;
    for (const auto& range : note.dropped.within(run.first, run.next())) {
      for (uint64_t sequence = range.from; sequence < range.to; ++sequence) {
        const wire::StampTime time = run.pending[sequence - run.first].time;
        busy += last ? std::min(wire::between(*last, time), limits::kQueueTime) : limits::kQueueTime;
        last = time;
      }
    }
    const auto far_end = std::ranges::find(notes, note.position + 1, &wire::Note::position);
    const bool is_vouched =
        far_end != notes.end() && far_end->carried >= std::min<Duration>(busy / 2, 2s) &&
        routing::capacity_of(context_.topology, run.route[note.position], run.route[far_end->position]) > 0;
    if (!is_vouched || wire::class_of(run.id) == wire::Class::kReserved) note.dropped = {};
  }
}

void IngressTallies::settle_missing(Run& run, uint32_t sequence, const wire::Report* report,
                                    std::span<const wire::Note> notes) {
  Sent& sent = run.pending[sequence - run.first];
  const bool altered = report && report->blemishes.forged.contains(sequence);
  const auto note = std::ranges::find_if(notes, [&](const wire::Note& one) { return one.dropped.contains(sequence); });
  if (note != notes.end() && !altered) {
    ++run.totals.noted;
    return settle(run, sent, Fate::kCongestion, note->position);
  }
  // On a route that has been found to hold a liar, a failed link explains nothing: it may have taken the report.
  if (broken_hop(run.route, sent_at(sent)) && !altered && !context_.ledger.excluded().bars(run.route)) {
    ++run.totals.noted;
    return settle(run, sent, std::nullopt);
  }
  ++run.totals.unexplained;
  damage(run, sequence, altered ? Damage::Kind::kAltered : Damage::Kind::kDropped);
  settle(run, sent, Fate::kLost);
}

void IngressTallies::settle(Run& run, Sent& sent, std::optional<Fate> fate, uint8_t dropped_at) {
  sent.settled = true;
  if (fate && !sent.is_copy) outcomes_.push_back({sent.customer, sent.bucket, *fate, dropped_at, sent.flow, sent.time});
  run.check_at = {};
}

void IngressTallies::damage(const Run& run, uint32_t sequence, Damage::Kind kind, uint32_t count) {
  const Sent& sent = run.pending[sequence - run.first];
  listener_.on_damage(
      run.route,
      {kind, {sent.customer, sent.bucket, sent.is_copy, sent.ecn_capable}, run.id, sequence, sent.time, count});
}

void IngressTallies::finish_settling(Run& run) {
  const auto unsettled = std::ranges::find_if(run.pending, [](const Sent& sent) { return !sent.settled; });
  run.first += unsettled - run.pending.begin();
  run.pending.erase(run.pending.begin(), unsettled);
  if (run.marker && run.marker->sequence < run.first) run.marker.reset();
  if (!outcomes_.empty()) observer_.on_outcomes(run.route, outcomes_);
  outcomes_.clear();
}

std::vector<std::pair<Route, wire::Class>> IngressTallies::poll() {
  const Instant now = context_.clock.now();
  notice_breaks();
  std::vector<std::pair<Route, wire::Class>> markers;
  for (size_t index = 0; index < runs_.size(); ++index) {
    Run& run = runs_[index];
    if (now < run.check_at) continue;
    if (!run.pending.empty()) {
      if (needs_marker(run)) markers.emplace_back(run.route, wire::class_of(run.id));
    } else {
      run.check_at = run.last_sent + limits::kRunIdle;
      if (now >= run.check_at) close(index--);
    }
  }
  return markers;
}

// At once: the report on what was lost cannot come back over a link that is down.
void IngressTallies::notice_breaks() {
  const Instant since = std::exchange(seen_at_, context_.clock.now());
  if (std::exchange(seen_revision_, context_.topology.revision()) == context_.topology.revision()) return;
  const auto has_failed = [&](RouterId a, RouterId b) {
    const routing::Edge* link = context_.topology.edge(a, b);
    return link && !link->up && link->changed > since;
  };
  for (const Run& run : runs_) {
    if (run.pending.empty() || run.totals.copies || run.last_sent < since - limits::kLifetime) continue;
    if (const auto hop = find_hop(run.route, has_failed)) listener_.on_link_failure(run.route, *hop);
  }
}

// The egress cannot see a gap at the end of a run, so overdue packets are first followed by a marker.
bool IngressTallies::needs_marker(Run& run) {
  const Instant now = context_.clock.now();
  if (run.marker) {
    if (now >= run.marker->sent + limits::kMarkerWait + run.patience) give_up(run, run.marker->sequence);
    return false;
  }
  Instant expected = sent_at(run.pending.front()) + context_.interval;
  if (run.pending.size() > limits::kReportPackets) {
    expected = std::min(expected, sent_at(run.pending[limits::kReportPackets]));
  }
  expected += run.patience / 2;
  run.check_at = std::min(expected, now) + limits::kReportSlack;
  if (now < expected + limits::kReportSlack) return false;
  run.marker = {run.next(), now};
  if (std::exchange(run.was_sound, false)) trace_overdue(run);
  const bool can_fill = std::isfinite(routing::narrowest(context_.topology, run.route));
  if (run.may_queue && can_fill) run.patience = std::max(run.patience, limits::kLifetime / 2);
  return true;
}

// Many overdue packets cannot be the last few of a run: something may be swallowing them all, and a trace does no harm.
void IngressTallies::trace_overdue(const Run& run) {
  if (run.pending.size() <= limits::kReportPackets / 8 || broken_hop(run.route, sent_at(run.pending.front()))) return;
  const Instant now = context_.clock.now();
  const auto old_enough = [&](const Sent& sent) { return now - sent_at(sent) >= limits::kReportSlack; };
  const size_t old = std::ranges::partition_point(run.pending, old_enough) - run.pending.begin();
  if (old > 0 && !run.pending[old - 1].settled) damage(run, run.first + old - 1, Damage::Kind::kDropped, 0);
}

void IngressTallies::give_up(Run& run, uint32_t through) {
  const bool marker_answered = through < run.next() && run.pending[through - run.first].settled;
  const bool is_barred = context_.ledger.excluded().bars(run.route);  // then the last packets were refused
  const bool is_silent = !marker_answered && !is_barred && !broken_hop(run.route, sent_at(run.pending.front()));
  for (uint32_t sequence = run.first; sequence < std::min(through + 1, run.next()); ++sequence) {
    Sent& sent = run.pending[sequence - run.first];
    if (sent.settled) continue;
    run.totals.noted += is_barred;
    is_barred ? settle(run, sent, std::nullopt) : settle_missing(run, sequence, nullptr, {});
  }
  run.marker.reset();
  finish_settling(run);
  if (is_silent) listener_.on_silence(run.route);
}

Instant IngressTallies::sent_at(const Sent& sent) const {
  return context_.clock.instant_of(wire::nearest(sent.time, context_.clock.mesh()));
}

std::optional<size_t> IngressTallies::broken_hop(const Route& route, Instant since) const {
  return find_hop(route, [&](RouterId a, RouterId b) { return !context_.topology.was_up_since(a, b, since); });
}

void IngressTallies::close(size_t index) {
  indexes_[runs_.back().index()][runs_.back().route] = index;
  indexes_[runs_[index].index()].erase(runs_[index].route);
  std::swap(runs_[index], runs_.back());
  runs_.pop_back();
}

}  // namespace tallymesh::tally
