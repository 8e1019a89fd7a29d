#include "forward/forwarder.h"

namespace tallymesh::forward {

Forwarder::Forwarder(audit::Auditor& auditor, routing::RouteTable& table, size_t mtu,
                     std::function<void(Bytes)> deliver)
    : auditor_(auditor),
      context_(auditor.context),
      counters_(context_.counters),
      self_(context_.self.id()),
      table_(table),
      mtu_(mtu),
      deliver_(std::move(deliver)) {}

void Forwarder::on_customer_packet(Bytes packet) {
  ++counters_.packets_offered;
  const auto header = wire::IpHeader::parse(packet);
  if (!header) return counters_.count(Drop::kNotIp);
  const auto egress = context_.topology.egress_for(header->destination);
  if (!egress || !context_.links.caught_up()) return counters_.count(Drop::kNoRoute);
  if (packet.size() > mtu_) return on_oversize(packet);
  if (*egress == self_) {
    ++counters_.packets_delivered;
    return deliver_(packet);
  }
  const Route& route = table_.route(*egress);
  route.empty() ? counters_.count(Drop::kNoRoute) : originate(route, packet);
}

void Forwarder::on_oversize(Bytes packet) {
  const auto mtu = static_cast<uint16_t>(mtu_);
  const std::vector<Buffer> pieces = wire::fragment(packet, mtu);
  if (pieces.empty()) {
    counters_.count(Drop::kTooBig);
    const Buffer answer = icmp_.take(context_.clock.now()) ? wire::too_big_answer(packet, mtu) : Buffer();
    if (!answer.empty()) deliver_(answer);
    return;
  }
  --counters_.packets_offered;  // each piece counts instead
  for (const Buffer& piece : pieces) on_customer_packet(piece);
}

void Forwarder::originate(const Route& route, Bytes payload) {
  frame_.clear();
  wire::Stamp::put(frame_, route, {}, sequence_++, wire::stamp_time(context_.clock.mesh()));
  put(frame_, uint64_t{0});  // this judge needs no seal
  append(frame_, payload);
  if (const auto packet = wire::Packet::parse(frame_)) pass_on(*packet, 0, audit::FingerprintSets::digest_of(*packet));
}

size_t Forwarder::on_frame(RouterId from, Bytes frame) {
  const auto packet = wire::Packet::parse(frame);
  packet ? on_packet(from, *packet) : counters_.count(Reject::kMalformed);
  return packet && !packet->payload.empty() ? packet->payload.size() : frame.size();
}

void Forwarder::on_packet(RouterId from, const wire::Packet& packet) {
  ++counters_.packets_received;
  const wire::RouteView& route = packet.stamp.route;
  const size_t position = route.position_of(self_).value_or(0);
  if (position == 0 || route[position - 1] != from) return counters_.count(Drop::kOffRoute);
  const MeshTime now = context_.clock.mesh();
  if (std::chrono::abs(now - wire::nearest(packet.stamp.time, now)) > limits::kLifetime) {
    return counters_.count(Drop::kExpired);
  }
  const crypto::Digest digest = audit::FingerprintSets::digest_of(packet);
  auditor_.sets.received(packet, position, digest);
  if (position + 1 == route.size()) {
    ++counters_.packets_delivered;
    return deliver_(packet.payload);
  }
  if (on_transit_ && !on_transit_(packet)) return counters_.count(Drop::kTakenByStage);
  pass_on(packet, position, digest);
}

// What the first router of a segment drops from its own queue never entered the segment.
void Forwarder::pass_on(const wire::Packet& packet, size_t position, const crypto::Digest& digest) {
  link::Link* link = context_.links.find(packet.stamp.route[position + 1]);
  const auto refusal =
      link ? link->send_frame(packet.stamp.route.ingress(), packet.bytes, packet.payload.size()) : Drop::kLinkDown;
  if (refusal) return counters_.count(*refusal);
  ++counters_.packets_forwarded;
  auditor_.sets.sent(packet, position, digest);
}

void Forwarder::claim_sent(const wire::Packet& packet) {
  if (const auto position = packet.stamp.route.position_of(self_)) {
    auditor_.sets.sent(packet, *position, audit::FingerprintSets::digest_of(packet));
  }
}

Route Forwarder::route_of(Bytes packet) {
  const auto header = wire::IpHeader::parse(packet);
  const auto egress = header ? context_.topology.egress_for(header->destination) : std::nullopt;
  return egress ? table_.route(*egress) : Route();
}

}  // namespace tallymesh::forward
