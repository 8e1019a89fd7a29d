// How the forwarder takes the commands of boundary/routes.h, and what it does with a packet that must wait for one.
#include "dataplane/forward/forwarder.h"

namespace tallymesh::forward {

void Forwarder::execute(const boundary::RouteCommand& command) {
  std::visit([this](const auto& one) { obey(one); }, command);
}

void Forwarder::obey(const boundary::SetConditions& command) {
  conditions_ = command;
  routes_.set_revision(command.routes_revision);
  owners_.set_revision(command.standings_revision);
  recent_.set_memory(RecentPackets::kShortMemory + command.keep_longer);
}

void Forwarder::obey(const boundary::SetRoutes& command) {
  routes_.set(command);
  if (!command.left.empty()) resend_stranded(command);
  release_held(command.egress);
}

void Forwarder::resend_stranded(const boundary::SetRoutes& command) {
  std::vector<std::pair<RouteHash, Instant>> left;
  for (const auto& [way, since, flights] : command.left)
    left.emplace_back(filter_.hash_of(wire::RouteView(way)), since - flights * tallies_.ingress.flight_time(way));
  // Once a report has covered a packet, the egress would refuse its repeat.
  const auto may_be_missing = [&](const RecentPackets::Kept& packet) {
    for (size_t at = 0; at < left.size(); ++at) {
      if (packet.way != left[at].first || packet.last_sent < left[at].second) continue;
      return packet.sent.route != packet.way ||
             !tallies_.ingress.is_settled(command.left[at].way, packet.sent.run, packet.sent.sequence);
    }
    return false;
  };
  std::map<Route, std::vector<RecentPackets::Kept*>> by_way;
  for (RecentPackets::Kept* packet : recent_.all_for(command.egress)) {
    const Route& way = command.buckets[packet->sent.sender.bucket % command.buckets.size()].route;
    if (!way.empty() && may_be_missing(*packet)) by_way[way].push_back(packet);
  }
  for (const auto& [way, packets] : by_way)
    resend_on(*std::ranges::find(command.buckets, way, &boundary::SetRoutes::Bucket::route), packets);
}

// They leave at once, so more than a queue holds would only overflow. The latest are the likeliest to be missing.
void Forwarder::resend_on(const boundary::SetRoutes::Bucket& way, std::span<RecentPackets::Kept* const> packets) {
  const RouteHash hash = filter_.hash_of(wire::RouteView(way.route));
  double bytes = 0;
  std::vector<const RecentPackets::Kept*> wanted;
  for (size_t at = packets.size(); at-- > 0;) {
    RecentPackets::Kept& packet = *packets[at];
    if (packet.way == hash) continue;
    recent_.on_handed_over(packet, hash);
    if (packet.sent.route == hash) continue;  // the original is ahead on this very way
    bytes += static_cast<double>(packet.packet.size());
    if (bytes <= way.room) wanted.push_back(&packet);
  }
  if (bytes > way.most_resent) return;
  std::ranges::reverse(wanted);
  for (const RecentPackets::Resends& resends : RecentPackets::pack(wanted, mtu_)) {
    tallies_.ingress.on_repeated(resends.first.run, resends.first.sequence, resends.last_sequence);
    count::Sender sender = resends.first.sender;
    sender.length = static_cast<uint16_t>(resends.payload.size());
    originate(way.route, resends.payload, sender);
  }
}

std::optional<RouterId> Forwarder::first_hop_of(Bytes packet) {
  const auto header = wire::IpHeader::parse(packet);
  if (!header) return std::nullopt;
  const auto egress = owners_.egress_of(*header, edge_.next_hops(*header));
  return egress ? routes_.first_hop_of(*egress, header->flow) : std::nullopt;
}

void Forwarder::hold_back(Offer& offer) {
  std::vector<Held>& waiting = held_[*offer.egress];
  waiting.push_back({offer, Buffer(offer.packet.begin(), offer.packet.end())});
  waiting.back().offer.was_held = true;
  if (++held_packets_ == kFullHold) hold_filled_ = context_.clock.now();
  offer.egress.reset();
}

// In their order, and before any later packet. One whose prefix has changed hands meanwhile may be held again.
void Forwarder::release_held(RouterId egress) {
  const auto waiting = held_.extract(egress);
  if (!waiting) return;
  held_packets_ -= waiting.mapped().size();
  for (Held& held : waiting.mapped()) {
    held.offer.packet = held.packet;
    take(std::span(&held.offer, 1));
  }
}

}  // namespace tallymesh::forward
