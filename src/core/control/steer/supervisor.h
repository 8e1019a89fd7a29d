// The control plane's side of a Forwarder: it answers its questions, passes its events on, and gives it commands.
#pragma once

#include "control/audit/auditor.h"
#include "control/routing/source_check.h"
#include "control/steer/fast_reroute.h"
#include "control/steer/steering.h"
#include "dataplane/forward/forwarder.h"

namespace tallymesh::forward {

class Supervisor final : public boundary::Questions, public boundary::PacketEvents {
 public:
  Supervisor(Forwarder& forwarder, audit::Auditor& auditor, steer::Steering& steering, routing::RouteTable& table,
             EgressLookup egresses);

  EgressLookup& egresses() { return egresses_; }
  SourceCheck& sources() { return sources_; }
  Route route_of(Bytes packet);
  // And the forwarder.
  void poll();

 private:
  wire::NextHops next_hops(const wire::IpHeader& header) override { return egresses_.next_hops(header); }
  std::optional<RouterId> egress_of(const wire::IpHeader& header, const wire::NextHops& next_hops) override;
  void prefetch(const Flow& flow) const override { steering_.prefetch(flow.egress, flow.hash); }
  Choice steer(const Flow& flow, size_t bytes) override;
  Protection protection_of(const Flow& flow, const wire::IpHeader& header, Bytes packet) override;
  const Route& route_for(const Route& chosen, count::BucketId bucket) override {
    return reroute_.route_for(chosen, bucket);
  }
  void for_each_copy(const Flow& flow, size_t bytes, SendCopy send) override;
  bool is_own(const wire::Address& address) const override { return egresses_.is_own(address); }
  Source source_of(Bytes packet, RouterId ingress) override { return sources_.judge(packet, ingress); }
  bool watches_drains() const override { return auditor_.drains.is_watching(); }
  bool sees_outage() const override { return auditor_.exchange.sees_outage(); }

  void on(const boundary::Misrouted& event) override;
  void on(const boundary::Surplus& event) override { auditor_.investigation.on_surplus(event.packet); }
  void on(const boundary::Silence& event) override { reroute_.on_notice(event.notice); }
  void on(const boundary::Carried& event) override { auditor_.drains.on_packet(event.route, event.position); }
  void on(const boundary::ProbePassed& /*event*/) override { auditor_.drains.on_probe(); }

  Forwarder& forwarder_;
  audit::Auditor& auditor_;
  const control::Context& context_ = auditor_.context;
  steer::Steering& steering_;
  EgressLookup egresses_;
  SourceCheck sources_{context_.self.certificate, context_.topology, egresses_};
  FastReroute reroute_;
};

}  // namespace tallymesh::forward
