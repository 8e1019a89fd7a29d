// An attack on what an ingress believes of its own link: loss on a route whose link has just failed needs no trace.
#pragma once

#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: blink`: five times a second it advertises to its neighbour `victims[0]` that their link is down, and in the
// same datagram that it is up. It holds that ingress's reports until such a blink covers them, and harms only the
// packets that come straight from there.
class Blink final : public Tactic {
 public:
  explicit Blink(const Attack& attack) : ingress_(attack.victims.at(0)) {}

  bool on_transit(Scene& scene, const wire::Packet& packet, Hop hop) override;
  bool lets_strike(const wire::Packet& packet) const override { return comes_straight(packet.header.route); }
  bool on_report(Scene& scene, Bytes frame) override;
  bool on_control_in(Scene& scene, RouterId from, const pb::Control& message) override;
  void on_poll(Scene& scene) override;

 private:
  bool comes_straight(const wire::RouteView& route) const { return route.ingress() == ingress_ && route[1] == self_; }
  void blink(Scene& scene) const;

  RouterId ingress_;
  RouterId self_{};
  std::vector<Buffer> held_;
  std::vector<Buffer> covered_;  // held since before the last blink
  Ticker round_{200ms};
};

}  // namespace tallymesh::attack
