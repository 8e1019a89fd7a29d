#include "control/steer/handover.h"

#include "control/routing/paths.h"

namespace tallymesh::forward {
namespace {

// The load of links that an ingress does not use is a guess. On thinner ones a few repeats of each ingress overflow.
constexpr double kLeastRoomyBps = 20e6;

double queue_bytes(const routing::Topology& topology, const Route& way) {
  return routing::narrowest(topology, way) / 8 * seconds(limits::kQueueTime);
}

}  // namespace

void Handover::resend() {
  while (!left_.empty()) resend_to(left_.back().way.back());
}

void Handover::resend_to(RouterId egress) {
  const std::vector<Kept*> packets = recent_.all_for(egress);
  const auto is_for_it = [&](const Left& one) { return one.way.back() == egress; };
  Instant earliest = Instant::max();
  for (const Left& one : left_) earliest = is_for_it(one) ? std::min(earliest, one.since) : earliest;
  // First, as to ask for a way can show that more have been left.
  std::map<count::BucketId, Route> ways;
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
  for (const auto& [way, own] : by_way) resend_on(way, own, left);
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

// They leave at once, so more than a queue holds would only overflow. The latest are the likeliest to be missing.
void Handover::resend_on(const Route& way, std::span<Kept* const> packets, std::span<const Left> left) {
  const auto hash = filter_.hash_of(wire::RouteView(way));
  const double room = queue_bytes(topology_, way);
  double bytes = 0;
  std::vector<const Kept*> wanted;
  for (size_t at = packets.size(); at-- > 0;) {
    Kept& packet = *packets[at];
    if (packet.way == hash) continue;
    recent_.on_handed_over(packet, hash);
    if (packet.sent.route == hash) continue;  // the original is ahead on this very way
    bytes += static_cast<double>(packet.packet.size());
    if (bytes <= room) wanted.push_back(&packet);
  }
  if (!is_worth_it(way, bytes, left)) return;
  std::ranges::reverse(wanted);
  for (const RecentPackets::Resends& resends : RecentPackets::pack(wanted, mtu_)) send_(way, resends);
}

// A thinner way on which they do not fit may have too little room even for the packets to come, as one that is full
// has. Planned work moves every ingress at once, and has no budget. So its repeats need room to be through
// before a queue takes them for congestion, and the way that is left must not be busy.
bool Handover::is_worth_it(const Route& way, double bytes, std::span<const Left> left) const {
  const steer::Prices& prices = steering_.prices();
  const double room = queue_bytes(topology_, way);
  const auto is_wider = [&](const Left& one) { return queue_bytes(topology_, one.way) > room; };
  const auto is_full = [&](RouterId a, RouterId b) { return prices.is_congested(link_between(a, b)); };
  if ((bytes > room && std::ranges::any_of(left, is_wider)) || any_hop(way, is_full)) return false;
  if (std::ranges::count(left, Cause::kFault, &Left::cause) > 0) return true;
  const auto is_quiet = [&](const Left& one) { return prices.has_room(one.way, 0, {}); };
  return routing::narrowest(topology_, way) >= kLeastRoomyBps &&
         prices.has_room(way, 8 * bytes / seconds(limits::kStandingTime), {}) && std::ranges::all_of(left, is_quiet);
}

}  // namespace tallymesh::forward
