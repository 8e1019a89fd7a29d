// The attacker inside one simulated router, with the recorders that watch it.
#pragma once

#include "attack/attacker.h"
#include "attack/harm_recorder.h"
#include "attack/transit_recorder.h"
#include "scenario/records.h"

namespace tallymesh::sim {

class Intruder {
 public:
  // `generations` are those of all routers' keys, and change only between ticks.
  Intruder(const scenario::Plan& plan, RouterId router, const std::vector<uint32_t>& generations);
  Intruder(const Intruder&) = delete;

  attack::Attacker& attacker() { return attacker_; }
  // Call it before the router runs.
  void set_time(Duration now);
  // When the run has ended.
  void add_to(scenario::Records& records);

 private:
  double now_ = 0;
  std::vector<scenario::HarmRow> harm_;
  std::vector<scenario::TransitRow> transit_;
  attack::Oracle oracle_;
  attack::HarmRecorder harm_recorder_;
  attack::TransitRecorder transit_recorder_;
  attack::Attacker attacker_;
};

}  // namespace tallymesh::sim
