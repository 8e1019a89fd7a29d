#include "wire/packet.h"

namespace tallymesh::wire {
namespace {

// Returns the route's bytes, or none. They come back in registers, which an optional would not.
Bytes read_route(Reader& frame, FrameKind expected) {
  const auto kind = frame.get<FrameKind>();
  const size_t routers = frame.get<uint8_t>();
  const Bytes route = frame.take(routers * sizeof(RouterId));
  return frame.ok() && kind == expected && routers >= 2 && routers <= kMaxRoute ? route : Bytes();
}

bool read_stamp(Bytes bytes, Stamp& stamp) {
  Reader reader(bytes);
  stamp.route = RouteView(read_route(reader, FrameKind::kPacket));
  stamp.run = reader.get<RunId>();
  const auto sequence = reader.get<uint32_t>();
  stamp.sequence = sequence & ~kOngoing;
  stamp.ongoing = sequence & kOngoing;
  stamp.time = reader.get<StampTime>();
  stamp.bytes = bytes.first(bytes.size() - reader.rest().size());
  return reader.ok() && stamp.route.size() > 0;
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
  frame.push_back(static_cast<uint8_t>(kind));
  frame.push_back(static_cast<uint8_t>(route.size()));
  append(frame, {reinterpret_cast<const uint8_t*>(route.data()), route.size() * sizeof(RouterId)});
}

StampTime stamp_time(MeshTime time) { return static_cast<StampTime>(time.time_since_epoch() / 1ms); }

MeshTime nearest(StampTime time, MeshTime now) {
  return std::chrono::floor<std::chrono::milliseconds>(now) + between(stamp_time(now), time);
}

std::optional<Stamp> Stamp::parse(Bytes bytes) {
  Stamp stamp;
  return read_stamp(bytes, stamp) ? std::optional(stamp) : std::nullopt;
}

void Stamp::put(Buffer& frame, const Route& route, RunId run, uint32_t sequence, StampTime time, bool ongoing) {
  if (ongoing) sequence |= kOngoing;
  put_route(frame, FrameKind::kPacket, route);
  tallymesh::put(frame, std::array{static_cast<uint32_t>(run), sequence, static_cast<uint32_t>(time)});
}

// Filled in where the caller will find it: copying so many fresh fields stalls the processor for longer than parsing.
std::optional<Packet> Packet::parse(Bytes frame) {
  std::optional<Packet> packet(std::in_place);
  if (read_stamp(frame, packet->stamp) && frame.size() >= packet->stamp.bytes.size() + sizeof(seal)) {
    packet->seal = load<uint64_t>(&frame[packet->stamp.bytes.size()]);
    packet->payload = frame.subspan(packet->stamp.bytes.size() + sizeof(seal));
    packet->bytes = frame;
  } else {
    packet.reset();
  }
  return packet;
}

}  // namespace tallymesh::wire
