#include "control/audit/loss_judge.h"

#include "base/invariant.h"
#include "control/ledger/summary.h"

namespace tallymesh::audit {
namespace {

using count::Entry;
using count::Interval;
using count::Segment;
using count::Span;

int64_t sum(std::span<const Entry> entries, auto figure) {
  int64_t all = 0;
  for (const Entry& entry : entries) all += std::invoke(figure, entry);
  return all;
}

// An entry's packets: all that this end counted in, those that its own queue did not drop,
int64_t sent(const Entry& entry) { return entry.sent.packets(); }
int64_t transmitted(const Entry& entry) { return std::max<int64_t>(0, sent(entry) - entry.overflowed.all); }
// those of them that no outage explains, and those that no overflow explains either.
int64_t owed(const Entry& entry) { return std::max<int64_t>(0, transmitted(entry) - entry.credit.all); }
int64_t guaranteed(const Entry& entry) { return int64_t{entry.promised} - entry.credit.protected_ones; }
// Without an answer. What arrived counts too: it may have been invented.
int64_t unconfirmed(const Entry& entry) { return owed(entry) + entry.arrived.packets() + entry.undated; }

enum class Window : uint8_t {
  kSpan,        // the one that is being judged
  kHalfMinute,  // the last limits::kLongWindowIntervals that had packets. With two fewer, there is no such window
  kMinute,      // all that the segment remembers: limits::kAccountMemory
};

enum Exemptions : uint8_t {
  kNormalOverflow = 1,  // undeclared, up to limits::kNormalLoss
  kAnyOutage = 2,       // the whole window, if it holds one: promise 1 calls that a failed link
};

// An offence takes a loss of `least` packets in the window, and of `rate` times those that `of` counts there.
struct Threshold {
  Offence offence;
  Window window;
  int64_t least;
  double rate;
  int64_t (*of)(const Entry&);
  int exempt;
};

constexpr auto kThresholds = std::to_array<Threshold>({
    // One packet counts, since the victim may be a small part of the segment's traffic.
    {Offence::kSomeLoss, Window::kSpan, 1, 0, sent, kNormalOverflow},
    {Offence::kHeavyLoss, Window::kMinute, limits::kLeastLoss, limits::kLossThreshold, sent, kNormalOverflow},
    // Promise 2 to its letter. Each allowance is small, but an attacker may take them all at once.
    {Offence::kLossWithOverflow, Window::kHalfMinute, limits::kLeastLoss, limits::kLongWindowLoss, transmitted,
     kAnyOutage},
    // In each of limits::kSteadySpans in a row. Only this one counts what is lost in a shortage of CPU.
    {Offence::kSteadyLoss, Window::kSpan, 1, limits::kLossThreshold, owed, kNormalOverflow | kAnyOutage},
    // Of packets whose fate will never be known.
    {Offence::kShortCut, Window::kSpan, 1, 0, sent, kNormalOverflow},
    {Offence::kUnreachable, Window::kSpan, limits::kLeastLoss, 0, sent, kNormalOverflow},
    {Offence::kCountsLost, Window::kSpan, limits::kLeastLoss, 0, sent, kNormalOverflow},
});

const Threshold& threshold_of(Offence offence) {
  const auto* row = std::ranges::find(kThresholds, offence, &Threshold::offence);
  INVARIANT(row != kThresholds.end());
  return *row;
}

std::span<const Entry> entries_in(Window window, Segment& segment, Span span) {
  if (window == Window::kSpan) return segment.entries_in(span);
  if (window == Window::kMinute) return segment.entries;
  const std::span<const Entry> so_far = segment.entries_in({0, span.end});
  if (so_far.size() + 1 < limits::kLongWindowIntervals) return {};
  return so_far.last(std::min(so_far.size(), limits::kLongWindowIntervals));
}

double part_of(double rate, int64_t packets) { return rate * static_cast<double>(packets); }

// Interval by interval, so that what is credited in one covers nothing in another.
int64_t shortfall(std::span<const Entry> entries, Interval first, auto due, const auto& arrived) {
  return sum(entries, [&](const Entry& entry) {
    const auto index = static_cast<int>(entry.interval - first);
    return std::max<int64_t>(0, due(entry) - (index < arrived.size() ? arrived[index] : 0));
  });
}

// By an outage or an overflow report.
int64_t unexplained(const Entry& entry, Interval first, const pb::Summary::Count& arrived,
                    OverflowReports overflow_reports) {
  const int64_t of_all = shortfall({&entry, 1}, first, owed, arrived.by_interval());
  const int64_t of_guarantees = shortfall({&entry, 1}, first, guaranteed, arrived.protected_by_interval());
  return std::max({of_all - overflow_reports.declared - overflow_reports.undeclared,
                   of_guarantees - overflow_reports.beyond_guarantees, int64_t{0}});
}

}  // namespace

Judgement LossJudge::on_summaries(const pb::Summary& ours, const pb::Summary& theirs,
                                  OverflowReports overflow_reports) && {
  INVARIANT(overflow_reports.declared >= 0 && overflow_reports.undeclared >= 0);
  if (is_settled()) return {};
  if (!can_both_be_true(ours, theirs)) return std::move(*this).on_loss(static_cast<int64_t>(segment_.packets(span_)));
  has_end_stood_still_ = ours.stood_still() || theirs.stood_still();
  const int64_t lost = shortfall(entries_, span_.first, owed, theirs.arrived().by_interval());
  const int64_t missing = std::max<int64_t>(0, lost - overflow_reports.declared);
  // No overflow explains a packet that was within its guaranteed rates.
  const int64_t guaranteed_lost =
      std::max<int64_t>(0, shortfall(entries_, span_.first, guaranteed, theirs.arrived().protected_by_interval()) -
                               overflow_reports.beyond_guarantees);
  losing_intervals_ = count_losing_intervals(theirs.arrived(), overflow_reports);
  if (guaranteed_lost > 0) debit(std::max(guaranteed_lost, missing - overflow_reports.undeclared), Shown::kByCounts);

  const int64_t pleaded = std::clamp<int64_t>(missing - guaranteed_lost, 0, overflow_reports.undeclared);
  const int64_t normal = normal_overflow();
  const bool is_excused =
      pleaded <= normal || (has_room_for(pleaded) && take_burst(theirs.arrived(), pleaded - normal));
  if (!is_excused && object()) return judgement_;
  judgement_.lost_in_outages = lost_in_outages(theirs.arrived(), overflow_reports);
  // Had it dropped so many, one of the inner routers would have declared itself by now, if it were correct and knew.
  const bool is_undeclared = !is_excused && static_cast<double>(pleaded) >
                                                limits::kFewPackets * static_cast<double>(segment_.route.size() - 2);
  if (is_undeclared && overflow_reports.is_forgotten) {
    charge(Offence::kOverflowForgotten, entries_.back().interval);
    for (Entry& entry : entries_) entry.is_doubted = false;
    settle(missing - pleaded, Shown::kByCounts, guaranteed_lost);
    return judgement_;
  }
  const int64_t excused = is_excused ? pleaded : normal;
  INVARIANT(0 <= excused && excused <= missing);  // an allowance is never a credit
  for (Entry& entry : entries_) {
    entry.is_doubted &= !is_excused;
    entry.excused = &entry == &entries_.back() ? excused : 0;
  }
  // Whether a declaration has come in time is a matter of waiting.
  settle(missing - excused, is_excused ? Shown::kByCounts : Shown::kByWaiting, guaranteed_lost);
  if (is_undeclared) charge(Offence::kUndeclaredCongestion, entries_.back().interval);
  return judgement_;
}

// It settles and books nothing, so it needs no entry in the span, and the order of summaries does not matter.
// What overflowed never arrives, so it covers no undated packet. But a figure of overflow may be too high, and then the
// packets were only late: that is a strike, as their debit would have been.
Judgement LossJudge::on_undated(uint64_t undated, uint64_t came_out) && {
  const Span origin = span_.origin_of_undated();
  const std::span<const Entry> origins = segment_.entries_in(origin);
  const auto went_in = static_cast<uint64_t>(sum(origins, sent));
  const int64_t unjudged_or_credited =
      sum(origins, [](const Entry& entry) { return entry.is_settled ? int64_t{entry.credit.all} : sent(entry); });
  // A longer span has its debit in its last entry.
  const int64_t debited = sum(segment_.entries_in({origin.first, origin.end + Segment::kLongestSpan}), &Entry::debit);
  if (came_out >= went_in + limits::kLeastLoss) {
    charge(Offence::kSurplus, span_.end - 1, Shown::kByCounts);
  } else if (came_out > went_in || std::cmp_greater(undated, unjudged_or_credited + debited)) {
    charge(Offence::kSomeLoss, span_.end - 1, Shown::kByCounts);
  }
  return judgement_;
}

Judgement LossJudge::on_loss(int64_t packets) && {
  if (!is_settled()) settle(packets, Shown::kByCounts);
  return judgement_;
}

// It counts as shown by counts: only a judge's graver delays can explain so long a silence. Its standstill
// excuses what it would in a summary, so to withhold one gains nothing.
Judgement LossJudge::on_silence(absl::FunctionRef<bool(Interval)> stood_still_in) && {
  const int64_t packets = sum(entries_, unconfirmed);
  has_end_stood_still_ = shortage_.stood_still;
  // Promise 2 has no time for all the questions about the last of those that make a steady loss. But one datagram
  // can be lost anywhere, so it takes two.
  const auto is_unanswered = [&](const Entry& entry) {
    return entry.interval >= span_.first && !entry.is_settled && entry.questions > 1 && entry.in_outages() == 0 &&
           !stood_still_in(entry.interval);
  };
  const auto unanswered = static_cast<int>(std::ranges::count_if(segment_.entries, is_unanswered));
  if (segment_.losing_spans + unanswered >= limits::kSteadySpans) losing_intervals_ = unanswered;
  return std::move(*this).on_loss(packets);
}

// No opening need have arrived. The verdict comes as soon as for a debit, but is that of a failure.
Judgement LossJudge::on_unreachable() && {
  if (is_settled()) return {};
  mark_settled();
  for (const Offence offence : {Offence::kShortCut, Offence::kUnreachable}) {
    if (reaches(offence, sum(entries_, unconfirmed))) charge(offence, span_.first);
  }
  return judgement_;
}

// A far end that says it has restarted gains nothing that it could not have by confirming everything. But a router in
// between can bring that about, as by luring its clock, after it has kept our openings from it.
Judgement LossJudge::on_counts_lost(bool was_ignored) && {
  const int64_t open = sum(entries_, [](const Entry& entry) { return entry.is_settled ? 0 : owed(entry); });
  if (was_ignored && reaches(Offence::kCountsLost, open)) charge(Offence::kCountsLost, span_.first);
  return std::move(*this).on_loss(0);
}

// The longer windows go by the debits in their entries, and not by `lost_in_span`.
bool LossJudge::reaches(Offence threshold, int64_t lost_in_span) const {
  const Threshold& rule = threshold_of(threshold);
  const std::span<const Entry> window = entries_in(rule.window, segment_, span_);
  const int64_t lost = rule.window == Window::kSpan ? lost_in_span : sum(window, &Entry::debit);
  if (lost < rule.least || (rule.exempt & kAnyOutage && sum(window, &Entry::in_outages) > 0)) return false;
  // Packets that are yet to be judged must not water the rate down.
  const int64_t judged = sum(
      window, [&](const Entry& entry) { return entry.is_settled || entry.interval < span_.end ? rule.of(entry) : 0; });
  const double overflow =
      std::min(static_cast<double>(sum(window, &Entry::excused)), part_of(limits::kNormalLoss, judged));
  return static_cast<double>(lost) + (rule.exempt & kNormalOverflow ? 0 : overflow) >= part_of(rule.rate, judged);
}

// How much undeclared overflow is normal: the span's own part, and what the intervals before it have left unused.
int64_t LossJudge::normal_overflow() const {
  const Interval first =
      std::min<Interval>(span_.first, span_.end - limits::kNormalLossTime / limits::kSummaryInterval);
  const std::span<const Entry> before = segment_.entries_in({first, span_.first});
  const double unused = part_of(limits::kNormalLoss, sum(before, sent)) + limits::kFewPackets -
                        static_cast<double>(sum(before, &Entry::excused));
  return static_cast<int64_t>(part_of(limits::kNormalLoss, sum(entries_, sent)) + std::max(unused, 0.0));
}

// Whether so much more overflow would leave the segment under the rate that counts overflow too.
bool LossJudge::has_room_for(int64_t overflow) const {
  // An interval has an entry even if all its packets came the other way.
  const auto with_packets = std::ranges::count_if(segment_.entries_in({0, span_.end}), sent);
  if (std::cmp_less(with_packets + 1, limits::kLongWindowIntervals)) return true;
  const Threshold& rule = threshold_of(Offence::kLossWithOverflow);
  const std::span<const Entry> window = entries_in(rule.window, segment_, span_);
  const int64_t lost = sum(window, &Entry::debit);
  return static_cast<double>(lost + sum(window, &Entry::excused) + overflow) < part_of(rule.rate, sum(window, rule.of));
}

// Queues overflow for a moment when traffic moves, as it does around a router that restarts. So one interval may
// explain what is beyond normal loss, but not another soon after it. A few packets are no burst.
bool LossJudge::take_burst(const pb::Summary::Count& arrived, int64_t excess) {
  for (const Entry& entry : entries_) {
    const bool is_allowed = entry.interval == segment_.burst ||
                            entry.interval >= segment_.burst + limits::kBurstSpacing / limits::kSummaryInterval;
    const int64_t lost = shortfall({&entry, 1}, span_.first, owed, arrived.by_interval());
    if (!is_allowed || lost < excess || static_cast<double>(lost) <= limits::kFewPackets) continue;
    segment_.burst = entry.interval;
    return true;
  }
  return false;
}

// Only this judge shows a correct router that it must declare itself congested. So the entries stay open while their
// summaries object, and the declaration has time to come back. Returns false once a segment has had that chance.
bool LossJudge::object() {
  const auto has_waited = [](const Entry& entry) { return entry.is_doubted && entry.questions >= limits::kObjections; };
  if (std::ranges::any_of(segment_.entries, has_waited)) return false;
  if (!segment_.is_doubted()) segment_.next_question = {};
  for (Entry& entry : entries_) {
    if (!std::exchange(entry.is_doubted, true)) entry.questions = entry.held = 0;
  }
  return true;
}

// Most of what is credited for an outage has arrived all the same. A segment that is young has no usual rate yet.
Duration LossJudge::lost_in_outages(const pb::Summary::Count& arrived, OverflowReports overflow_reports) const {
  const int64_t credited = sum(entries_, &Entry::in_outages);
  if (credited == 0) return {};
  const auto unbarred = [](const Entry& entry) { return transmitted(entry) - entry.barred; };
  const int64_t lost = std::min(credited, shortfall(entries_, span_.first, unbarred, arrived.by_interval()) -
                                              overflow_reports.declared - overflow_reports.undeclared);
  const std::span<const Entry> window = entries_in(Window::kHalfMinute, segment_, span_);
  if (lost < limits::kLeastLoss || window.empty()) return {};
  return Duration(limits::kSummaryInterval) * std::ssize(window) * lost / std::max(sum(window, transmitted), lost);
}

void LossJudge::mark_settled() {
  INVARIANT(!is_settled());  // no span is judged twice, and none without packets
  for (Entry& entry : entries_) entry.is_settled = true;
  segment_.opening.reset();
}

// `guaranteed_lost` were within their guaranteed rates, and are debited already.
void LossJudge::settle(int64_t lost, Shown shown, int64_t guaranteed_lost) {
  mark_settled();
  debit(lost, shown);
  count_losing_span(std::max(lost, guaranteed_lost));
  if (reaches(Offence::kLossWithOverflow, 0)) {
    charge(Offence::kLossWithOverflow, entries_in(Window::kHalfMinute, segment_, span_).front().interval, shown);
    if (sum(entries_, &Entry::debit) + sum(entries_, &Entry::excused) == 0)
      judgement_.charges.back().clean_from = span_.first;
  }
}

// The loss includes the debits that the span has already.
void LossJudge::debit(int64_t lost, Shown shown) {
  lost -= sum(entries_, &Entry::debit);
  // Kept, it would count toward a verdict once the shortage is over, and until then multiply the segment's summaries.
  if (lost <= 0 || shortage_.touched_span) return;
  Entry& last = entries_.back();
  last.debit += lost;
  ++judgement_.debits;
  if (reaches(Offence::kSomeLoss, lost)) charge(Offence::kSomeLoss, last.interval, shown);
  if (!reaches(Offence::kHeavyLoss, 0)) return;
  // A failure that became known late can leave a debit, and is treated only as a failure.
  const bool has_failed = std::ranges::any_of(entries_, [](const Entry& entry) { return entry.credit.all > 0; });
  charge(has_failed ? Offence::kHeavyLossNearOutage : Offence::kHeavyLoss, last.interval, shown);
}

// A thin segment saves up intervals. Its summary stands for the last ones that have each lost too much, with no
// overflow report to explain it. So one stall still stands for one.
int LossJudge::count_losing_intervals(const pb::Summary::Count& arrived, OverflowReports overflow_reports) const {
  const auto has_lost = [&](const Entry& entry) {
    const int64_t lost = unexplained(entry, span_.first, arrived, overflow_reports);
    return lost > 0 && static_cast<double>(lost) >= part_of(limits::kLossThreshold, owed(entry));
  };
  return static_cast<int>(std::find_if_not(entries_.rbegin(), entries_.rend(), has_lost) - entries_.rbegin());
}

// Stalls lose packets in some intervals and not in others. A segment that loses them in every one is lossy, however
// short of CPU its judge and the routers around are. An outage neither counts nor helps. Nor does loss
// while one of the two ends stood still. To feign that gains the far end nothing that it could not have by confirming
// all.
void LossJudge::count_losing_span(int64_t lost) {
  if (sum(entries_, owed) == 0 || sum(entries_, &Entry::in_outages) > 0) return;
  uint8_t& in_a_row = segment_.losing_spans;
  const bool is_losing = reaches(Offence::kSteadyLoss, lost);
  if (is_losing && has_end_stood_still_) return;
  in_a_row = is_losing ? std::min<int>(in_a_row + std::max(losing_intervals_, 1), limits::kSteadySpans) : 0;
  if (in_a_row < limits::kSteadySpans) return;
  // Stalls that last are avoided too, but it shows when they end. To feign them gains less than to spare one interval.
  charge(shortage_.stalls_segment ? Offence::kSteadyLossInShortage : Offence::kSteadyLoss, std::nullopt,
         Shown::kByLasting);
}

bool can_both_be_true(const pb::Summary& ours, const pb::Summary& theirs) {
  return verdict::is_subset(theirs.arrived(), ours.sent()) && verdict::is_subset(ours.arrived(), theirs.sent());
}

bool is_grave(Segment& segment, Span span, const pb::Summary& ours, const pb::Summary& theirs,
              OverflowReports overflow_reports) {
  const Threshold& rule = threshold_of(Offence::kHeavyLoss);
  const auto missing = [&](const Entry& entry) {
    return entry.is_settled ? 0 : unexplained(entry, span.first, theirs.arrived(), overflow_reports);
  };
  const int64_t lost = sum(segment.entries_in(span), missing);
  const int64_t debits = lost + sum(segment.entries, &Entry::debit);
  const int64_t judged = sum(segment.entries_in({0, span.end}), rule.of);
  return !can_both_be_true(ours, theirs) ||
         (lost > 0 && debits >= rule.least && static_cast<double>(debits) >= part_of(rule.rate, judged));
}

bool is_in_trouble(const Segment& segment, Span span) {
  return std::ranges::any_of(segment.entries, &Entry::debit) || segment.losing_spans > 0 || segment.is_doubted() ||
         span.first <= segment.burst + limits::kThinIntervals;
}

bool is_using_up_its_allowance(const Segment& segment, Span span) {
  if (std::ranges::none_of(segment.entries, &Entry::excused)) return false;
  int64_t packets = 0;
  double excused = 0;
  for (const Entry& entry : segment.entries) {
    if (!entry.is_settled || entry.interval + limits::kThinIntervals < span.first) continue;
    packets += sent(entry);
    excused += entry.excused;
  }
  return excused >= limits::kFewPackets / 2 && excused > part_of(limits::kNormalLoss, packets);
}

}  // namespace tallymesh::audit
