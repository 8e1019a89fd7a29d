// What two neighbours send each other to measure the way between them, with the feature `probes`. It travels beside
// their session, so its loss is not held against the link, and it goes on while the link is down.
//
//   0x94 | sender (2) | circuit (1) | kind (1) | ticket (8) | number (4) | payload | tag (8)
//
// The tag is SipHash of all before it, under a key from the two certificates. docs/reference/protocol.md has the rules.
#pragma once

#include <optional>

#include "crypto/fast.h"
#include "wire/datagram.h"

namespace tallymesh::wire {

struct LinkProbe {
  enum class Kind : uint8_t {
    kProbe,    // the `number`th of the round with this ticket. The payload is padding
    kOpen,     // asks for a ticket. Its own is a fresh number
    kReady,    // repeats that number, and has the ticket as its payload
    kSent,     // a piece of a signed ProbesSent. `number` is 256 times the count of pieces, plus this one's index
    kArrived,  // likewise, of the ProbesArrived that answers it
    kVoid,     // in place of that: the receiver cannot speak for this round
    kTrace,    // leaves with a low hop limit. Its ticket is a fresh number
    kReached,  // repeats that ticket and number
  };

  static constexpr uint8_t kType = kVersion << 4 | 4;
  static constexpr size_t kCircuitAt = kAddressSize;
  static constexpr size_t kKindAt = kCircuitAt + 1;
  static constexpr size_t kOverhead = kKindAt + 1 + 8 + 4 + 8;

  Kind kind{};
  uint64_t ticket = 0;
  uint32_t number = 0;
  Bytes payload;

  static bool is_one(Bytes datagram) { return datagram.size() >= kOverhead && datagram[0] == kType; }
  // Empty unless it is one, with the right tag.
  static std::optional<LinkProbe> open(Bytes datagram, const crypto::ShortMac& key);
  // Padded with zeros, if it is shorter than `size`.
  Buffer seal(RouterId sender, uint8_t circuit, const crypto::ShortMac& key, size_t size = 0) const;
};

// Of one round. With a bit for each, a round's counts stay small.
inline constexpr uint32_t kMostProbes = 4096;

// Bit N%8 of byte N/8 stands for probe N. Those beyond the end are 0.
inline bool has_bit(std::string_view bits, size_t probe) {
  return probe / 8 < bits.size() && (bits[probe / 8] >> probe % 8 & 1) != 0;
}
inline void set_bit(std::string& bits, size_t probe) {
  bits.resize(std::max(bits.size(), probe / 8 + 1));
  bits[probe / 8] = static_cast<char>(bits[probe / 8] | 1 << probe % 8);
}

}  // namespace tallymesh::wire
