// A compromised router: an honest Router with this Stage inside. It holds real keys and knows the protocol.
//
// Attackers collude without talking, because in the lab each is a process of its own: they know each other's keys,
// and each works out from what it sees which story suits them all.
#pragma once

#include <functional>
#include <memory>

#include "attack/attack.h"
#include "attack/crossing.h"
#include "attack/gang.h"
#include "router/stage.h"

namespace tallymesh::attack {

struct AttackerSetup {
  RouterId self{};
  crypto::Secret seed{};                               // its only source of randomness
  std::function<Owner(const wire::Packet&)> owner_of;  // see Oracle
  // Called with each packet, still intact, as it is harmed. The host adds the true time: see HarmRecorder.
  std::function<void(const wire::Packet&)> on_harm;
  // Called with each transit packet from the first attack on: see TransitRecorder.
  std::function<void(const Crossing&)> on_crossing = [](const Crossing&) {};
  // Called with what it sees of an egress's boot, before any question about a packet to it: see Oracle.
  std::function<void(RouterId, BootId)> on_boot = [](RouterId, BootId) {};
};

// Until its first attack it changes nothing, so a host may put one into every router. It may outlive a Router and
// serve the next boot.
class Attacker final : public Stage {
 public:
  explicit Attacker(AttackerSetup setup);
  ~Attacker() override;

  // Call it for every compromised router, this one included, before `begin`. A second call for an id replaces the
  // first.
  void enlist(const Member& member);

  // `id` is the host's own, such as the event's index. Pulses are timed from `now`, on the router's monotonic clock.
  void begin(size_t id, const Attack& attack, Instant now);
  // The cover and the control-plane attacks go on.
  void end_harm(size_t id);

  bool is_armed() const override;
  bool on_transit(Insider& router, const wire::Packet& packet) override;
  const Route& on_route(const Route& chosen) override;
  bool on_report(Insider& router, Bytes frame) override;
  void on_statement(Insider& router, Bytes subject, pb::Statement& statement) override;
  void on_summary(Insider& router, pb::Summary& summary) override;
  bool on_control_in(Insider& router, RouterId from, pb::Control& message) override;
  bool on_control_out(Insider& router, RouterId to, pb::Control& message) override;
  void on_poll(Insider& router, Instant now) override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tallymesh::attack
