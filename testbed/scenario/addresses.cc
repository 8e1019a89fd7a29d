#include "scenario/addresses.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include "base/codec.h"
#include "wire/ip.h"

namespace tallymesh::scenario {
namespace {

constexpr uint32_t kFirstDestination = 10U << 24;
constexpr uint32_t kFirstSource = 100U << 24 | 64U << 16;
constexpr uint8_t kIpv4WithoutOptions = 0x45;
constexpr size_t kIpHeaderBytes = 20;

// Offsets into the packet.
constexpr size_t kLength = 2;
constexpr size_t kChecksum = 10;
constexpr size_t kSource = 12;
constexpr size_t kDestination = 16;
constexpr size_t kSourcePort = 20;
constexpr size_t kDestinationPort = 22;
constexpr size_t kUdpLength = 24;

// Don't fragment, 64 hops to live, UDP.
constexpr std::array<uint8_t, kIpUdpHeaderBytes> kBlankHeaders{kIpv4WithoutOptions, 0, 0, 0, 0, 0, 0x40, 0, 64, 17};

uint32_t network_of(RouterId router) { return kFirstDestination + (number(router) << 8); }
uint32_t network_of(CustomerId customer) { return kFirstSource + (static_cast<uint32_t>(customer) << 8); }

std::string prefix_text(uint32_t network) {
  return fmt::format("{}.{}.{}.0/24", network >> 24, network >> 16 & 0xff, network >> 8 & 0xff);
}

bool has_headers(Bytes packet) { return packet.size() >= kIpUdpHeaderBytes && packet[0] == kIpv4WithoutOptions; }

}  // namespace

std::string prefix_of(RouterId router) { return prefix_text(network_of(router)); }
std::string prefix_of(CustomerId customer) { return prefix_text(network_of(customer)); }

void write_headers(std::span<uint8_t> packet, const Flow& flow) {
  std::memcpy(packet.data(), kBlankHeaders.data(), kBlankHeaders.size());
  store(&packet[kLength], htons(packet.size()));
  store(&packet[kSource], htonl(network_of(flow.customer) + flow.source_host));
  store(&packet[kDestination], htonl(network_of(flow.egress) + flow.destination_host));
  store(&packet[kChecksum], wire::internet_checksum(packet.first(kIpHeaderBytes)));
  store(&packet[kSourcePort], htons(flow.source_port));
  store(&packet[kDestinationPort], htons(flow.destination_port));
  store(&packet[kUdpLength], htons(packet.size() - kIpHeaderBytes));
}

std::optional<CustomerId> customer_of(Bytes packet) {
  if (!has_headers(packet)) return std::nullopt;
  const uint32_t customer = (ntohl(load<uint32_t>(&packet[kSource])) - kFirstSource) >> 8;
  if (customer >= kMaxCustomers) return std::nullopt;
  return static_cast<CustomerId>(customer);
}

std::optional<size_t> stream_of(Bytes packet) {
  if (!has_headers(packet) || packet[kDestination + 3] != kStreamHost) return std::nullopt;
  const uint16_t port = ntohs(load<uint16_t>(&packet[kSourcePort]));
  if (port < kFirstStreamPort) return std::nullopt;
  return port - kFirstStreamPort;
}

}  // namespace tallymesh::scenario
