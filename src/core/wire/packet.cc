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

// 0 unless the bytes begin with one.
inline size_t size_of_header(Bytes bytes) {
  if (!is_packet(bytes)) return 0;
  const size_t routers = routers_in(bytes);
  const size_t size = packet_overhead(routers) - kPacketTagSize;
  return routers >= 2 && routers <= kMaxRoute && bytes.size() >= size ? size : 0;
}

[[gnu::always_inline]] inline RouteHeader read_header(Bytes header) {
  const uint8_t* rest = header.last(11).data();
  const auto last = load<uint32_t>(rest + 7);
  return {.route = RouteView(Bytes(&header[route_start(routers_in(header))], rest)),
          .run = load<RunId>(rest),
          .sequence = load<uint32_t>(rest + 4) % kSequences,
          .time = HeaderTime{last << kRankBits >> kRankBits},
          .ecn_capable = (header[0] & kEcnCapable) != 0,
          .rank = static_cast<uint8_t>(last >> (32 - kRankBits)),
          .bytes = header};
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

std::optional<RouteHeader> RouteHeader::parse(Bytes bytes) {
  const size_t size = size_of_header(bytes);
  if (size == 0) return std::nullopt;
  return read_header(bytes.first(size));
}

void RouteHeader::put(Buffer& frame, const Route& route, RunId run, uint32_t sequence, HeaderTime time,
                      bool ecn_capable, uint8_t rank) {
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

std::optional<Packet> Packet::parse(Bytes frame) {
  const size_t size = size_of_header(frame);
  if (size == 0 || frame.size() < size + kPacketTagSize) return std::nullopt;
  return Packet{read_header(frame.first(size)), frame.subspan(size, kPacketTagSize),
                frame.subspan(size + kPacketTagSize), frame};
}

}  // namespace tallymesh::wire
