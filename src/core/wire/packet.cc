#include "wire/packet.h"

namespace tallymesh::wire {
namespace {

// Returns the route's bytes, or none. They come back in registers, which an optional would not.
Bytes read_route(Reader& frame, FrameKind expected) {
  const FrameKind kind = is_packet(frame.rest()) ? FrameKind::kPacket : FrameKind::kReport;
  const size_t routers = routers_in(frame.rest());
  frame.take(route_start(routers));
  const Bytes route = frame.take(routers * sizeof(RouterId));
  return frame.ok() && kind == expected && routers >= 2 && routers <= kMaxRoute ? route : Bytes();
}

bool read_stamp(Bytes bytes, Stamp& stamp) {
  if (!is_packet(bytes)) return false;
  const size_t routers = routers_in(bytes);
  const size_t size = packet_overhead(routers) - kPacketTagSize;
  if (routers < 2 || routers > kMaxRoute || bytes.size() < size) return false;
  const uint8_t* rest = &bytes[route_start(routers) + routers * sizeof(RouterId)];
  stamp.route = RouteView(bytes.subspan(route_start(routers), routers * sizeof(RouterId)));
  stamp.run = load<RunId>(rest);
  stamp.sequence = load<uint32_t>(rest + 4) % kSequences;
  const auto last = load<uint32_t>(rest + 7);
  stamp.time = StampTime{last << kRankBits >> kRankBits};
  stamp.rank = last >> (32 - kRankBits);
  stamp.ecn_capable = bytes[0] & kEcnCapable;
  stamp.bytes = bytes.first(size);
  return true;
}

}  // namespace

std::optional<RouteView> RouteView::read(Reader& frame, FrameKind expected) {
  const Bytes route = read_route(frame, expected);
  return route.empty() ? std::nullopt : std::optional(RouteView(route));
}

bool RouteView::is_simple() const {
  for (size_t position = 0; position < size(); ++position) {
    if (!position_of((*this)[position])) return false;
  }
  return true;
}

Route RouteView::copy() const {
  Route route(size());
  std::memcpy(route.data(), bytes_.data(), bytes_.size());
  return route;
}

void put_route(Buffer& frame, FrameKind kind, const Route& route) {
  frame.push_back(static_cast<uint8_t>(kind) | std::min(route.size(), kCountFollows));
  if (route.size() >= kCountFollows) frame.push_back(route.size());
  append(frame, RouteView(route).bytes());
}

std::optional<Stamp> Stamp::parse(Bytes bytes) {
  Stamp stamp;
  return read_stamp(bytes, stamp) ? std::optional(stamp) : std::nullopt;
}

void Stamp::put(Buffer& frame, const Route& route, RunId run, uint32_t sequence, StampTime time, bool ecn_capable,
                uint8_t rank) {
  const size_t start = frame.size();
  put_route(frame, FrameKind::kPacket, route);
  if (ecn_capable) frame[start] |= kEcnCapable;
  std::array<uint8_t, 11> rest;
  store(&rest[0], run);
  store(&rest[4], sequence);
  store(&rest[7],
        static_cast<uint32_t>(time) | uint32_t{rank} << (32 - kRankBits));  // over the sequence number's fourth byte
  append(frame, rest);
}

// Filled in where the caller will find it: copying so many fresh fields stalls the processor for longer than parsing.
std::optional<Packet> Packet::parse(Bytes frame) {
  std::optional<Packet> packet(std::in_place);
  if (read_stamp(frame, packet->stamp) && frame.size() >= packet->stamp.bytes.size() + kPacketTagSize) {
    packet->tag = frame.subspan(packet->stamp.bytes.size(), kPacketTagSize);
    packet->payload = frame.subspan(packet->stamp.bytes.size() + kPacketTagSize);
    packet->bytes = frame;
  } else {
    packet.reset();
  }
  return packet;
}

}  // namespace tallymesh::wire
