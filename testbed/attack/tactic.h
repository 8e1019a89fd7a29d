// The common shape of covers and control-plane attacks: Stage's hooks, with the Scene to hand.
#pragma once

#include "attack/scene.h"

namespace tallymesh::attack {

// Each hook that returns a bool lets the thing go on its way with true.
class Tactic {
 public:
  virtual ~Tactic() = default;

  virtual bool on_report(Scene&, Bytes /*frame*/) { return true; }
  virtual bool on_control_in(Scene&, RouterId /*from*/, const pb::Control&) { return true; }
  virtual bool on_control_out(Scene&, RouterId /*to*/, pb::Control&) { return true; }
  virtual void on_poll(Scene&) {}
};

}  // namespace tallymesh::attack
