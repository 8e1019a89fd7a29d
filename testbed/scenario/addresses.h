// Who owns which addresses in a scenario. They are computed, not looked up, so that anyone can place a packet at once.
//
//   router N      10.N/256.N%256.0/24    destinations
//   customer N    100.64.0.0/24 + 256 N  sources
#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace tallymesh::scenario {

// A position in Scenario::customer_names().
enum class CustomerId : uint16_t {};

inline constexpr size_t kMaxCustomers = 16384;
inline constexpr size_t kIpUdpHeaderBytes = 28;

// The last byte of a stream's destination. Background traffic uses lower ones.
inline constexpr uint8_t kStreamHost = 254;
// Stream N sends from this port plus N.
inline constexpr uint16_t kFirstStreamPort = 20000;

std::string prefix_of(RouterId router);
std::string prefix_of(CustomerId customer);

struct Flow {
  CustomerId customer{};
  RouterId egress{};
  uint8_t source_host = 1;
  uint8_t destination_host = 1;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
};

// Makes `packet` an IPv4 UDP packet of its own size, with no UDP checksum. The payload is left alone.
void write_headers(std::span<uint8_t> packet, const Flow& flow);

// Of an IP packet. Empty for one that no scenario sends.
std::optional<CustomerId> customer_of(Bytes packet);
std::optional<size_t> stream_of(Bytes packet);

}  // namespace tallymesh::scenario
