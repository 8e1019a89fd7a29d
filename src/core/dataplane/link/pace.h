// The rate of a wire that carries less than it is sent. There is no limit until the wire falls behind: see arrears.h.
// From then on the link is shaped to what the wire carries, so that the queue is in the router, where it is fair and
// its drops are noted. The pace keeps trying for more, until the wire shows a queue or, like a policer, loses.
//
// Either end can feign a full wire. So a link without a certified capacity must advertise a figure, by which it is then
// audited like a certified one: the far end must see that much arrive, victims have their guaranteed rates, and lasting
// overflow is `congested`. A certified link is still audited by its certificate.
#pragma once

#include "dataplane/link/arrears.h"

namespace tallymesh::link {

class Pace {
 public:
  Pace() = default;
  // For a wire that has not been watched until now.
  Pace(Instant now, Duration least_round_trip) : base_(least_round_trip), last_trip_(base_), round_began_(now) {}

  // Such a link is owed its certificate's rate, and its overflow counts against it. So it never stops trying for more.
  void set_certified(bool is_certified) { is_certified_ = is_certified; }
  void on_ack(Instant now, const Progress& progress, bool may_begin = true);
  // Of a datagram that an ACK has reported missing.
  void on_repair(size_t bytes, bool is_first);
  // A router that is short of CPU looks like a full wire, so nothing is learned meanwhile.
  void skip_round(Instant now);
  // The neighbour can take no more than that.
  void on_told(Instant now, double bytes_per_second);
  // `is_held_back`: frames wait for the pace. The limit is lifted once none has for long.
  void poll(Instant now, bool is_held_back);

  // Both are 0 if there is no limit.
  double bytes_per_second() const { return rate_; }
  // Each repair takes the room of a packet.
  bool is_for_a_full_wire() const { return rate_ > 0 && !is_bad_; }
  // What to advertise: never more than the pace, and it seldom changes.
  uint64_t figure_bps() const { return figure_bps_; }

 private:
  void judge(Instant now, const Round& round, bool may_begin);
  Duration time_on_wire(const Round& round) const;
  double mean_carried(const Round& round);
  bool overflows(Instant now, const Round& round);
  void follow_queue(Instant now, const Round& round, double carried, Duration queue, Duration rise);
  void slow_down(Instant now, double carried, Duration queue);
  void back_off(Instant now, double carried);
  void speed_up(Instant now, Duration queue, Duration length);
  void set_rate(Instant now, double bytes_per_second);
  void set_figure(Instant now, double bytes_per_second);

  bool is_certified_ = false;
  double rate_ = 0;
  double growth_ = 0;
  double carried_ = 0;  // by the wire, at the last cut
  uint64_t figure_bps_ = 0;
  Instant figured_{};
  Instant last_full_{};
  Instant drained_at_{};                // the wire's queue, if it is ours, by the last cut
  bool has_cut_twice_ = false;          // for that queue
  Duration base_ = limits::kLate;       // the round trip without a queue
  Duration last_trip_ = limits::kLate;  // of the round before
  Duration jitter_{};                   // its mean change while there was no limit
  double lately_carried_ = 0;
  Arrears arrears_;

  double excess_loss_ = 0;      // datagrams, summed as the far end's WireLoss does
  Instant settled_at_{};        // from then on, losses are of what was sent after the last cut
  int64_t lost_since_cut_ = 0;  // and not yet repaired
  Duration rest_{};
  Instant rests_until_{};
  int cuts_ = 0;             // in this rest
  double uncut_rate_ = 0;    // before them
  bool is_policed_ = false;  // it loses before it shows a queue
  bool has_buffer_ = false;  // it queued long before it lost, so loss tells nothing more
  bool is_bad_ = false;      // it loses at any rate

  Instant round_began_{};
  Round round_;
  Duration held_for_{};  // in this round
  Instant polled_{};
};

}  // namespace tallymesh::link
