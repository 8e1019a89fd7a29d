#include "wire/packet.h"

namespace tallymesh::wire {
namespace {

constexpr uint32_t kOngoing = 1U << 31;

}  // namespace

std::optional<RouteView> RouteView::read(Reader& frame, FrameKind expected) {
  const auto kind = frame.get<FrameKind>();
  const size_t routers = frame.get<uint8_t>();
  const RouteView route(frame.take(routers * sizeof(RouterId)));
  if (!frame.ok() || kind != expected || routers < 2 || routers > kMaxRoute) return std::nullopt;
  return route;
}

std::optional<size_t> RouteView::position_of(RouterId router) const {
  size_t found = 0;
  size_t times = 0;
  for (size_t position = 0; position < size(); ++position) {
    if ((*this)[position] == router) found = position, ++times;
  }
  return times == 1 ? std::optional(found) : std::nullopt;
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
  const auto ahead = static_cast<int32_t>(static_cast<uint32_t>(time) - static_cast<uint32_t>(stamp_time(now)));
  return std::chrono::floor<std::chrono::milliseconds>(now) + ahead * 1ms;
}

std::optional<Stamp> Stamp::parse(Bytes bytes) {
  Reader reader(bytes);
  const auto route = RouteView::read(reader, FrameKind::kPacket);
  if (!route) return std::nullopt;
  Stamp stamp{*route, reader.get<RunId>(), reader.get<uint32_t>(), reader.get<StampTime>()};
  if (!reader.ok()) return std::nullopt;
  stamp.ongoing = stamp.sequence & kOngoing;
  stamp.sequence &= ~kOngoing;
  stamp.bytes = bytes.first(bytes.size() - reader.rest().size());
  return stamp;
}

void Stamp::put(Buffer& frame, const Route& route, RunId run, uint32_t sequence, StampTime time, bool ongoing) {
  if (ongoing) sequence |= kOngoing;
  put_route(frame, FrameKind::kPacket, route);
  tallymesh::put(frame, std::array{static_cast<uint32_t>(run), sequence, static_cast<uint32_t>(time)});
}

std::optional<Packet> Packet::parse(Bytes frame) {
  const auto stamp = Stamp::parse(frame);
  if (!stamp) return std::nullopt;
  Reader reader(frame.subspan(stamp->bytes.size()));
  const auto seal = reader.get<uint64_t>();
  if (!reader.ok()) return std::nullopt;
  return Packet{*stamp, seal, reader.rest(), frame};
}

}  // namespace tallymesh::wire
