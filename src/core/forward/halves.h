// The customers' MTU is set for routes of ordinary length. On a longer one, whose stamp is larger, a full-sized packet
// crosses the mesh as two, and the egress joins them. So no detour changes the MTU.
//
// Each half begins with a byte that no IP packet does, inside the encryption.
#pragma once

#include "base/hash_map.h"
#include "base/limits.h"
#include "wire/packet.h"

namespace tallymesh::forward {

enum class Half : uint8_t { kFirst, kSecond };

inline Buffer half_of(Bytes packet, Half half) {
  Buffer payload{static_cast<uint8_t>(half)};
  append(payload, half == Half::kFirst ? packet.first(packet.size() / 2) : packet.subspan(packet.size() / 2));
  return payload;
}

class Halves {
 public:
  // The customer's packet that this payload is or completes; or nothing. Valid until the next call.
  Bytes join(const wire::Stamp& stamp, Bytes payload) {
    if (payload.empty() || payload[0] > static_cast<uint8_t>(Half::kSecond)) return payload;
    std::vector<First>& waiting = by_ingress_[stamp.route.ingress()];
    if (payload[0] == static_cast<uint8_t>(Half::kFirst)) {
      if (waiting.size() == limits::kRunsPerIngress) waiting.erase(waiting.begin());
      waiting.push_back({stamp.run, stamp.sequence, Buffer(payload.begin() + 1, payload.end())});
      return {};
    }
    const auto fits = [&](const First& first) {
      return first.run == stamp.run && first.sequence + 1 == stamp.sequence;
    };
    const auto first = std::ranges::find_if(waiting, fits);
    if (first == waiting.end()) return {};
    whole_ = std::move(first->bytes);
    waiting.erase(first);
    append(whole_, payload.subspan(1));
    return whole_;
  }

 private:
  struct First {
    wire::RunId run;
    uint32_t sequence;
    Buffer bytes;
  };

  HashMap<RouterId, std::vector<First>> by_ingress_;
  Buffer whole_;
};

}  // namespace tallymesh::forward
