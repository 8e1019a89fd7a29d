// What a person sees while a lab runs: a line for each event and each new verdict, and now and then how streams fare.
#pragma once

#include <ostream>

#include "lab/cue.h"
#include "lab/endpoints.h"

namespace tallymesh::lab {

// "crash: nl, de", or "end of crash: nl, de".
std::string describe(const Cue& cue, const scenario::Topology& topology);

class Progress {
 public:
  Progress(std::ostream& out, const Setup& setup) : out_(out), setup_(setup) {}

  void start_at(double time) { next_summary_ = (started_at_ = time) + summary_period(); }
  void say(double now, const std::string& text) const;
  void note_exclusion(double now, RouterId router, const std::string& id);
  void note_traffic(double now, Endpoints::Sum added);

 private:
  double summary_period() const;

  std::ostream& out_;
  const Setup& setup_;
  double started_at_ = 0;
  double next_summary_ = 0;
  Endpoints::Sum total_;
  std::set<std::string> exclusions_;
};

}  // namespace tallymesh::lab
