// The attacker inside one simulated router, with the recorder that watches it.
#pragma once

#include "attack/attacker.h"
#include "attack/harm_recorder.h"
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
  std::vector<scenario::HarmRow> take_harm();

 private:
  double now_ = 0;
  std::vector<scenario::HarmRow> harm_;
  attack::Oracle oracle_;
  attack::HarmRecorder recorder_;
  attack::Attacker attacker_;
};

}  // namespace tallymesh::sim
