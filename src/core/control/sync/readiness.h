// Decides when a router knows enough to take part. It forwards only once it has its neighbours' ledgers and their time,
// and seals epochs only while it cannot have missed a record: not just after a boot, a stall or a step of its clock.
// Nor does it seal, or vouch for its verdicts, until it knows the mesh's history: see history.h.
#pragma once

#include "base/pacing.h"
#include "control/clock/time_source.h"
#include "control/clock/timekeeper.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"
#include "control/sync/flooding_lag.h"
#include "control/sync/history.h"
#include "control/sync/ledger_sync.h"
#include "manage/event_writer.h"

namespace tallymesh {

class Readiness {
 public:
  // `on_step` is called when the clock has been stepped or the machine restored. `is_afresh` if every link is closed,
  // as packet time has moved too.
  Readiness(const wire::Self& self, Clock& clock, link::Neighbors& links, link::Timekeeper& timekeeper,
            verdict::Ledger& ledger, verdict::LedgerSync& ledger_sync, routing::Flooding& flooding,
            const routing::Topology& topology, EventWriter& event_writer,
            std::function<void(bool is_afresh, link::Step)> on_step)
      : self_(self),
        clock_(clock),
        links_(links),
        timekeeper_(timekeeper),
        ledger_(ledger),
        ledger_sync_(ledger_sync),
        epochs_(ledger.epochs()),
        topology_(topology),
        event_writer_(event_writer),
        on_step_(std::move(on_step)),
        time_source_(self, clock, ledger, flooding, topology, event_writer),
        history_(self, clock, links, ledger, ledger_sync, flooding, topology, event_writer) {}

  History& history() { return history_; }
  const History& history() const { return history_; }
  // At the start, before anything is loaded.
  void pass_over_spent_time(const std::map<std::string, std::string>& stored, bool is_whole);
  // As in history.h.
  std::string resume(bool despite_partition, std::optional<size_t> listed);
  // Whether the operator's word would have to stand for the host's clock.
  bool needs_resume_for_clock() const {
    return links_.caught_up() && !time_source_.is_borne_out() && (history_.is_known() || history_.needs_resume());
  }
  void set_requires_ntp(bool requires_ntp) { time_source_.set_requires_ntp(requires_ntp); }
  void poll();
  void keep_time();
  void on_pause(Duration pause);
  void on_stall(std::string_view why);
  bool is_stepping() const { return is_stepping_; }
  // It is starting, and a pardon or a higher f that it has yet to hear of could void a finding.
  void on_waiting_finding() { has_waiting_finding_ = true; }
  // Its memory may have been rolled back.
  void on_restore(std::string_view why);
  // It may have no link left, and then knows what it has missed only when one is back.
  void fall_behind() { is_level_ = false; }
  // After a change of its certificate.
  void on_certificate();
  // Every wait that is due to a store that is not whole must end with this: see History::resume.
  bool is_resumed() const { return history_.is_resumed(); }
  // Whether its verdicts are those of the routers that it can reach.
  bool is_level() const { return is_level_; }
  bool is_time_a_guess() const { return time_source_.requires_ntp() && !is_level_ && !Clock::knows(clock_.basis()); }

 private:
  void catch_up();
  bool has_every_certificate() const;
  bool has_heard_enough();
  bool is_whole_mesh() const { return links_.all().empty() && self_.certificate.mesh_size <= 1; }
  bool has_company() const { return is_whole_mesh() || links_.count_at_least(link::State::kHeld) > 0; }
  void weigh_history();
  void start_afresh(std::string_view why, link::Step step);
  bool has_waited(Duration wait) const;
  void step_clock(link::Step step, std::string_view whither = "to its neighbours'");
  void step_with_the_mesh(Shift by);
  void after_step(Duration by, std::string_view whither);
  void pass_over_proven_time();
  bool may_flooding_be_behind();
  void decide_on_sealing();

  const wire::Self& self_;
  Clock& clock_;
  link::Neighbors& links_;
  link::Timekeeper& timekeeper_;
  verdict::Ledger& ledger_;
  const verdict::LedgerSync& ledger_sync_;
  verdict::Epochs& epochs_;
  const routing::Topology& topology_;
  EventWriter& event_writer_;
  std::function<void(bool is_afresh, link::Step)> on_step_;
  TimeSource time_source_;
  History history_;
  std::optional<Instant> first_synced_;
  Instant may_resume_at_{};
  std::optional<Instant> in_arrears_since_;
  bool has_passed_over_ = false;
  bool is_stepping_ = false;
  bool has_waiting_finding_ = false;
  bool is_level_ = false;
  bool was_whole_mesh_ = false;  // when it became level
  bool lacked_history_ = false;
  FloodingLag flooding_lag_{clock_.now()};
};

}  // namespace tallymesh
