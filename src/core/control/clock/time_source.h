// What this router's time rests on, and when a mesh whose time is wrong goes to that of its hosts.
//
// A router that stepped alone would be called back by its neighbours. So each advertises that its host contradicts the
// mesh, all count those advertisements, and all step at one moment. One that misses it follows by the vote: see
// clock_vote.h.
//
// So other routers steer the clock, but never bear it out: a liar says just what a router with NTP says. A router seals
// only by a time that its own host or the operator has confirmed.
#pragma once

#include "base/ranges.h"
#include "control/flood/flooding.h"
#include "control/ledger/ledger.h"
#include "manage/event_writer.h"

namespace tallymesh {

class TimeSource {
 public:
  TimeSource(const wire::Self& self, Clock& clock, verdict::Ledger& ledger, routing::Flooding& flooding,
             const routing::Topology& topology, EventWriter& event_writer)
      : self_(self),
        clock_(clock),
        ledger_(ledger),
        flooding_(flooding),
        topology_(topology),
        event_writer_(event_writer) {}

  void load(const std::map<std::string, std::string>& stored);
  // With the epochs that its disk calls spent. `has_run_on` if its host may have been up since it sealed the last.
  void on_start(const Ranges& spent, bool has_run_on);
  void poll(bool is_sealing, std::optional<routing::Dissent> dissent);
  // Returns the step to the hosts' time, if one is due.
  std::optional<Shift> take_step();
  void set_requires_ntp(bool requires_ntp) { requires_ntp_ = requires_ntp; }
  bool requires_ntp() const { return requires_ntp_; }
  // Whether it may seal by this time.
  bool is_borne_out() const { return !requires_ntp_ || is_checked_ || clock_.is_confirmed(); }
  // At each poll, with whether nothing but the time keeps it from sealing. Raises an alarm if that lasts.
  void alarm_if_overdue(bool lacks_only_time);
  // Whether the hosts of more than f routers that it reaches agree with the time, or the mesh has stepped to it at
  // their word.
  bool is_that_of_synchronised_hosts() const;
  // The operator has checked the time.
  void on_resume();
  // After any step of the clock.
  void on_step();
  // It has just gone to the hosts' time, and others may be about to.
  bool awaits_the_others() const { return clock_.now() < stepped_ + limits::kPartitionPatience; }

 private:
  Clock::Basis find_basis() const;
  void set_basis(Clock::Basis basis, routing::Flooding::News news);
  void alarm_if_contradicted();
  std::string_view note_for(bool is_sealing) const;
  void write_note(std::string_view note);
  void count_hosts();
  bool may_speak_up() const;
  std::optional<Duration> error_by_most_hosts() const;

  const wire::Self& self_;
  Clock& clock_;
  verdict::Ledger& ledger_;
  routing::Flooding& flooding_;
  const routing::Topology& topology_;
  EventWriter& event_writer_;
  Instant kept_from_ = clock_.now() + limits::kDelta * 1s;  // if it seals until then
  uint64_t first_spent_ = 0;
  std::optional<Epoch> counted_round_;
  Instant took_time_ = Instant::never();  // by any step
  Ticker recounts_{200ms};
  std::optional<Instant> step_at_;
  Shift step_{};  // that is due then
  Shift stored_shift_{};
  Duration told_error_{};
  Instant stepped_ = Instant::never();  // to the host's time
  Duration rest_{};                     // after that, before it asks for another such step
  bool has_alarmed_ = false;
  bool requires_ntp_ = true;
  bool is_checked_ = false;  // by its host, the operator, or seals before a restart. A step ends it
  bool is_resumed_ = false;  // it took the operator's word
  std::string note_;         // on the disk, about the host's clock
  std::optional<Instant> check_overdue_;
};

}  // namespace tallymesh
