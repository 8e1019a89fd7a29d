// The control plane's side of a Forwarder: it fills its table, and passes its events on. See boundary/routes.h.
#pragma once

#include "control/audit/auditor.h"
#include "control/routing/egress_lookup.h"
#include "control/steer/fast_reroute.h"
#include "control/steer/steering.h"

namespace tallymesh::forward {

class Supervisor final : public boundary::PacketEvents {
 public:
  using Alarm = std::function<void(const std::string&)>;

  Supervisor(boundary::Remote<boundary::Forwarding> forwarder, audit::Auditor& auditor, steer::Steering& steering,
             routing::RouteTable& table, EgressLookup egresses);

  void set_alarm(Alarm alarm) { alarm_ = std::move(alarm); }
  void set_has_customers(bool has_them) { has_customers_ = has_them; }
  EgressLookup& egresses() { return egresses_; }
  Route route_of(Bytes packet);

  // These send what has changed and is no answer to a miss. The first must follow each poll of the audit. The second
  // must come between any work of the control plane and the next customer's packet.
  void publish();
  void publish_for_ingress();
  // And the forwarder.
  void poll();

 private:
  void on(const boundary::Misrouted& event) override;
  void on(const boundary::Surplus& event) override { auditor_.investigation.on_surplus(event.packet); }
  void on(const boundary::Silence& event) override;
  void on(const boundary::Carried& event) override { auditor_.drains.on_packet(event.route, event.position); }
  void on(const boundary::ProbePassed& /*event*/) override { auditor_.drains.on_probe(); }
  void on(const boundary::Miss& event) override;
  void on(const boundary::Usage& event) override { steering_.on_usage(event); }
  void on(const boundary::Sampled& event) override;
  void on(const boundary::ForeignSource& event) override;

  void send(const boundary::RouteCommand& command) { forwarder_.tell(&boundary::Forwarding::execute, command); }
  void send_routes(RouterId egress);
  void hand_over();
  void send_standings();
  void send_prefixes();
  void send_sampling();

  boundary::Remote<boundary::Forwarding> forwarder_;
  audit::Auditor& auditor_;
  const control::Context& context_ = auditor_.context;
  steer::Steering& steering_;
  const routing::RouteTable& table_;
  // As they were last sent.
  boundary::SetConditions conditions_;
  boundary::SetSampling sampling_;
  HashMap<RouterId, Standing> standings_;
  uint64_t standings_revision_ = 0;
  uint64_t certificates_seen_ = 0;
  Duration keep_longer_{};

  bool has_customers_ = true;
  EgressLookup egresses_;
  FastReroute reroute_;
  Alarm alarm_ = [](const std::string&) {};
};

}  // namespace tallymesh::forward
