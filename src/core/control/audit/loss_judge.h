// When is a segment `lossy`? Promise 2 is decided here, from the segment's entries and its two ends' summaries alone:
// the judge has no clock, map or ledger. audit/account.h brings it the cases, and audit/offences.h says what each
// offence costs.
//
// Whatever the far end does not confirm is a debit, be it lost, altered, expired or passed over in silence. Every
// allowance is rationed or public: overflow up to normal loss, a rare burst of it, any overflow at a router that has
// declared itself congested, and a credit for outages. No overflow excuses protected packets that kept within their
// guaranteed rates (count/guaranteed_rates.h). This proves nothing to a third party, so it never leads to blame.
#pragma once

#include <absl/functional/function_ref.h>

#include "boundary/segment.h"
#include "control/audit/offences.h"

namespace tallymesh::audit {

// The overflow that a segment's inner routers noted, by whether they have declared themselves congested.
struct OverflowReports {
  int64_t declared = 0;
  int64_t undeclared = 0;
  int64_t beyond_guarantees = 0;  // of the declared: see Admissions::excuses_guarantees_to
  bool is_forgotten = false;      // one that has not declared itself has restarted since, and cannot tell
};

// Of CPU, among the routers around the judge: see boundary/overload.h.
struct Shortage {
  bool touched_span = false;    // there has been one since the span's first packets
  bool stalls_segment = false;  // there is one now, and the segment's second router is among those that stall
  bool stood_still = false;     // the judge did, while the span's packets were on their way
};

struct Judgement {
  struct Charge {
    Offence offence;
    std::optional<count::Interval> when;  // nothing if it is still going on
    Shown shown;
    std::optional<count::Interval> clean_from;  // if the loss is known to have ended
  };
  absl::InlinedVector<Charge, 2> charges;
  int debits = 0;              // how many were entered
  Duration lost_in_outages{};  // as in audit/outages.h
};

// Judges one span of one segment, once. Each question marks in the entries what it has settled.
class LossJudge {
 public:
  LossJudge(count::Segment& segment, count::Span span, Shortage shortage)
      : segment_(segment), span_(span), entries_(segment.entries_in(span)), shortage_(shortage) {}

  // Both ends have counted all of it. It stays open if an inner router must first declare itself congested.
  [[nodiscard]] Judgement on_summaries(const pb::Summary& ours, const pb::Summary& theirs,
                                       OverflowReports overflow_reports) &&;
  // The far end has had so many undated packets, and `came_out` is its `with_undated`: see wire/messages.proto.
  [[nodiscard]] Judgement on_undated(uint64_t undated, uint64_t came_out) &&;
  // So many packets count as lost, with no allowance.
  [[nodiscard]] Judgement on_loss(int64_t packets) &&;
  // No answer has come, although an opening must have arrived. `stood_still_in` is as in Shortage, for later intervals.
  [[nodiscard]] Judgement on_silence(absl::FunctionRef<bool(count::Interval)> stood_still_in) &&;
  // No answer has come, but a link went down or came back around every opening.
  [[nodiscard]] Judgement on_unreachable() &&;
  // An end has lost its counts. `was_ignored` if the far end failed only after an answer was overdue.
  [[nodiscard]] Judgement on_counts_lost(bool was_ignored) &&;

 private:
  bool is_settled() const { return std::ranges::all_of(entries_, &count::Entry::is_settled); }
  bool reaches(Offence threshold, int64_t lost_in_span) const;
  int64_t normal_overflow() const;
  bool has_room_for(int64_t overflow) const;
  bool take_burst(const pb::Summary::Count& arrived, int64_t excess);
  bool object();
  Duration lost_in_outages(const pb::Summary::Count& arrived, OverflowReports overflow_reports) const;
  void mark_settled();
  void settle(int64_t lost, Shown shown, int64_t guaranteed_lost = 0);
  void debit(int64_t lost, Shown shown);
  int count_losing_intervals(const pb::Summary::Count& arrived, OverflowReports overflow_reports) const;
  void count_losing_span(int64_t lost);
  void charge(Offence offence, std::optional<count::Interval> when, Shown shown = Shown::kByWaiting) {
    judgement_.charges.push_back({offence, when, shown});
  }

  count::Segment& segment_;
  count::Span span_;
  std::span<count::Entry> entries_;
  Shortage shortage_;
  bool has_end_stood_still_ = false;
  int losing_intervals_ = 0;  // at the end of the span
  Judgement judgement_;
};

// Even if they are no evidence.
bool can_both_be_true(const pb::Summary& ours, const pb::Summary& theirs);

// Whether the two summaries cannot both be true, or show a loss that would bring a verdict at once.
bool is_grave(count::Segment& segment, count::Span span, const pb::Summary& ours, const pb::Summary& theirs,
              OverflowReports overflow_reports);

// Reasons not to let a thin segment save up its intervals for one summary. It has a debit, an open objection or a
// recent burst:
bool is_in_trouble(const count::Segment& segment, count::Span span);
// Or it has had more than normal overflow in the intervals before the span.
bool is_using_up_its_allowance(const count::Segment& segment, count::Span span);

}  // namespace tallymesh::audit
