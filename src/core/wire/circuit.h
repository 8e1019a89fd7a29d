// A link may be made of parallel circuits. Its two ends keep telling each other, on every one, which of them work:
//
//   1 (1) | this circuit (1) | how many the sender has (1) | round (4) | heard (2) | accepted (2) | spread in ms (1)
//
// That is the content of a sealed datagram without a number. Any other content of such a datagram is padding.
#pragma once

#include <optional>

#include "base/codec.h"

namespace tallymesh::wire {

inline constexpr size_t kMostCircuits = 16;
inline constexpr size_t kMostSourcePorts = 256;
inline constexpr uint64_t kThinnestCircuitBps = 1'000'000;  // its checks take 5% of that
inline constexpr uint64_t kWidestCircuitBps = 1'000'000'000'000;
using CircuitSet = uint16_t;  // bit N stands for circuit N

// As the operator has certified it.
struct Circuit {
  uint64_t capacity_bps = 0;
  uint32_t source_ports = 1;  // more, if it is a bundle that hashes by port

  bool operator==(const Circuit&) const = default;
};

inline uint64_t capacity_of(std::span<const Circuit> circuits, CircuitSet among = UINT16_MAX) {
  uint64_t sum = 0;
  for (size_t index = 0; index < circuits.size(); ++index) sum += (among >> index & 1) * circuits[index].capacity_bps;
  return sum;
}

// The way by which a datagram leaves. Source port 0 is the one that the router listens on.
struct Lane {
  uint8_t circuit = 0;
  uint8_t source_port = 0;

  bool operator==(const Lane&) const = default;
};

struct CircuitCheck {
  uint8_t circuit = 0;
  uint8_t circuits = 1;
  uint32_t round = 0;       // counts from 1. A round's checks leave together
  CircuitSet heard = 0;     // on which the receiver's checks arrive
  CircuitSet accepted = 0;  // those of them that are not held down
  uint8_t spread_ms = 0;    // by which the slowest of them lags behind the quickest

  bool operator==(const CircuitCheck&) const = default;

  static std::optional<CircuitCheck> parse(Bytes content);
  void put(Buffer& content) const;
};

}  // namespace tallymesh::wire
