// A customer's packet as it crosses the mesh. No byte of it changes on the way.
//
//   kind and routers (1) | route (2 each) | run (4) | sequence (3) | time and rank (4) | tag (12) | the IP packet,
//   encrypted
//   <---------------------------------- the header ----------------------------------->
//
// Of the first byte, the top bit is the kind, the next says that the IP packet is ECN-capable, and six count the
// routers. If those six are all set, one more byte follows with the count: only a route of 63 or more pays for it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/codec.h"

namespace tallymesh::wire {

// The top bit of every frame. Both kinds go on with a route.
enum class FrameKind : uint8_t { kReport = 0, kPacket = 0x80 };

inline bool is_packet(Bytes frame) { return !frame.empty() && frame[0] >= static_cast<uint8_t>(FrameKind::kPacket); }

inline constexpr size_t kMaxRoute = 128;
inline constexpr size_t kCountFollows = 63;
inline constexpr uint32_t kSequences = 1 << 24;
inline constexpr size_t kPacketTagSize = 12;

// One ingress's use of one route, within which it numbers its packets from 0. Starts at random with each boot.
enum class RunId : uint32_t {};

// How queues treat a packet: a victim's is protected. Classes overtake each other, so each has runs of its own: it is a
// run id's top two bits.
enum class Class : uint8_t { kOrdinary, kProtected, kExpedited };
constexpr Class class_of(RunId run) { return static_cast<Class>(static_cast<uint32_t>(run) >> 30); }
constexpr RunId run_id(uint32_t serial, Class of) { return RunId{serial << 2 >> 2 | static_cast<uint32_t>(of) << 30}; }
// A protected run's next bit says that an attack was found on its packets, and not just loss. Only queues look at it.
constexpr bool is_rescued(RunId run) { return static_cast<uint32_t>(run) >> 29 == 0b011; }
constexpr RunId protected_run_id(uint32_t serial, bool is_rescued) {
  return run_id(serial << 3 >> 3 | static_cast<uint32_t>(is_rescued) << 29, Class::kProtected);
}

// Of packets 2n and 2n + 1 of a run, a queue drops this one first. Which it is follows no period, or one of two flows
// in step would bear all the loss.
constexpr bool is_drop_eligible(uint32_t sequence) {
  const uint32_t mixed = sequence / 2 * 0x9e3779b1U;
  return ((mixed ^ mixed >> 15) * 0x85ebca6bU >> 31) == sequence % 2;
}

inline constexpr uint8_t kEcnCapable = 0x40;

// Where in its frame a route of so many routers begins.
constexpr size_t route_start(size_t routers) { return routers < kCountFollows ? 1 : 2; }

// How many routers a frame says that its route has. Each count has one form, and any other gives 0.
inline size_t routers_in(Bytes frame) {
  const size_t routers = frame.empty() ? 0 : frame[0] % kEcnCapable;
  if (routers < kCountFollows) [[likely]]
    return routers;
  return frame.size() > 1 && frame[1] >= kCountFollows ? frame[1] : 0;
}

// A route, where it lies in a frame.
class RouteView {
 public:
  RouteView() = default;
  explicit RouteView(Bytes bytes) : bytes_(bytes) {}
  explicit RouteView(const Route& route)
      : bytes_(reinterpret_cast<const uint8_t*>(route.data()), route.size() * sizeof(RouterId)) {}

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
  // By words, as routes are too short to be worth a call.
  bool is_same_as(const RouteView& other) const {
    const size_t size = bytes_.size();
    if (size != other.bytes_.size() || size < 8 || size > 16) return as_text(bytes_) == as_text(other.bytes_);
    const auto differ = [&](size_t at) { return load<uint64_t>(&bytes_[at]) ^ load<uint64_t>(&other.bytes_[at]); };
    return (differ(0) | differ(size - 8)) == 0;
  }
  bool is_simple() const;
  Route copy() const;

 private:
  Bytes bytes_;
};

void put_route(Buffer& frame, FrameKind kind, const Route& route);

// Mesh time in milliseconds, modulo 2^28: three days.
enum class HeaderTime : uint32_t {};
inline constexpr int kRankBits = 4;  // above those
inline constexpr uint8_t kHighestRank = (1 << kRankBits) - 1;

inline HeaderTime header_time(MeshTime time) {
  return HeaderTime{static_cast<uint32_t>(time.time_since_epoch() / 1ms) << kRankBits >> kRankBits};
}

// Negative if `to` is the earlier one.
inline int32_t ms_between(HeaderTime from, HeaderTime to) {
  return static_cast<int32_t>((static_cast<uint32_t>(to) - static_cast<uint32_t>(from)) << kRankBits) >> kRankBits;
}
inline Duration between(HeaderTime from, HeaderTime to) { return ms_between(from, to) * 1ms; }

inline MeshTime nearest(HeaderTime time, MeshTime now) {
  return std::chrono::floor<std::chrono::milliseconds>(now) + between(header_time(now), time);
}

struct RouteHeader {
  RouteView route;
  RunId run{};
  uint32_t sequence = 0;
  HeaderTime time{};
  bool ecn_capable = false;
  uint8_t rank = 0;  // see forward/ranks.h
  Bytes bytes;

  Class traffic_class() const { return class_of(run); }

  // Reads a route header from the start of `bytes`.
  static std::optional<RouteHeader> parse(Bytes bytes);
  static void put(Buffer& frame, const Route& route, RunId run, uint32_t sequence, HeaderTime time,
                  bool ecn_capable = false, uint8_t rank = 0);
};

// Views into a frame, which must outlive it.
struct Packet {
  RouteHeader header;
  Bytes tag;      // see PairKey
  Bytes payload;  // encrypted
  Bytes bytes;

  static std::optional<Packet> parse(Bytes frame);
};

constexpr size_t packet_overhead(size_t routers) { return route_start(routers) + 2 * routers + 11 + kPacketTagSize; }

// Enough of a frame to tell it from others: a packet's route header and tag, and most of a report.
inline Bytes telling_start(Bytes frame) {
  constexpr size_t kLeast = 104;
  return frame.first(std::min(frame.size(), std::max(kLeast, packet_overhead(routers_in(frame)))));
}

}  // namespace tallymesh::wire
