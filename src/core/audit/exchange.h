// The two ends of each segment exchange signed summaries, through the segment itself, and judge them. That needs no
// correct ingress and no asker, and an end flags only what it saw itself.
//
//   one end --opening--> inner routers --> the other end --answer--> inner routers --> the first end
//
// Why correct ends never contradict each other: every router that signs or relays an opening departs no more packets of
// its intervals, and has had one session with each of its neighbours in the segment since before it took the first. So
// each packet that the downstream end counted came in the session that the opening used, from a router that took it in
// the session that the opening used, and so on up to the upstream end, which counted it before it left.
#pragma once

#include <deque>

#include "audit/penalty.h"
#include "tally/overflows.h"
#include "verdict/summary.h"

namespace tallymesh::audit {

class Exchange {
 public:
  using Edit = std::function<void(pb::Summary&)>;

  Exchange(tally::Context& context, tally::Census& census, const tally::Overflows& overflows, Penalty& penalty)
      : context_(context), census_(census), overflows_(overflows), penalty_(penalty) {}

  // Sees each summary before it is signed.
  void set_edit(Edit edit) { edit_ = std::move(edit); }

  void on_message(RouterId from, const pb::Exchange& message);
  void poll();
  // Together with the census.
  void clear();

 private:
  struct Own {
    verdict::Summary summary;
    uint64_t doomed = 0;
  };
  struct Waiting {
    Own opening;
    tally::Interval overdue;
  };

  void open(tally::Segment& segment, tally::Interval end);
  bool is_steady(const Route& route, tally::Interval first) const;
  void charge_failures(const Route& route, tally::Interval first);
  void give_up_waiting();

  bool is_covered(const verdict::Summary& summary, size_t position) const;
  void relay(const verdict::Summary& summary, size_t position, const pb::Exchange& message);
  void answer(const verdict::Summary& opening, const pb::Exchange& message);
  bool saw_full(const link::Link& link, tally::Span span) const;
  Own sign(const Route& route, const tally::Segment* segment, tally::Span span, std::string after);
  void send(const Route& route, size_t position, pb::Exchange message);

  void judge(const Own& own, const verdict::Summary& theirs, const pb::Exchange& message);
  uint64_t overflowed(const Route& route, const verdict::Summary& theirs, const pb::Exchange& message) const;
  void strike(const Route& route, tally::Span span);

  tally::Context& context_;
  tally::Census& census_;
  const tally::Overflows& overflows_;
  Penalty& penalty_;
  Edit edit_;
  std::array<tally::Interval, 2> opened_{};  // by the turn: see poll
  std::deque<std::pair<Route, tally::Interval>> due_;
  std::map<std::string, Waiting> waiting_;  // by the opening's digest
  std::map<std::pair<RouterId, size_t>, Budget> relayed_;
  std::map<std::pair<Route, bool>, size_t> repeats_;  // openings and answers relayed since the last turn
};

}  // namespace tallymesh::audit
