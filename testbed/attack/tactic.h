// The common shape of covers and control-plane attacks: Stage's hooks, with the Scene to hand.
#pragma once

#include "attack/scene.h"

namespace tallymesh::attack {

// Each hook that returns a bool lets the thing go on its way with true.
class Tactic {
 public:
  virtual ~Tactic() = default;

  // Before the weapon is offered the packet.
  virtual bool on_transit(Scene&, const wire::Packet&, Hop) { return true; }
  // False while the moment is wrong for the weapon.
  virtual bool lets_strike(const wire::Packet&) const { return true; }
  virtual const Route& on_route(const Route& chosen) { return chosen; }
  virtual bool on_report(Scene&, Bytes /*frame*/) { return true; }
  virtual bool on_control_in(Scene&, RouterId /*from*/, const pb::Control&) { return true; }
  virtual bool on_control_out(Scene&, RouterId /*to*/, pb::Control&) { return true; }
  virtual void on_poll(Scene&) {}
  // Customers' packets are to be left alone from now on.
  virtual void end_harm() {}
};

}  // namespace tallymesh::attack
