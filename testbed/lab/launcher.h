// Plays one host's share of a lab: starts its routers, waits until the mesh has converged, runs streams and events,
// and leaves this host's records behind. When it is gone, however that came about, so are the routers.
#pragma once

#include "lab/director.h"
#include "lab/fleet.h"
#include "lab/peers.h"
#include "lab/progress.h"

namespace tallymesh::lab {

struct LaunchOptions {
  HostIndex host = 0;
  // For the first host: the scenario begins no sooner than this, in Unix seconds by its wall clock.
  double not_before = 0;
  // A lab for exploring takes requests, outlasts routers that die by themselves, and may be ended at any time.
  bool exploring = false;
  std::function<void()> on_started;
};

class Launcher {
 public:
  // Takes the folders for itself, and clears them unless they hold an earlier life of this very lab.
  // Throws BadInput if another lab is running there.
  Launcher(const Setup& setup, const Folders& folders, LaunchOptions options, std::ostream& out);

  // Throws std::runtime_error if the run itself failed or was interrupted.
  void play();

 private:
  void prepare_folders() const;
  LabClock agree_on_time();
  void converge();
  void begin();
  bool is_over() const;
  void end_early();
  void step();
  void apply(const Cue& cue);
  void on_note(RouterId router, const pb::Note& note);
  void on_death(RouterId router, const std::string& how);
  void serve_requests();
  void keep_memo();
  void beat(bool finished);
  void check_interruption();
  std::string who_is_missing() const;

  const Setup& setup_;
  Folders folders_;
  LaunchOptions options_;
  Descriptor lock_;
  Descriptor signals_;
  std::optional<pb::Memo> memo_;
  std::optional<int> decisions_kept_;  // in the memos that this life has written
  Progress progress_;
  Director director_;
  Peers peers_;
  std::optional<Listener> desk_;
  std::optional<Line> taking_down_;  // whoever asked; they learn from its closing that all is over

  LabClock clock_{{}};
  double launched_ = 0;
  double born_ = 0;  // once it knew the time
  double next_beat_ = 0;
  std::optional<double> converged_s_;
  std::set<RouterId> unconverged_;
  std::optional<double> ended_at_;  // on request
  std::vector<std::string> deaths_;
  std::optional<Log> faults_;
  std::optional<Log> beats_;
  std::optional<Endpoints> endpoints_;
  std::optional<Fleet> fleet_;
};

}  // namespace tallymesh::lab
