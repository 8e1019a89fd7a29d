// What this router's time rests on, and when a mesh whose time is wrong goes to that of its hosts.
//
// A router that stepped alone would be called back by its neighbours. So each advertises that its host contradicts the
// mesh, all count those advertisements, and all step at one moment. One that misses it follows by the vote: see
// clock_vote.h.
#pragma once

#include "base/ranges.h"
#include "router/journal.h"
#include "routing/flooding.h"
#include "verdict/ledger.h"

namespace tallymesh {

class TimeSource {
 public:
  TimeSource(const wire::Self& self, Clock& clock, verdict::Ledger& ledger, routing::Flooding& flooding,
             const routing::Topology& topology, Journal& journal)
      : self_(self), clock_(clock), ledger_(ledger), flooding_(flooding), topology_(topology), journal_(journal) {}

  void load(const std::map<std::string, std::string>& stored);
  // With the epochs that its disk calls spent. `has_run_on` if its host may have been up since it sealed the last.
  void on_start(const Ranges& spent, bool has_run_on);
  void poll(bool is_sealing, std::optional<link::Dissent> dissent);
  // Returns the step to the hosts' time, if one is due.
  std::optional<Shift> take_step();
  // Whether this router, or enough that it reaches, know the time. Raises an alarm if it is asked in vain for long.
  bool finds_support();
  // Whether more than f of them bear the time out, or the mesh has stepped to it at their word.
  bool is_that_of_synchronised_hosts() const;
  // The operator has checked the time.
  void on_resume();
  // After any step of the clock.
  void on_step();
  // After that, if the step was from the host's time to the end of seconds that more than f attest. No liar has chosen
  // that time.
  void on_proof() { is_hearsay_ = false; }
  bool is_hearsay() const { return is_hearsay_; }
  // It has just gone to the hosts' time, and others may be about to.
  bool awaits_the_others() const { return clock_.now() < stepped_ + limits::kIslandPatience; }

 private:
  enum class Witnesses : uint8_t { kNone, kFew, kEnough };

  Witnesses find_witnesses() const;
  Clock::Basis find_basis() const;
  void set_basis(Clock::Basis basis, routing::Flooding::News news);
  void alarm_if_contradicted();
  void note_if_unchecked(bool is_sealing);
  void count_hosts();
  bool may_speak_up() const;
  std::optional<Duration> error_by_most_hosts() const;

  const wire::Self& self_;
  Clock& clock_;
  verdict::Ledger& ledger_;
  routing::Flooding& flooding_;
  const routing::Topology& topology_;
  Journal& journal_;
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
  bool is_hearsay_ = false;    // the time was taken from others
  bool is_checked_ = false;    // by the operator, or by seals before a restart. A step ends it
  bool rests_on_few_ = false;  // all that bear it out may be liars
  std::string noted_doubt_;    // of the host's clock, on the disk
  Ticker second_looks_{1s};
  Ticker searches_{200ms};
  std::optional<Instant> support_overdue_;
};

}  // namespace tallymesh
