// The router processes of one host. Cues say how each should be (dead, paused, with which key), and tend() makes it
// so; that is why a host that rejoins can simply play all past cues before it starts anything.
#pragma once

#include <functional>

#include "lab/clock.h"
#include "lab/cue.h"
#include "lab/disk.h"
#include "lab/process.h"
#include "lab/sockets.h"

namespace tallymesh::lab {

class Fleet {
 public:
  struct Listeners {
    std::function<void(RouterId, const pb::Note&)> on_note;
    std::function<void(RouterId, const std::string& how)> on_death;  // one that no cue asked for
  };

  Fleet(const Setup& setup, const Folders& folders, HostIndex host, LabClock clock, Pace pace, Listeners listeners);
  ~Fleet();

  void start_at(double time) { started_at_ = time; }
  void remember_disks() const;
  void apply(const Cue& cue);

  // Starts the routers that should run, passes on what they have not been told, and hears their notes.
  void tend();
  // Readable when tend() has something to hear.
  int descriptor() const { return lines_.get(); }

  // Lets every router that runs write its last records and exit.
  void finish();

 private:
  struct Running {
    Running(const std::vector<std::string>& command, const std::filesystem::path& log, std::pair<Line, Line> ends,
            bool is_crowded)
        : process(command, log, ends.second.descriptor(), is_crowded), line(std::move(ends.first)) {}
    Process process;
    Line line;
    bool briefed = false;
    bool told_start = false;
    bool niced = false;
    size_t cues_told = 0;
  };

  struct Member {
    Disk disk;
    std::unique_ptr<Running> running;
    bool died = false;  // it stays dead until a cue restarts it, so that a crash loop cannot hide
    int crashes = 0;    // events in force
    int pauses = 0;
    uint32_t generation = 1;
    uint32_t installed = 0;
  };

  void strike(RouterId id, Member& member, const Cue& cue);
  void stop(Member& member);
  void start(RouterId id, Member& member);
  void brief(RouterId id, Running& running) const;
  void update(RouterId id, Running& running) const;
  void hear();
  void hear(RouterId id, Member& member);

  const Setup& setup_;
  Folders folders_;
  LabClock clock_;
  Pace pace_;
  Listeners listeners_;
  double joined_at_;
  double started_at_ = 0;
  bool finishing_ = false;
  Descriptor lines_;  // epoll
  std::map<RouterId, Member> members_;
  std::vector<pb::Cue> history_;
};

}  // namespace tallymesh::lab
