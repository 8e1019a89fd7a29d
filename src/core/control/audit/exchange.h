// The two ends of each segment exchange signed summaries, through the segment itself, and judge them. That needs no
// correct ingress and no asker, and an end flags only what it saw itself.
//
//   one end --opening--> inner routers --> the other end --answer--> inner routers --> the first end
//
// Why correct ends never contradict each other: every router that signs or relays an opening departs no more packets of
// its intervals, and has had one session with each of its neighbours in the segment since before it took the first. So
// each packet that the downstream end counted came in the session that the opening used, from a router that took it in
// the session that the opening used, and so on up to the upstream end, which counted it before it left.
//
// A router that was resumed from a snapshot may have forgotten packets that it sent. It finds that out from the ACK
// that comes with each message from its neighbour. So an opening has passed that check only for the packets that went
// the other way, and too many arrivals from its author are held against the segment only once an answer shows them.
//
// Only blame needs all that. An opening that gets no answer is sent again as `blind`: with the same counts and sums,
// but as no evidence, so that it may cross any session.
#pragma once

#include <deque>

#include "control/audit/account.h"
#include "control/audit/admissions.h"
#include "control/audit/backlogs.h"
#include "control/audit/stalls.h"
#include "control/audit/watchlist.h"
#include "control/audit/withheld_verdicts.h"
#include "control/context.h"
#include "control/ledger/summary.h"

namespace tallymesh::audit {

class Exchange {
 public:
  using Edit = std::function<void(pb::Summary&)>;

  Exchange(control::Context& context, Admissions& admissions, Backlogs& backlogs, const Stalls& stalls,
           Penalty& penalty)
      : context_(context),
        segment_counters_(context.counts->segments()),
        admissions_(admissions),
        backlogs_(backlogs),
        stalls_(stalls),
        accounts_(context, penalty),
        withheld_verdicts_(context.clock, context.ledger, penalty) {}

  // Sees each summary before it is signed.
  void set_edit(Edit edit) { edit_ = std::move(edit); }

  void on_message(RouterId from, const pb::Exchange& message);
  void poll();
  Watchlist& watchlist() { return watchlist_; }
  Instant outage_seen_until() const { return accounts_.outage_seen_until(); }
  void forgive(RouterId router) {
    const auto held = context_.counts.hold();
    accounts_.forgive(router);
    watchlist_.on_pardon(router);
    forget_withheld_verdicts({router}, Instant::max());
  }
  void forget_withheld_verdicts(const Route& part, Instant until) { withheld_verdicts_.forgive(part, until); }
  void forget_judged_loss(const Route& part, Instant until) {
    const auto held = context_.counts.hold();
    accounts_.forget_judged_loss(part, until);
  }

 private:
  void keep_accounts();
  void keep_accounts(size_t most);
  std::optional<count::Span> due(const count::Segment& segment) const;
  void open(count::Segment& segment);
  Delays delays_on(const Route& route) const;

  bool is_covered(const verdict::Summary& summary, size_t position) const;
  void relay(const verdict::Summary& summary, size_t position, const pb::Exchange& message);
  bool lay_to_slowdown(const verdict::Summary& summary);
  void confess(const verdict::Summary& summary);
  verdict::Summary sign(const Route& route, count::Span span, pb::Summary says, pb::Sample sample, bool is_overdue);
  pb::Exchange& begin_message(const verdict::Summary& summary, bool is_overdue);
  void send_message(const verdict::Summary& summary, size_t position);

  void judge(count::Segment& segment, const verdict::Summary& theirs, const pb::Exchange& message);
  bool is_too_soon_for_proof(const Route& route, count::Span span) const;
  OverflowReports overflowed(const Route& route, const verdict::Summary& theirs, const pb::Exchange& message) const;

  control::Context& context_;
  count::Segments& segment_counters_;  // only while the worker is held
  Admissions& admissions_;
  Backlogs& backlogs_;
  const Stalls& stalls_;
  Accounts accounts_;
  WithheldVerdicts withheld_verdicts_;
  Watchlist watchlist_{context_.clock};
  Edit edit_;
  Ticker turns_{limits::kSummaryInterval};
  // By thickness, in steps of eight times the packets. The queues take turns, so a crowd keeps only its like waiting.
  std::map<size_t, std::deque<Route>> due_;
  HashMap<std::pair<RouterId, size_t>, TokenBucket> relayed_;
  HashMap<std::pair<Route, bool>, size_t> resends_;  // openings and answers relayed since the last turn
  // Kept only for their memory.
  verdict::Summary incoming_;
  pb::Control outgoing_;
};

}  // namespace tallymesh::audit
