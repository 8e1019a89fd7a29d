// Decides when each event begins and whom it strikes, so that all hosts play the same scenario.
//
// A timed event with named routers needs no agreement. One with selectors is decided by the host where its stream
// enters, and `when: first_verdict` by any host that sees one; the others adopt what they hear.
#pragma once

#include "lab/cue.h"
#include "lab/setup.h"

namespace tallymesh::lab {

class Director {
 public:
  // How long a host waits for another's decision before it makes its own from the last routes that it heard.
  static constexpr double kPatienceSeconds = 1;

  Director(const Setup& setup, HostIndex host) : setup_(setup), host_(host) {}

  const pb::Facts& facts() const { return facts_; }
  std::optional<double> started_at() const;
  // Whether the run's last packets have. No event begins after that.
  bool has_landed(double now) const;

  void start_at(double time) { facts_.set_started_at(time); }
  void learn(const pb::Facts& heard);
  void learn(const pb::Route& route);
  void note_verdict() { verdict_stored_ = true; }

  // Begins an event that is not in the scenario. Throws BadInput, and then changes nothing.
  Cue improvise(const std::string& yaml, double now);

  // Every cue up to `now` that has not been returned before, in order. Throws BadInput for a selector beyond its route.
  std::vector<Cue> due(double now);

 private:
  bool is_decided(size_t id) const;
  std::optional<double> time_to_decide(const scenario::Event& event, double now) const;
  pb::Decision decide(size_t id, const scenario::Event& event, double time) const;
  Cue adopt(const pb::Decision& decision);

  const Setup& setup_;
  HostIndex host_;
  pb::Facts facts_;
  bool verdict_stored_ = false;
  size_t improvised_ = 0;
  std::multimap<double, Cue> waiting_;
};

}  // namespace tallymesh::lab
