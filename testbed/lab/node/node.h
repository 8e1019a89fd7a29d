// tallyd-lab: the real daemon, wrapped in wires, customers, an attacker and a recorder, on a line to its launcher.
#pragma once

#include <map>

#include "lab/node/compromise.h"
#include "lab/node/customers.h"
#include "lab/node/recorder.h"
#include "lab/node/turn_log.h"
#include "lab/node/wires.h"

namespace tallymesh::lab {

class Node final : public Wrapper {
 public:
  Node(const Setup& setup, const Folders& folders, Line launcher, const pb::Order::Briefing& briefing);

  // Until the launcher says so, or is gone.
  void run();

 private:
  enum class Phase { kWaiting, kPlaying, kLanding, kSealing };

  Stage* stage() override { return compromise_.stage(); }
  Duration wall_clock_offset() const override { return wall_clock_offset_; }
  bool is_wall_clock_synchronised(bool) const override { return clock_steps_ == 0; }  // as in the simulator
  bool on_deliver(Bytes packet) override;
  void on_event(const tallymesh::pb::Event& event) override;
  void on_write(std::string_view key) override;
  bool on_receive(std::optional<RouterId> from, Bytes datagram) override;
  void before_poll(Daemon& daemon) override;
  Instant after_poll(Daemon& daemon) override;

  void catch_up(const pb::Order::Briefing& briefing);
  void apply(const Cue& cue);
  void take_orders();
  void set_switches();
  void submit_pardons(const Cue& cue);
  void play(double now);
  void await_seals();
  void tell_news(double now);
  bool has_converged();
  void note_restarts(const Cue& cue);
  bool must_have_a_history() const;

  const Setup& setup_;
  RouterId self_;
  std::filesystem::path config_;
  Line launcher_;
  LabClock clock_;
  double started_at_;
  Wires wires_;
  Customers customers_;
  Compromise compromise_;
  Recorder recorder_;
  std::optional<TurnLog> turns_;
  Daemon* daemon_ = nullptr;  // once it has been constructed

  Duration wall_clock_offset_;
  int clock_steps_ = 0;
  int drains_ = 0;  // events in force
  int full_disks_ = 0;
  std::map<RouterId, bool>
      may_have_lost_its_mark_;  // of each router that an event has restarted, or given a wrong clock

  Phase phase_ = Phase::kWaiting;
  bool converged_ = false;
  bool has_told_of_verdict_ = false;  // in this turn
  double next_orders_ = 0;
  double next_news_ = 0;
  double next_census_ = 0;
  double next_sample_ = 0;
};

}  // namespace tallymesh::lab
