// Makes a scenario's events happen to the simulated machines, between ticks.
#pragma once

#include <set>

#include "scenario/timeline.h"
#include "sim/machine.h"

namespace tallymesh::sim {

class Director {
 public:
  Director(Surroundings& surroundings, std::deque<Machine>& machines);

  // Call it before each tick from second 0 on.
  void act(Duration now);
  // After the run's end: events end on time, and none begins.
  void wind_down(Duration now);

  Route route_of(size_t stream) const;
  const std::vector<scenario::FaultRow>& faults() const { return faults_; }
  const std::set<RouterId>& compromised() const { return compromised_; }

 private:
  void begin(size_t index, Duration now);
  void end(size_t index);
  void begin_at(RouterId router, const scenario::Event& event, Duration now);
  void end_at(RouterId router, size_t index);
  void begin_attack(size_t index, Duration now);
  void share_keys();
  void surge(const scenario::Event& event, double factor);
  void pardon(RouterId router, Duration now);
  void submit_pardons();
  void follow_the_guide();
  void attend();
  bool waits_only_for_attackers(RouterId router) const;
  Machine& machine(RouterId router) const { return machines_[number(router)]; }

  Surroundings& world_;
  const scenario::Scenario& scenario_;
  std::deque<Machine>& machines_;
  scenario::Timeline timeline_;
  std::map<size_t, scenario::Targets> targets_;  // of the events that have begun
  std::set<RouterId> compromised_;
  std::vector<pb::Signed> pardons_;  // that no router has taken yet
  std::vector<scenario::FaultRow> faults_;
  Ticker attendances_{1s};
  Ticker looks_{50ms};
};

}  // namespace tallymesh::sim
