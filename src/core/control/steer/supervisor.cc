#include "control/steer/supervisor.h"

namespace tallymesh::forward {

Supervisor::Supervisor(Forwarder& forwarder, audit::Auditor& auditor, steer::Steering& steering,
                       routing::RouteTable& table, EgressLookup egresses)
    : forwarder_(forwarder),
      auditor_(auditor),
      steering_(steering),
      egresses_(std::move(egresses)),
      reroute_(context_, table, steering, forwarder.tallies().ingress, forwarder.filter(), forwarder.recent(),
               forwarder.mtu(), std::bind_front(&Forwarder::resend, &forwarder)) {}

std::optional<RouterId> Supervisor::egress_of(const wire::IpHeader& header, const wire::NextHops& next_hops) {
  const auto egress = egresses_.of(header, next_hops);
  if (egress) steering_.prefetch(*egress);
  return egress;
}

Supervisor::Choice Supervisor::steer(const Flow& flow, size_t bytes) {
  const auto [route, bucket] = steering_.steer(flow.egress, flow.hash, bytes);
  return {route, bucket};
}

Supervisor::Protection Supervisor::protection_of(const Flow& flow, const wire::IpHeader& header, Bytes packet) {
  steer::Claims& claims = steering_.claims();
  // Every customer's routes hang on this host's BGP, and a surge is seldom in the line of the rescued.
  if (wire::is_network_control(packet) && egresses_.is_own(header.source))
    return claims.are_the_rescued_crowded() ? Protection::kProtected : Protection::kRescued;
  if (header.is_expedited() || !claims.covers(flow.egress, flow.customer, flow.hash)) return Protection::kNone;
  return claims.has_rescued(flow.egress, flow.customer) ? Protection::kRescued : Protection::kProtected;
}

void Supervisor::for_each_copy(const Flow& flow, size_t bytes, SendCopy send) {
  if (const Route* tried = steering_.route_of_copy(flow.egress, flow.customer, flow.hash, bytes)) send(*tried, bytes);
  const auto [routes, length] = auditor_.copy_tester.copies(flow.egress, flow.customer, bytes);
  for (const Route* through : routes) {
    // On its own route the packet can stand for its copy.
    const bool is_its_route = length == bytes && *through == steering_.route_of(flow.egress, flow.hash);
    if (!is_its_route || !steering_.leaves_no_room_for_copies(*through)) send(*through, length);
  }
}

void Supervisor::on(const boundary::Misrouted& event) {
  auditor_.penalty.report({event.neighbor, context_.self.id()}, audit::Offence::kMisrouting, context_.clock.now());
}

Route Supervisor::route_of(Bytes packet) {
  const auto ip_header = wire::IpHeader::parse(packet);
  const auto egress = ip_header ? egresses_.of(*ip_header) : std::nullopt;
  if (!ip_header || !egress) return {};
  return steering_.route_of(*egress, ip_header->flow);
}

void Supervisor::poll() {
  forwarder_.refresh();
  reroute_.poll();
  if (context_.self.certificate.has_prefixes) egresses_.prepare();
  const link::Overload& overload = context_.links.overload();
  const bool is_cpu_scarce = overload.had(link::kLagging | link::kShortage, context_.clock.now() - limits::kPriceLife);
  for (const Route& route : steering_.poll(overload.has(link::kLagging), is_cpu_scarce, overload.is_amid_stalls()))
    forwarder_.execute(boundary::Probe{route});
  forwarder_.poll();
}

}  // namespace tallymesh::forward
