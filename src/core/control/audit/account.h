// Promise 2. Each end of a segment keeps an account of what it sent in, less what the far end confirms. This is the
// book-keeping that needs a clock and a map: it ages the entries, credits and rations outages, and notices silence.
// What a loss amounts to is for audit/loss_judge.h to say.
#pragma once

#include "base/router_set.h"
#include "control/audit/loss_judge.h"
#include "control/audit/penalty.h"
#include "control/context.h"

namespace tallymesh::audit {

// What holds up a segment's summaries: see audit/backlogs.h.
struct Delays {
  Duration elsewhere{};                // than in the judge's own queue, there and back
  bool is_admitted_elsewhere = false;  // one of the routers that they wait in has declared itself congested
  bool is_own_admitted = false;        // the judge has
};

// The worker must be held for every call but outage_seen_until() and is_whole().
class Accounts {
 public:
  Accounts(control::Context& context, Penalty& penalty)
      : context_(context), segment_counters_(context.counts->segments()), penalty_(penalty) {}

  // At each poll. A segment has its turn every limits::kAccountTick, unless it sleeps. Returns how many are to have
  // theirs in this poll.
  size_t begin_poll();
  // Gives so many their turn. Returns those of them whose links are all up.
  std::vector<count::Segment*> keep(size_t most);
  // Whether a segment in use has lately had a link down at its turn. Only then does it matter by which segments reports
  // come.
  Instant outage_seen_until() const { return outage_seen_until_; }
  // Whether its links are all up, and have been since then.
  bool is_whole(const Route& route, Instant since = Instant::max()) const;
  // Copies into its closed entries what other parts would forget during an outage.
  void close(count::Segment& segment) const;
  // Settles the span by both ends' summaries of it, unless an inner router must first declare itself congested.
  void compare(count::Segment& segment, count::Span span, const pb::Summary& ours, const pb::Summary& theirs,
               OverflowReports overflow_reports);
  // Whatever has become of the span's entries: the far end may have had nothing but undated packets.
  void check_undated(count::Segment& segment, count::Span span, const pb::Sample& theirs);
  // Debits all of each interval about which limits::kQuestions have gone unanswered, unless failures explain that. It
  // asks for longer while summaries are held up, and in the end excuses what overflow would.
  void give_up(count::Segment& segment, Delays delays = {});
  // Whether a summary has taken so long that either end may have forgotten the first of its intervals.
  bool is_stale(const count::Segment& segment, count::Span span) const;
  // For summaries that disagree gravely, if an end has stalled in those intervals: see audit/stalls.h. It writes them
  // off, and leaves the rest of the span to be asked about again. False if the budget does not allow it.
  bool excuse_stall(count::Segment& segment, count::Span span, count::Span stalled);
  // So many of its packets count as lost, with no allowance.
  void settle(count::Segment& segment, count::Span span, int64_t lost);
  // Closes, with nothing owed, the entries of every segment that holds the router.
  void forgive(RouterId router);
  // Of the segments that hold this router or link, so that it adds to the rate of no later window.
  void forget_judged_loss(const Route& part, Instant until);

 private:
  void note_drains();
  void pass_over_idle_failures();
  bool tick(count::Segment& segment);
  void age_since(count::Segment& segment, Instant since) const;
  void rest(count::Segment& segment, bool is_up);
  Duration time_to_rest(const count::Segment& segment, bool is_up) const;
  void age_recent(count::Segment& segment) const;
  void expect_late_news(count::Segment& segment) const;
  bool take_whole_outage_budget(count::Segment& segment) const;
  void credit_late_news(count::Segment& segment, count::Span span) const;
  void credit_outage(count::Segment& segment) const;
  void charge_outage(count::Segment& segment) const;
  void report_outage(const Route& route, count::Span span, Duration lost);
  void refund_planned_restart(count::Segment& segment) const;
  void limit_outage(count::Segment& segment, bool is_up) const;
  void forget_old(count::Segment& segment) const;
  void note_silence(count::Segment& segment) const;
  void write_off(count::Segment& segment, count::Span span);
  LossJudge judge_of(count::Segment& segment, count::Span span) const;
  bool stood_still(count::Span span) const;  // while its packets were on their way
  void enforce(const count::Segment& segment, const Judgement& judgement);
  Instant began(count::Interval interval) const {
    return context_.clock.instant_of_packet_time(count::start_of(interval));
  }

  control::Context& context_;
  count::Segments& segment_counters_;
  Penalty& penalty_;
  Ticker ticks_{limits::kAccountTick};
  int64_t round_ = 0;    // of ticks
  Instant this_tick_{};  // when each began
  Instant last_tick_{};
  Instant outage_seen_until_{};
  RouterSet drained_;  // of late, wholly or on a link
  Instant drains_seen_until_{};
  Ticker passes_{limits::kFirstHoldDown / 2};  // over idle segments,
  uint64_t failures_passed_ = 0;               // and the map's count at the last
};

}  // namespace tallymesh::audit
