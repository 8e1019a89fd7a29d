// Ways for the routers on one route to account for its packets, behind one interface so that they meet the same ones.
#pragma once

#include <map>
#include <memory>

#include "wire/packet.h"

namespace tallymesh::bench {

inline constexpr size_t kRouters = 6;
inline constexpr size_t kMiddle = 2;  // the router at which things happen to packets
inline constexpr size_t kPayload = 400;
inline constexpr Duration kInterval = 2s;

enum class Fate : uint8_t {
  kArrives,
  kOverflows,  // honestly, from a full queue
  kDropped,
  kAltered,
  kEchoed,    // arrives, and so does an invented packet with the same number
  kReplaced,  // dropped, and an invented packet takes a number a little further on
};

// What a scheme has found out. Packets that no note explains are counted by customer.
struct Findings {
  struct Harm {
    uint64_t dropped = 0;
    uint64_t altered = 0;
    uint64_t invented = 0;
    bool operator==(const Harm&) const = default;
  };
  uint64_t noted = 0;
  std::map<CustomerId, Harm> harm;
};

struct Costs {
  uint64_t bytes = 0;  // once for each link crossed
  uint64_t public_key_operations = 0;
  uint64_t symbols = 0;
  uint64_t differences = 0;
};

class Scheme {
 public:
  virtual ~Scheme() = default;
  // Takes one packet through all the routers. Its first two bytes are its customer.
  virtual void carry(Bytes payload, Fate fate) = 0;
  virtual void advance(Duration now) = 0;

  Findings findings;  // of the segment that spans the whole route, or else of the last one around kMiddle
  Costs costs;
};

// The frames that leave the middle router, for one that came.
template <typename Visit>
void pass_middle(const wire::Packet& packet, Fate fate, Visit visit) {
  if (fate == Fate::kArrives || fate == Fate::kEchoed) visit(packet);
  if (fate == Fate::kArrives || fate == Fate::kOverflows || fate == Fate::kDropped) return;
  Buffer frame;
  const wire::RouteHeader& header = packet.header;
  wire::RouteHeader::put(frame, header.route.copy(), header.run, header.sequence + (fate == Fate::kReplaced ? 7 : 0),
                         header.time);
  append(frame, packet.tag);
  append(frame, packet.payload);
  frame.back() ^= 1;
  visit(wire::Packet::parse(frame).value());
}

// The router's own code. It must know the rate at which the middle link is full.
std::unique_ptr<Scheme> make_route_tallies(double packets_per_second);

// These compare SHA-256 digests, either in every segment of 3 or 4 routers (k = 2) or between the route's ends only.
enum class Summary : uint8_t { kFullSet, kKeyedSum, kSketch };
enum class Scope : uint8_t { kSegments, kRoute };
std::unique_ptr<Scheme> make_digest_scheme(Summary summary, Scope scope);

}  // namespace tallymesh::bench
