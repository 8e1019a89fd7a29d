#include "control/audit/account.h"

#include "base/search.h"
#include "boundary/long_routes.h"
#include "control/ledger/naming.h"
#include "control/routing/partitions.h"

namespace tallymesh::audit {
namespace {

using count::Entry;
using count::Interval;
using count::Segment;
using count::Span;

// A neighbour can give us as many segments as the map has. So a tick is spread over the polls that it lasts,
constexpr size_t kKeptAtOnce = 2048;  // once there are more than this,
constexpr size_t kPollsInATick = 10;  // or nearly: it must be over before the next.
// And an idle segment that waits for its turn or for a link misses a tick for each crowd of this size.
constexpr size_t kCrowd = 1 << 15;
constexpr size_t kMostMissedTicks = 7;  // Overflows and GuaranteedRates remember far longer

bool has_recent(const Entry& entry) { return std::ranges::any_of(entry.recent, &count::Packets::all); }

void prefetch_entries(const Segment* segment) {
  for (const Entry& entry : segment->entries)
    prefetch_memory(&entry.interval, bytes_between(&entry.interval, &entry + 1));
}

// There were other ways to the segment's far end, and all have failed too. The segment did not do that.
bool was_partitioned(const routing::Topology& topology, const Route& route, Instant since) {
  const auto reaches = [&](const routing::IsLeftOut& is_left_out) {
    return std::ranges::binary_search(routing::joined_to(topology, route.front(), is_left_out), route.back());
  };
  const auto is_inner = [&](RouterId one) { return std::count(route.begin() + 1, route.end() - 1, one) > 0; };
  return !reaches([&](RouterId a, RouterId b) { return !topology.was_up_since(a, b, since); }) &&
         reaches([&](RouterId a, RouterId b) { return is_inner(a) || is_inner(b); });
}

}  // namespace

size_t Accounts::begin_poll() {
  note_drains();
  if (drained_.size() > 0) pass_over_idle_failures();
  count::Agenda& agenda = segment_counters_.agenda();
  if (agenda.waiting() == 0) {
    if (!ticks_.due(context_.clock.now())) return 0;
    ++round_;
    last_tick_ = std::exchange(this_tick_, context_.clock.now());
    segment_counters_.post();
    agenda.begin_tick(this_tick_);
  }
  return std::min(agenda.waiting(), std::max(kKeptAtOnce, segment_counters_.size() / kPollsInATick));
}

std::vector<Segment*> Accounts::keep(size_t most) {
  std::vector<Segment*> whole;
  std::vector<Segment*> taken = segment_counters_.agenda().take_turns(most);
  pipeline(std::span(taken), prefetch_entries, [&](Segment* segment) {
    const bool is_up = tick(*segment);
    if (segment->entries.empty()) return segment_counters_.erase(*segment);
    if (is_up) whole.push_back(segment);
    if (!is_up && segment->busy_ticks > 0) outage_seen_until_ = this_tick_ + limits::kEpisodeGap;
    rest(*segment, is_up);
  });
  return whole;
}

void Accounts::note_drains() {
  const Instant now = context_.clock.now();
  if (drained_.size() > 0 && now >= drains_seen_until_) drained_ = {};
  for (const auto& [ends, since] : context_.topology.drains()) {
    drained_.exchange(ends.first, true);
    drains_seen_until_ = now + limits::kEpisodeGap;
  }
}

// A planned restart can be over between two ticks. The next would then take the packets that have since come back for
// an outage's, and spend the budget.
void Accounts::pass_over_idle_failures() {
  const uint64_t failures = context_.topology.failures();
  if (failures == failures_passed_ || segment_counters_.size() > kCrowd || !passes_.due(context_.clock.now())) return;
  failures_passed_ = failures;
  const auto is_drained = [&](RouterId router) { return drained_.has(router); };
  for (Segment* segment : segment_counters_.segments()) {
    if (std::ranges::any_of(segment->route, is_drained) && std::ranges::none_of(segment->entries, has_recent))
      credit_outage(*segment);
  }
}

// Returns whether its links are all up. What they did while it slept costs it nothing, as it had no recent packets.
bool Accounts::tick(Segment& segment) {
  const Instant fell_asleep = std::exchange(segment.fell_asleep, Instant::max());
  const bool has_slept = fell_asleep != Instant::max();
  if (has_slept) segment.last_change = std::max(segment.last_change, last_tick_);
  const uint64_t revision = context_.topology.revision();
  if (segment.whole_in != revision) {
    credit_outage(segment);
    refund_planned_restart(segment);
    segment.whole_in = is_whole(segment.route) ? revision : 0;
  }
  const bool is_up = segment.whole_in != 0;
  if (is_up && segment.busy_ticks > 0) expect_late_news(segment);
  if (round_ % context_.patience() == 0) age_recent(segment);
  if (is_up && has_slept) age_since(segment, fell_asleep);
  close(segment);
  forget_old(segment);
  limit_outage(segment, is_up);
  for (Entry& entry : segment.entries) entry.ticks += is_up;
  return is_up;
}

void Accounts::age_recent(Segment& segment) const {
  for (Entry& entry : segment.entries) {
    if (segment.late_news && entry.recent.back().all > 0)
      segment.late_news->add({round_ / context_.patience(), entry.interval, entry.recent.back()});
    std::shift_right(entry.recent.begin(), entry.recent.end(), 1);
    entry.recent[0] = {};
  }
}

// While its links are up: a router says nothing of the delay of one that is down.
void Accounts::expect_late_news(Segment& segment) const {
  const Duration lateness = count::LateNews::lateness(routing::wire_time(context_.topology, segment.route));
  if (lateness > 0s && !segment.late_news) segment.late_news = std::make_unique<count::LateNews>();
  if (segment.late_news) segment.late_news->set_lateness(lateness);
}

// One fault must give no verdict. But droppers can feign a long link, or use a stall, so a failure that needs more than
// the usual credit must be the only one: it finds the budget whole, and leaves nothing.
bool Accounts::take_whole_outage_budget(Segment& segment) const {
  const Instant now = context_.clock.now();
  return segment.outages.is_full(now + limits::kPenaltyHalfLife + limits::kAccountTick) &&
         segment.outages.take(now, static_cast<double>(segment.route.size() - 1));
}

void Accounts::credit_late_news(Segment& segment, Span span) const {
  std::vector<count::LateNews::Batch>& batches = segment.late_news->before_failure();
  const auto is_in_span = [&](const auto& batch) { return span.first <= batch.interval && batch.interval < span.end; };
  if (std::ranges::none_of(batches, is_in_span) || !take_whole_outage_budget(segment)) return;
  for (const auto& batch : std::exchange(batches, {})) {
    for (Entry& entry : segment.entries_in({batch.interval, batch.interval + 1})) entry.credit += batch.packets;
  }
}

// By the ticks that it has missed, as far as its links are known to have been up. An entry may be newer than that.
void Accounts::age_since(Segment& segment, Instant since) const {
  for (size_t hop = 0; hop + 1 < segment.route.size(); ++hop)
    since = std::max(since, context_.topology.times_of(segment.route[hop], segment.route[hop + 1]).changed);
  for (Entry& entry : segment.entries) {
    const Duration missed = last_tick_ - std::max(since, began(entry.interval));
    entry.ticks += std::clamp<Duration>(missed, 0s, limits::kAccountMemory) / limits::kAccountTick;
  }
}

// A packet, a report or a summary wakes it.
void Accounts::rest(Segment& segment, bool is_up) {
  if (segment.busy_ticks > 0) return void(--segment.busy_ticks);
  const Duration time = std::ranges::any_of(segment.entries, has_recent) ? 0s : time_to_rest(segment, is_up);
  if (time <= limits::kAccountTick) return;
  segment.is_answered = false;
  segment.fell_asleep = this_tick_;
  segment_counters_.agenda().sleep(segment, this_tick_ + time);
}

// Until it can be forgotten, if all is settled. Until the next interval can be opened, if it only saves up for that.
Duration Accounts::time_to_rest(const Segment& segment, bool is_up) const {
  const bool is_calm = segment.ticks_into_outage == 0 && std::ranges::none_of(segment.entries, &Entry::debit);
  const auto is_done = [](const Entry& entry) { return entry.is_settled && entry.is_closed; };
  if (is_calm && std::ranges::all_of(segment.entries, is_done)) {
    const Duration left = limits::kAccountMemory - segment.entries.back().ticks * limits::kAccountTick;
    return std::max<Duration>(left, 2 * limits::kAccountTick);
  }
  const auto is_asked = [](const Entry& entry) {
    return !entry.is_settled && (entry.questions > 0 || entry.is_doubted);
  };
  if (is_calm && is_up && !segment.is_due && std::ranges::none_of(segment.entries, is_asked)) {
    const MeshTime late = context_.clock.packet_time() - segment.opening_delay();
    return count::start_of(count::interval_of(late) + 1) - late;
  }
  return limits::kAccountTick * static_cast<int64_t>(1 + std::min(segment_counters_.size() / kCrowd, kMostMissedTicks));
}

void Accounts::forgive(RouterId router) {
  for (Segment* segment : segment_counters_.segments()) {
    if (std::ranges::count(segment->route, router) == 0) continue;
    segment->ignored = Instant::max();
    segment->losing_spans = segment->outages_while_behind = 0;
    segment->outages.spend(-static_cast<double>(segment->route.size()));
    for (Entry& entry : segment->entries) {
      entry.is_settled = true;
      entry.is_doubted = false;
      entry.debit = entry.excused = 0;
    }
  }
}

void Accounts::forget_judged_loss(const Route& part, Instant until) {
  for (Segment* segment : segment_counters_.segments()) {
    if (!verdict::holds_part(segment->route, part)) continue;
    for (Entry& entry : segment->entries) {
      if (entry.is_settled && began(entry.interval + 1) <= until) entry.debit = entry.excused = 0;
    }
  }
}

bool Accounts::is_whole(const Route& route, Instant since) const {
  return !any_hop(route, [&](RouterId a, RouterId b) { return !context_.topology.was_up_since(a, b, since); });
}

// Credits what was sent while a link was down, and just before that was known. Outages are rationed here, since both
// ends of a link may be faulty. Failures that overlap are one outage, even if the earlier one is over by this tick:
// the link between two routers that died together is seen to fail only as the first of them comes back.
void Accounts::credit_outage(Segment& segment) const {
  const Instant seen = segment.last_change;
  bool is_disturbed = false;
  Instant failed = Instant::never();
  Instant down_until = Instant::never();  // of the links that were down already
  for (size_t hop = 0; hop + 1 < segment.route.size(); ++hop) {
    const routing::Edge* link = context_.topology.edge(segment.route[hop], segment.route[hop + 1]);
    if (!link) {
      is_disturbed = true;
      down_until = Instant::max();
      continue;
    }
    const routing::LinkTimes times = context_.topology.times_of(segment.route[hop], segment.route[hop + 1]);
    is_disturbed |= !link->up || times.changed > seen;
    failed = std::max(failed, times.failed);
    if (times.failed <= seen) down_until = std::max(down_until, link->up ? times.changed : Instant::max());
    segment.last_change = std::max(segment.last_change, times.changed);
  }
  if (segment.late_news && failed > seen) segment.late_news->on_failure((round_ - 1) / context_.patience());
  const bool is_outage = is_disturbed && std::ranges::any_of(segment.entries, has_recent);
  if (is_outage && failed > std::max(seen, down_until)) charge_outage(segment);
  if (!is_outage) return;
  for (Entry& entry : segment.entries) {
    for (const count::Packets packets : std::exchange(entry.recent, {})) entry.credit += packets;
  }
}

// A judge that pauses or lags may be the cause, and holds no outage against the budget. But a flood can keep it so.
// Only a shortage of CPU around it, which faulty routers cannot feign, explains any number.
void Accounts::charge_outage(Segment& segment) const {
  const Instant now = context_.clock.now();
  const link::Overload& overload = context_.links.overload();
  if (!overload.has(link::kPaused) && !segment.outages.take(now))
    penalty_.report(segment.route, Offence::kTooManyOutages, now);
  if (std::ranges::none_of(segment.entries, &Entry::in_outages)) segment.outages_while_behind = 0;
  if (!overload.has(link::kBehind) || overload.has(link::kShortage)) return;
  segment.outages_while_behind = std::min<uint8_t>(segment.outages_while_behind + 1, limits::kOutagesWhileBehind);
  if (segment.outages_while_behind == limits::kOutagesWhileBehind)
    penalty_.report(segment.route, Offence::kTooManyOutages, now, Shown::kByLasting);
}

// No drain moves an egress's own traffic. Only the far end can sign a drain and a new boot, and it gains nothing by
// them that it could not have by confirming everything.
void Accounts::refund_planned_restart(Segment& segment) const {
  const BootId boot = context_.topology.node(segment.route.back()).boot;
  if (std::exchange(segment.far_boot, boot) != boot && drained_.has(segment.route.back())) segment.outages.spend(-1);
}

// No correct router sends over a link that it calls down. If packets or reports keep arriving by one, all that is lost
// there would be credited for ever. What goes in shows nothing: a faulty ingress can send toward a link that really is
// down.
void Accounts::limit_outage(Segment& segment, bool is_up) const {
  const bool has_arrivals = std::exchange(segment.has_arrivals, false);
  if (is_up) segment.ticks_into_outage = 0;
  if (is_up || !has_arrivals || ++segment.ticks_into_outage * limits::kAccountTick < limits::kEpisodeGap) return;
  segment.ticks_into_outage = 0;
  penalty_.report(segment.route, Offence::kUsedWhileDown, context_.clock.now());
}

void Accounts::close(Segment& segment) const {
  for (Entry& entry : segment.entries_in({0, segment_counters_.closed()})) {
    if (std::exchange(entry.is_closed, true)) continue;
    // A packet is queued within its lifetime, by a clock that may differ from ours.
    const Instant from = began(entry.interval) - limits::kLongestLifetime;
    entry.saw_full = segment_counters_.saw_full(segment, {entry.interval, entry.interval + 1});
    const auto dropped = context_.counts->overflow_of(segment.route, {entry.interval, entry.interval + 1});
    entry.overflowed = dropped;
    if (dropped.protected_ones < entry.sent.protected_packets &&
        context_.counts->kept_guarantees(segment.route, from)) {
      entry.promised = entry.sent.protected_packets - dropped.protected_ones;
    }
    entry.is_settled |= entry.interval < segment_counters_.counted_from();
  }
}

// A settled entry is kept for the overdraft, and because the far end may not have had our answer.
void Accounts::forget_old(Segment& segment) const {
  segment_counters_.erase_entries(segment, [&](const Entry& entry) {
    const bool has_served = entry.is_settled && entry.ticks * limits::kAccountTick > limits::kAccountMemory;
    return entry.interval < segment_counters_.oldest() &&
           (has_served || entry.interval < segment_counters_.counted_from());
  });
}

void Accounts::compare(Segment& segment, Span span, const pb::Summary& ours, const pb::Summary& theirs,
                       OverflowReports overflow_reports) {
  const Interval from = std::max(ours.counted_from(), theirs.counted_from());
  if (span.first < from) return write_off(segment, {span.first, std::min(from, span.end)});
  segment.ignored = Instant::max();
  if (segment.late_news && is_grave(segment, span, ours, theirs, overflow_reports)) credit_late_news(segment, span);
  const Judgement judgement = judge_of(segment, span).on_summaries(ours, theirs, overflow_reports);
  enforce(segment, judgement);
  if (judgement.lost_in_outages > 0s) report_outage(segment.route, span, judgement.lost_in_outages);
}

void Accounts::report_outage(const Route& route, Span span, Duration lost) {
  const routing::Topology& topology = context_.topology;
  const auto hop =
      find_hop(route, [&](RouterId a, RouterId b) { return !topology.was_up_since(a, b, began(span.first)); });
  if (!hop) return;
  const Outage outage{*hop, topology.failed_at(route[*hop], route[*hop + 1]), lost};
  // The search passes the whole map, and in a shortage nearly every segment has an outage.
  if (penalty_.heeds(outage) && !was_partitioned(topology, route, began(span.first))) penalty_.report(route, outage);
}

// Neither end forgets an interval that we have not settled, as the two age their entries alike.
bool Accounts::is_stale(const Segment& segment, Span span) const {
  const auto first = std::ranges::find(segment.entries, false, &Entry::is_settled);
  return first != segment.entries.end() && span.first < first->interval &&
         context_.clock.now() - began(span.first) > limits::kAccountMemory - limits::kSummaryRetry;
}

// A restore ends the router's sessions, so a link must have failed.
bool Accounts::excuse_stall(Segment& segment, Span span, Span stalled) {
  const Span touched{std::max(span.first, stalled.first), std::min(span.end, stalled.end)};
  if (touched.empty() || is_whole(segment.route, began(stalled.first))) return false;
  if (std::ranges::all_of(segment.entries_in(span), &Entry::is_settled)) return true;
  if (touched.end > segment.stalled_until) {
    if (!take_whole_outage_budget(segment)) return false;
    segment.stalled_until = stalled.end;
  }
  segment.ignored = Instant::max();
  const auto entries = segment.entries_in(touched);
  settle(segment, entries.empty() ? span : touched, 0);
  return true;
}

// Only while we know of every packet that can have come out. One that waited through a failure, a standstill or a
// shortage of CPU may be of any age, or even of our last boot. Failures have their own budget.
void Accounts::check_undated(Segment& segment, Span span, const pb::Sample& theirs) {
  const Interval first = span.origin_of_undated().first;
  const Instant since = began(first);
  const Instant now = context_.clock.now();
  const link::Overload& overload = context_.links.overload();
  if (first < segment_counters_.counted_from() || now - since > limits::kAccountMemory - limits::kSummaryDelay) return;
  if (!is_whole(segment.route, since) || overload.stood_still(since, now) || overload.had(link::kShortage, since))
    return;
  enforce(segment, judge_of(segment, span).on_undated(theirs.undated(), theirs.with_undated()));
}

void Accounts::write_off(Segment& segment, Span span) {
  const Instant failed = context_.topology.failed_at(segment.route.end()[-2], segment.route.back());
  // A far end that has died is silent too, until that is known.
  const Duration unnoticed = 2 * limits::kLifetime * (context_.patience() - 1);
  const bool was_ignored = !segment.is_held_up && failed >= began(span.first) &&
                           segment.ignored <= failed - unnoticed &&
                           !context_.links.overload().had(link::kSevere, began(span.first));
  enforce(segment, judge_of(segment, span).on_counts_lost(was_ignored));
}

// Correct routers refuse a first opening if a session is younger than its packets, and relay any other.
void Accounts::note_silence(Segment& segment) const {
  const auto first = std::ranges::find(segment.entries, false, &Entry::is_settled);
  if (first == segment.entries.end() || first->questions == 0 || first->is_doubted) return;
  const Instant asked = segment.next_question - limits::kSummaryRetry;
  const Instant since =
      first->questions == 1 ? began(first->interval) - limits::kSummaryDelay : asked - limits::kDeathKnown;
  if (is_whole(segment.route, since)) segment.ignored = std::min(segment.ignored, context_.clock.now());
}

// A wait counts twice, as an interval may just miss one opening and go with the next.
void Accounts::give_up(Segment& segment, Delays delays) {
  note_silence(segment);
  const int64_t for_delays = (2 * delays.elsewhere + limits::kSummaryRetry - 1ms) / limits::kSummaryRetry;
  const bool has_kept_failing = segment.ignored == Instant::max() && !segment.is_doubted();
  const auto stood_still_in = [&](Interval interval) { return stood_still({interval, interval + 1}); };
  for (const Entry& entry : segment.entries) {
    const Span span{entry.interval, entry.interval + 1};
    const int64_t more = for_delays + entry.held;
    if (entry.questions < limits::kQuestions + more) {
      const bool is_asked_in_vain = entry.questions >= limits::kQuestions || (entry.is_doubted && more > 0);
      if (!is_asked_in_vain || entry.ticks * limits::kAccountTick < limits::kLongestSilence) continue;
      if (entry.promised == 0 && (delays.is_admitted_elsewhere || (entry.held > 0 && delays.is_own_admitted))) {
        settle(segment, span, 0);
        continue;
      }
    }
    enforce(segment, has_kept_failing ? judge_of(segment, span).on_unreachable()
                                      : judge_of(segment, span).on_silence(stood_still_in));
  }
  // Or a restart of the far end would be taken for a dropper's way out.
  const auto is_held = [](const Entry& entry) { return !entry.is_settled && entry.held > 0; };
  segment.is_held_up = for_delays > 0 || std::ranges::any_of(segment.entries, is_held);
}

void Accounts::settle(Segment& segment, Span span, int64_t lost) {
  enforce(segment, judge_of(segment, span).on_loss(lost));
}

LossJudge Accounts::judge_of(Segment& segment, Span span) const {
  const link::Overload& overload = context_.links.overload();
  const std::span<const Entry> entries = segment.entries_in(span);
  return {segment,
          span,
          {.touched_span =
               !entries.empty() && overload.had(link::kShortage, began(entries.front().interval) - limits::kLagMemory),
           .stalls_segment = overload.has(link::kShortage) && overload.has_stalled(segment.route[1]),
           .stood_still = stood_still(span)}};
}

bool Accounts::stood_still(Span span) const {
  return context_.links.overload().stood_still(began(span.first), began(span.end) + limits::kLifetime);
}

void Accounts::enforce(const Segment& segment, const Judgement& judgement) {
  context_.counters.strikes += judgement.debits;
  const auto began_or_now = [&](std::optional<Interval> one) { return one ? began(*one) : context_.clock.now(); };
  for (const auto& [offence, when, shown, clean_from] : judgement.charges)
    penalty_.report(segment.route, offence, began_or_now(when), shown, began_or_now(clean_from));
}

}  // namespace tallymesh::audit
