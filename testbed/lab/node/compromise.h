// The attacker inside a lab's router, inert until a cue names it, and the record of the harm that it does.
#pragma once

#include "attack/attacker.h"
#include "attack/harm_recorder.h"
#include "attack/transit_recorder.h"
#include "lab/clock.h"
#include "lab/cue.h"
#include "lab/log.h"
#include "scenario/records.h"

namespace tallymesh::lab {

class Compromise {
 public:
  Compromise(const scenario::Plan& plan, RouterId self, LabClock clock, const scenario::RunFolder& folder);

  // Takes every cue, whomever it strikes: attackers know each other, and pardons change the keys.
  void apply(const Cue& cue);

  Stage* stage() { return &attacker_; }
  uint32_t generation(RouterId router) const;
  void poll(double now) { harm_.poll(now), transit_.poll(now); }
  void flush() { harm_.flush(), transit_.flush(); }

 private:
  attack::Owner owner_of(const wire::Packet& packet);
  void enlist_all();

  const scenario::Plan& plan_;
  RouterId self_;
  LabClock clock_;
  Log harm_file_;
  Log transit_file_;
  std::map<RouterId, uint32_t> pardons_;
  std::set<RouterId> compromised_;
  bool aims_at_background_ = false;  // at one customer of it
  attack::Oracle oracle_;
  attack::HarmRecorder harm_;
  attack::TransitRecorder transit_;
  attack::Attacker attacker_;
};

}  // namespace tallymesh::lab
