#include "control/steer/supervisor.h"

#include "control/routing/source_alarms.h"

namespace tallymesh::forward {

Supervisor::Supervisor(boundary::Remote<boundary::Forwarding> forwarder, audit::Auditor& auditor,
                       steer::Steering& steering, routing::RouteTable& table, EgressLookup egresses)
    : forwarder_(forwarder),
      auditor_(auditor),
      steering_(steering),
      table_(table),
      egresses_(std::move(egresses)),
      reroute_(context_, table, steering, [this](RouterId egress) { send(boundary::Outdate{egress}); }) {
  steering.set_on_change([this](RouterId egress) { send(boundary::Outdate{egress}); });
}

void Supervisor::publish() {
  const boundary::SetConditions conditions{
      .routes_revision = static_cast<uint32_t>(steering_.revision()),
      .standings_revision =
          forwarder_.is_apart() ? 1 : static_cast<uint32_t>(table_.next_revision() + egresses_.revision()),
      .watches_drains = auditor_.drains.is_watching(),
      .outage_until = auditor_.exchange.outage_seen_until(),
      .rescued_crowded_until = steering_.claims().rescued_crowded_until(),
      .keep_longer = keep_longer_};
  if (conditions != conditions_) send(conditions_ = conditions);
  if (!forwarder_.is_apart()) return;
  if (has_customers_) send_standings();
  if (certificates_seen_ != context_.topology.certificates_seen()) send_prefixes();
}

// That takes a search, so other news than a certificate waits for the table's next revision.
void Supervisor::send_standings() {
  const uint64_t revision = table_.next_revision() + egresses_.owners_revision();
  if (std::exchange(standings_revision_, revision) == revision) return;
  for (const auto& [owner, standing] : egresses_.all_standings()) {
    const auto [sent, is_new] = standings_.try_emplace(owner, standing);
    if (std::exchange(sent->second, standing) != standing || is_new) send(boundary::SetStanding{owner, standing});
  }
}

void Supervisor::publish_for_ingress() {
  hand_over();
  publish();
  send_sampling();
}

// On one thread the worker reads the control plane's own, and does not own them.
void Supervisor::send_prefixes() {
  const Prefixes& prefixes = egresses_.prefixes();
  certificates_seen_ = prefixes.certificates_seen();
  send(boundary::SetPrefixes{forwarder_.is_apart()
                                 ? std::make_shared<const Prefixes>(prefixes)
                                 : std::shared_ptr<const Prefixes>(std::shared_ptr<void>(), &prefixes)});
}

void Supervisor::send_sampling() {
  size_t rules = 0;
  bool has_changed = false;
  const auto add = [&](RouterId egress, const auto& victims) {
    if (rules == sampling_.rules.size()) sampling_.rules.push_back({kAnyRouter, {}});
    boundary::SetSampling::Rule& rule = sampling_.rules[rules++];
    if (rule.egress == egress && std::ranges::equal(rule.victims, victims)) return;
    rule = {egress, {victims.begin(), victims.end()}};
    has_changed = true;
  };
  auditor_.copy_tester.for_each_tried(add);
  steering_.for_each_tried([&](RouterId egress) { add(egress, std::span<const CustomerId>()); });
  if (!has_changed && rules == sampling_.rules.size()) return;
  sampling_.rules.resize(rules);
  send(sampling_);
}

// The worker takes an answer to be of the revision that it has last been sent.
void Supervisor::send_routes(RouterId egress) {
  publish();
  boundary::SetRoutes routes = steering_.routes_to(egress);
  reroute_.reroute(routes);
  send(std::move(routes));
}

void Supervisor::hand_over() {
  while (const auto egress = reroute_.due()) send_routes(*egress);
}

// The next packet may never come: TCP waits for those that are stranded.
void Supervisor::on(const boundary::Silence& event) {
  reroute_.on(event);
  hand_over();
}

void Supervisor::on(const boundary::Miss& event) {
  switch (event.what) {
    case boundary::Miss::Of::kRoutes:
      return send_routes(event.router);
    case boundary::Miss::Of::kStanding:
      publish();
      return send(boundary::SetStanding{event.router, egresses_.standing_of(event.router)});
    case boundary::Miss::Of::kPrefixes:
      return forwarder_.is_apart() ? publish() : send_prefixes();
  }
}

void Supervisor::on(const boundary::Sampled& event) {
  const count::Sender& packet = event.sender;
  const auto copy = [&](const Route& route, size_t length) {
    boundary::SendCopy command{route, packet, Buffer(event.packet.begin(), event.packet.end())};
    command.payload.resize(length);
    command.sender.is_copy = true;
    command.sender.length = static_cast<uint16_t>(length);
    send(std::move(command));
  };
  if (const Route* tried = steering_.route_of_copy(event.egress, packet.customer, packet.flow, packet.length))
    copy(*tried, packet.length);
  const auto [routes, length] = auditor_.copy_tester.copies(event.egress, packet.customer, packet.length);
  for (const Route* through : routes) {
    // On its own route the packet can stand for its copy.
    const bool is_its_route = length == packet.length && *through == steering_.route_of(event.egress, packet.flow);
    if (!is_its_route || !steering_.leaves_no_room_for_copies(*through)) copy(*through, length);
  }
}

void Supervisor::on(const boundary::ForeignSource& event) {
  alarm_(alarm_for(event, context_.self.certificate, context_.topology));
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
  forwarder_.tell(&boundary::Forwarding::refresh);
  keep_longer_ = reroute_.keep_longer();
  hand_over();
  if (context_.self.certificate.has_prefixes) egresses_.prepare();
  if (steering_.is_round_due()) send(boundary::Collect{});
  const link::Overload& overload = context_.links.overload();
  const bool is_cpu_scarce = overload.had(link::kLagging | link::kShortage, context_.clock.now() - limits::kPriceLife);
  for (const Route& route : steering_.poll(overload.has(link::kLagging), is_cpu_scarce, overload.is_amid_stalls()))
    send(boundary::Probe{route});
  forwarder_.tell(&boundary::Forwarding::poll);
}

}  // namespace tallymesh::forward
