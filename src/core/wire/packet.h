// A customer's packet as it crosses the mesh. No byte of it changes on the way.
//
//   kind (1) | routers (1) | route (2 each) | run (4) | sequence (4) | time (4) | seal (8) | the IP packet
//   <------------------------------ the stamp ------------------------------->
//
// The top bit of the sequence word is no part of the number: it marks a packet of an ongoing flow.
#pragma once

#include <optional>

#include "base/codec.h"

namespace tallymesh::wire {

// The first byte of every frame. Both kinds go on with a route.
enum class FrameKind : uint8_t { kPacket = 1, kReport = 2 };

inline bool is_packet(Bytes frame) { return !frame.empty() && frame[0] == static_cast<uint8_t>(FrameKind::kPacket); }

inline constexpr size_t kMaxRoute = 40;

// One ingress's use of one route, within which it numbers its packets from 0. Starts at random with each boot.
enum class RunId : uint32_t {};

inline constexpr uint32_t kOngoing = 1U << 31;

// Without parsing the rest.
inline bool is_ongoing(Bytes frame) {
  if (!is_packet(frame) || frame.size() < 2) return false;
  const size_t sequence_at = 2 + frame[1] * sizeof(RouterId) + sizeof(RunId);
  return frame.size() >= sequence_at + sizeof(uint32_t) && (load<uint32_t>(frame.data() + sequence_at) & kOngoing);
}

// A route, where it lies in a frame.
class RouteView {
 public:
  RouteView() = default;
  explicit RouteView(Bytes bytes) : bytes_(bytes) {}

  // Reads a frame's kind and route. Empty unless the kind is `expected`, and the route has 2 to kMaxRoute routers.
  static std::optional<RouteView> read(Reader& frame, FrameKind expected);

  size_t size() const { return bytes_.size() / sizeof(RouterId); }
  RouterId operator[](size_t position) const { return load<RouterId>(&bytes_[position * sizeof(RouterId)]); }
  RouterId ingress() const { return (*this)[0]; }
  RouterId egress() const { return (*this)[size() - 1]; }
  Bytes bytes() const { return bytes_; }

  // Empty unless the router is there exactly once.
  std::optional<size_t> position_of(RouterId router) const {
    size_t found = 0;
    size_t times = 0;
    for (size_t position = 0; position < size(); ++position) {
      if ((*this)[position] == router) found = position, ++times;
    }
    return times == 1 ? std::optional(found) : std::nullopt;
  }
  bool is_simple() const;
  Route copy() const;

 private:
  Bytes bytes_;
};

void put_route(Buffer& frame, FrameKind kind, const Route& route);

// Mesh time in milliseconds, modulo 2^32.
enum class StampTime : uint32_t {};
StampTime stamp_time(MeshTime time);
MeshTime nearest(StampTime time, MeshTime now);

// Negative if `to` is the earlier one.
inline Duration between(StampTime from, StampTime to) {
  return static_cast<int32_t>(static_cast<uint32_t>(to) - static_cast<uint32_t>(from)) * 1ms;
}

struct Stamp {
  RouteView route;
  RunId run{};
  uint32_t sequence = 0;
  StampTime time{};
  bool ongoing = false;
  Bytes bytes;

  // Reads a stamp from the start of `bytes`.
  static std::optional<Stamp> parse(Bytes bytes);
  static void put(Buffer& frame, const Route& route, RunId run, uint32_t sequence, StampTime time,
                  bool ongoing = false);
};

// Views into a frame, which must outlive it.
struct Packet {
  Stamp stamp;
  uint64_t seal = 0;  // see PairKey
  Bytes payload;
  Bytes bytes;

  static std::optional<Packet> parse(Bytes frame);
};

constexpr size_t packet_overhead(size_t routers) { return 2 + 2 * routers + 12 + 8; }

}  // namespace tallymesh::wire
