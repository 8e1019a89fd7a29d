#include "forward/handover.h"

#include "routing/paths.h"

namespace tallymesh::forward {

void Handover::repeat() {
  while (!left_.empty()) repeat_to(left_.back().way.back());
}

void Handover::repeat_to(RouterId egress) {
  const std::vector<Kept*> packets = recent_.all_for(egress);
  const auto is_for_it = [&](const Left& one) { return one.way.back() == egress; };
  Instant earliest = Instant::max();
  for (const Left& one : left_) earliest = is_for_it(one) ? std::min(earliest, one.since) : earliest;
  // First, as to ask for a way can show that more have been left.
  std::map<tally::BucketId, Route> ways;
  const auto way_of = [&](const Kept& packet) -> const Route& {
    const auto [known, is_new] = ways.try_emplace(packet.sent.sender.bucket);
    if (is_new) known->second = way_of_(egress, known->first);
    return known->second;
  };
  for (const Kept* packet : packets) {
    if (packet->last_sent >= earliest) way_of(*packet);
  }
  const std::vector<Left> left = take_left(egress);
  std::map<Route, std::vector<Kept*>> by_way;
  for (Kept* packet : packets) {
    if (may_be_missing(*packet, left) && !way_of(*packet).empty()) by_way[way_of(*packet)].push_back(packet);
  }
  double left_bps = 0;
  for (const Left& one : left) left_bps = std::max(left_bps, routing::narrowest(topology_, one.way));
  for (const auto& [way, own] : by_way) repeat_on(way, own, left_bps);
}

std::vector<Handover::Left> Handover::take_left(RouterId egress) {
  const auto is_for_it = [&](const Left& one) { return one.way.back() == egress; };
  std::vector<Left> taken;
  std::ranges::copy_if(left_, std::back_inserter(taken), is_for_it);
  std::erase_if(left_, is_for_it);
  for (Left& one : taken) one.hash = filter_.hash_of(wire::RouteView(one.way));
  return taken;
}

// Once a report has covered a packet, the egress would refuse its repeat.
bool Handover::may_be_missing(const Kept& packet, std::span<const Left> left) const {
  return std::ranges::any_of(left, [&](const Left& one) {
    return packet.way == one.hash && packet.last_sent >= one.since &&
           (packet.sent.route != one.hash || !tallies_.is_settled(one.way, packet.sent.run, packet.sent.sequence));
  });
}

// They leave at once, so more than a queue holds would only overflow. The latest are the likeliest to be missing. But
// a thinner way on which they do not fit may have too little room even for the packets to come, as one
// that is full has.
void Handover::repeat_on(const Route& way, std::span<Kept* const> packets, double left_bps) {
  const auto hash = filter_.hash_of(wire::RouteView(way));
  const double bps = routing::narrowest(topology_, way);
  double room = bps / 8 * seconds(limits::kQueueTime);
  std::vector<const Kept*> wanted;
  for (size_t at = packets.size(); at-- > 0;) {
    Kept& packet = *packets[at];
    if (packet.way == hash) continue;
    recent_.on_handed_over(packet, hash);
    if (packet.sent.route == hash) continue;  // the original is ahead on this very way
    room -= static_cast<double>(packet.packet.size());
    if (room >= 0) wanted.push_back(&packet);
  }
  const auto is_full = [&](RouterId a, RouterId b) { return steering_.is_congested(link_between(a, b)); };
  if ((room < 0 && bps < left_bps) || any_hop(way, is_full)) return;
  std::ranges::reverse(wanted);
  for (const RecentPackets::Repeats& repeats : RecentPackets::pack(wanted, mtu_)) send_(way, repeats);
}

}  // namespace tallymesh::forward
