// When to ask a neighbour whether it is there, and when to give it up. A link that carries something must answer
// quickly. An idle one is only listened to, which is far cheaper.
//
// Two ideas are Lifeguard's. Time in which this router did not run is not held against the neighbour, and a neighbour
// that has lately been slow to answer gets longer. Both go by what this router saw, never by anybody's word.
//
// Where routers stall all around, each link that fails is work for all of them, and makes the stalls longer. So there
// the dead time follows the stalls, and traffic leaves a dead neighbour by link/silence.h. See
// journal/decisions/collapse.md.
#pragma once

#include "boundary/slowness.h"

namespace tallymesh::link {

class Liveness {
 public:
  Liveness(Instant now, Duration dead_time, Slowness& slowness)
      : configured_(dead_time), slowness_(slowness), heard_(now) {}

  void expect_answer(Instant now) { unanswered_since_ = unanswered_since_.value_or(now); }
  // Returns how late the answer was, if one was demanded.
  Duration on_heard(Instant now, Duration round_trip);
  void on_pause(Duration pause);
  // The neighbour is known to be busy, and gets that much longer before it has shown itself slow. `stall` is
  // Overload::longest_stall().
  void set_patience(Duration patience, Duration stall = 0s);

  // Of an idle link. A long dead time needs fewer hellos, but a neighbour with the usual one must not have to probe.
  Duration hello_period() const {
    return std::clamp(configured_ / 2, limits::kHelloPeriod, limits::kLongestHelloPeriod);
  }
  Instant no_probe_before() const { return unanswered_since_ ? Instant{} : hello_overdue(); }
  // How many probes to send now. They go ever more thickly toward the deadline, to outlast a burst of loss.
  int probes_due(Instant now, Duration round_trip);
  // Once true, the session must end.
  bool has_expired(Instant now, Duration round_trip);
  Duration dead_time(Instant now) const;
  // For long enough that what waited for the link may have expired.
  bool was_just_silent(Instant now) const { return silent_until_ >= now - limits::kLate; }
  void forget_silence() { silent_until_ = Instant::never(); }

 private:
  Instant hello_overdue() const { return heard_ + hello_period() + limits::kHelloPeriod; }
  Instant deadline(Instant now, Duration round_trip) const;

  Duration configured_;
  Slowness& slowness_;
  Duration patience_{};
  Duration longest_ = limits::kMostDeadTimes * configured_;
  Instant heard_;
  Instant grace_until_ = heard_ + limits::kOpeningGrace;
  Instant silent_until_ = Instant::never();
  Instant last_probe_{};
  std::optional<Instant> unanswered_since_;
  std::optional<Instant> probed_since_;
};

}  // namespace tallymesh::link
