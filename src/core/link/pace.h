// The rate of a wire that has no certified capacity. There is no limit until the wire shows a queue that overflows or
// keeps growing, which a bad wire does not. From then on the link is shaped to what the wire carries, so that the queue
// is in the router, where it is fair and its drops are noted.
//
// Either end can feign a full wire. So the router must advertise a figure, by which the link is then audited like a
// certified one: the far end must see that much arrive, victims have their floors, and lasting overflow is `congested`.
#pragma once

#include <optional>

#include "base/limits.h"

namespace tallymesh::link {

// What receipts told that was new.
struct Progress {
  int64_t arrived = 0;  // datagrams
  size_t arrived_bytes = 0;
  int64_t lost = 0;                       // less those that turn out to have been overtaken
  Duration round_trip = Duration::max();  // the shortest that was measured
};

class Pace {
 public:
  void on_receipt(Instant now, const Progress& progress);
  // A router that is short of CPU looks like a full wire, so nothing is learned meanwhile.
  void skip_round(Instant now);
  // The neighbour can take no more than that.
  void on_told(Instant now, double bytes_per_second);
  // `is_held_back`: frames wait for the pace. The limit is lifted once none has for long.
  void poll(Instant now, bool is_held_back);

  // Both are 0 if there is no limit.
  double bytes_per_second() const { return rate_; }
  // What to advertise: never more than the pace, and it seldom changes.
  uint64_t figure_bps() const { return figure_bps_; }

 private:
  void judge(Instant now, const Progress& round, Duration length);
  void slow_down(Instant now, double carried, Duration queue);
  void speed_up(Instant now, Duration queue);
  void set_figure(Instant now, double bytes_per_second);

  double rate_ = 0;
  double growth_ = 0;
  double carried_ = 0;  // by the wire, at the last cut
  uint64_t figure_bps_ = 0;
  Instant figured_{};
  Instant last_full_{};
  Instant drained_at_{};                // the wire's queue, if it is ours, by the last cut
  Duration base_ = limits::kLate;       // the round trip without a queue
  Duration last_trip_ = limits::kLate;  // of the round before
  int rises_ = 0;                       // rounds in a row in which that grew
  Duration climb_{};                    // how far it has grown by degrees
  Duration jitter_{};                   // its mean change while there was no limit
  bool seemed_full_ = false;

  Instant round_began_{};
  Progress round_;
  Duration held_for_{};  // in this round
  Instant polled_{};
};

}  // namespace tallymesh::link
