// What this router's time rests on, and when a mesh whose time is wrong goes to that of its hosts.
//
// A router that stepped alone would be called back by its neighbours. So each advertises that its host contradicts the
// mesh, all count those advertisements, and they step at one moment. The rest follow by the vote: see clock_vote.h.
#pragma once

#include "base/ranges.h"
#include "router/journal.h"
#include "routing/flooding.h"

namespace tallymesh {

class TimeSource {
 public:
  TimeSource(const wire::Self& self, Clock& clock, routing::Flooding& flooding, const routing::Topology& topology,
             Journal& journal)
      : self_(self), clock_(clock), flooding_(flooding), topology_(topology), journal_(journal) {}

  // With the epochs that its disk calls spent.
  void on_start(const Ranges& spent);
  void poll(bool is_sealing, bool has_history);
  // Returns the step to the host's time, if one is due.
  std::optional<Duration> take_step();
  // Whether this router, or one that it reaches, knows the time. Raises an alarm if it is asked in vain for long.
  bool finds_support();
  // The operator has checked the time.
  void on_resume();
  // After any step of the clock.
  void on_step();
  // It has just gone to its host's time, and others may be about to.
  bool awaits_the_others() const { return clock_.now() < stepped_ + limits::kIslandPatience; }

 private:
  Clock::Basis find_basis() const;
  void set_basis(Clock::Basis basis, routing::Flooding::News news);
  void alarm_if_contradicted();
  void count_hosts();
  bool may_slew() const;
  bool needs_a_step() const;
  bool may_speak_up() const;
  std::optional<Duration> error_by_most_hosts() const;

  const wire::Self& self_;
  Clock& clock_;
  routing::Flooding& flooding_;
  const routing::Topology& topology_;
  Journal& journal_;
  Instant kept_from_ = clock_.now() + limits::kDelta * 1s;  // if it seals until then
  std::optional<Epoch> counted_round_;
  std::optional<Instant> step_at_;
  Duration least_error_{};  // of those that step then
  Instant outvoted_until_ = Instant::never();
  Duration told_error_{};
  Instant stepped_ = Instant::never();  // to the host's time
  Duration rest_{};                     // after that, before it asks for another such step
  bool has_history_ = false;
  bool has_alarmed_ = false;
  bool is_checked_ = false;  // by the operator, or by seals before a restart. A step ends it
  Ticker searches_{200ms};
  std::optional<Instant> support_overdue_;
};

}  // namespace tallymesh
