#include "wire/ip.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "base/codec.h"

namespace tallymesh::wire {
namespace {

constexpr size_t kIpv4Header = 20;
constexpr size_t kIpv6Header = 40;
constexpr size_t kIcmpHeader = 8;
constexpr std::array<uint8_t, 3> kIcmpErrors = {3, 11, 12};  // unreachable, time exceeded, parameter problem
constexpr uint8_t kIcmp = 1;
constexpr uint8_t kTcp = 6;
constexpr uint8_t kUdp = 17;
constexpr uint8_t kIcmpv6 = 58;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kMoreFragments = 0x2000;
constexpr uint16_t kOffsetMask = 0x1fff;

uint16_t get16(Bytes bytes, size_t at) { return static_cast<uint16_t>(bytes[at] << 8 | bytes[at + 1]); }

void set16(Buffer& bytes, size_t at, size_t value) {
  bytes[at] = static_cast<uint8_t>(value >> 8);
  bytes[at + 1] = static_cast<uint8_t>(value);
}

bool is_version_4(Bytes packet) { return packet[0] >> 4 == 4; }
size_t ipv4_header_size(Bytes packet) { return (packet[0] & 0xf) * 4; }

Address mapped(const uint8_t* ipv4) {
  Address address{};
  store(&address[8], uint64_t{load<uint32_t>(ipv4)} << 32 | 0xffff'0000);
  return address;
}

// Not absl::Hash, which differs from one process to the next.
uint32_t hash_of(uint64_t hash, const Address& source, const Address& destination) {
  for (const Address* address : {&source, &destination}) {
    hash = (hash ^ load<uint64_t>(address->data()) ^ load<uint64_t>(address->data() + 8)) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  }
  return static_cast<uint32_t>(hash * 0x9e3779b97f4a7c15 >> 32);
}

uint32_t flow_hash(const IpHeader& header, uint8_t protocol, Bytes transport) {
  const bool has_ports = (protocol == kTcp || protocol == kUdp) && transport.size() >= 4;
  return hash_of(has_ports ? load<uint32_t>(transport.data()) : protocol, header.source, header.destination);
}

// An error goes where the answer to the packet that it quotes would go, whoever sends it.
uint32_t hosts_hash(const IpHeader& header, uint8_t protocol, Bytes transport) {
  const Bytes quoted = transport.subspan(std::min(kIcmpHeader, transport.size()));
  if (protocol == kIcmp && quoted.size() >= kIpv4Header && std::ranges::count(kIcmpErrors, transport[0]) > 0)
    return hash_of(0, mapped(&quoted[16]), mapped(&quoted[12]));
  if (protocol == kIcmpv6 && quoted.size() >= kIpv6Header && transport[0] < 128)
    return hash_of(0, load<Address>(&quoted[24]), load<Address>(&quoted[8]));
  return hash_of(0, header.source, header.destination);
}

bool read_ipv4(Bytes packet, IpHeader& header) {
  const size_t size = ipv4_header_size(packet);
  if (size < kIpv4Header || get16(packet, 2) < size || get16(packet, 2) > packet.size()) return false;
  header.source = mapped(&packet[12]);
  header.destination = mapped(&packet[16]);
  header.traffic_class = packet[1];
  const bool is_fragment = get16(packet, 6) & (kMoreFragments | kOffsetMask);
  const Bytes transport = is_fragment ? Bytes() : packet.subspan(size);
  header.flow = flow_hash(header, packet[9], transport);
  header.hosts = hosts_hash(header, packet[9], transport);
  return true;
}

bool read_ipv6(Bytes packet, IpHeader& header) {
  if (packet[0] >> 4 != 6 || packet.size() < kIpv6Header + get16(packet, 4)) return false;
  header.source = load<Address>(&packet[8]);
  header.destination = load<Address>(&packet[24]);
  header.traffic_class = static_cast<uint8_t>(get16(packet, 0) >> 4);
  header.flow = flow_hash(header, packet[6], packet.subspan(kIpv6Header));
  header.hosts = hosts_hash(header, packet[6], packet.subspan(kIpv6Header));
  return true;
}

void mend_ipv4_header(Buffer& packet) {
  set16(packet, 2, packet.size());
  set16(packet, 10, 0);
  store(&packet[10], internet_checksum(Bytes(packet).first(ipv4_header_size(packet))));
}

// The mesh has no addresses of its own, so both answers come from the packet's destination.
Buffer fragmentation_needed(Bytes packet, uint16_t mtu) {
  const size_t size = ipv4_header_size(packet);
  const bool is_error = packet[9] == kIcmp && size < packet.size() && packet[size] != 0 && packet[size] != 8;
  if (is_error || get16(packet, 6) & kOffsetMask || packet[12] >= 224 || packet[16] >= 224) return {};
  Buffer answer = {0x45, 0, 0, 0, 0, 0, 0, 0, 64, kIcmp, 0, 0};
  append(answer, packet.subspan(16, 4));
  append(answer, packet.subspan(12, 4));
  append(answer, std::array<uint8_t, 8>{3, 4});
  set16(answer, kIpv4Header + 6, mtu);
  append(answer, packet.first(std::min(packet.size(), 576 - answer.size())));
  store(&answer[kIpv4Header + 2], internet_checksum(Bytes(answer).subspan(kIpv4Header)));
  mend_ipv4_header(answer);
  return answer;
}

Buffer packet_too_big(Bytes packet, uint16_t mtu) {
  if (is_icmp_error(packet) || packet[8] == 0xff || packet[24] == 0xff) return {};
  Buffer answer = {0x60, 0, 0, 0, 0, 0, kIcmpv6, 64};
  append(answer, packet.subspan(24, 16));
  append(answer, packet.subspan(8, 16));
  append(answer, std::array<uint8_t, 8>{2});
  set16(answer, kIpv6Header + 6, mtu);
  append(answer, packet.first(std::min(packet.size(), 1280 - answer.size())));
  set16(answer, 4, answer.size() - kIpv6Header);
  Buffer summed = {answer[4], answer[5], 0, kIcmpv6};  // the pseudo-header, in an order that sums the same
  append(summed, Bytes(answer).subspan(8));
  store(&answer[kIpv6Header + 2], internet_checksum(summed));
  return answer;
}

// Later fragments carry only the options marked for copying; the others become no-operations.
void blank_uncopied_options(Buffer& header) {
  for (size_t at = kIpv4Header; at + 1 < header.size() && header[at] != 0;) {
    const size_t length = header[at] == 1 ? 1 : std::clamp<size_t>(header[at + 1], 2, header.size() - at);
    if (!(header[at] & 0x80)) std::fill_n(&header[at], length, 1);
    at += length;
  }
}

using Lanes [[gnu::vector_size(16)]] = uint32_t;
constexpr size_t kSummedAtOnce = 4 * sizeof(Lanes);

// Of 16 bits each, in under 64 KiB. Lanes of two words are added as they are. Their high words are also added apart,
// and the sum of the low ones follows from the two.
uint64_t sum_of_words(Bytes bytes) {
  Lanes both{};
  Lanes high{};
  for (size_t at = 0; at < bytes.size(); at += kSummedAtOnce) {
    const auto lanes = [&](size_t nth) { return load<Lanes>(&bytes[at + nth * sizeof(Lanes)]); };
    both += (lanes(0) + lanes(1)) + (lanes(2) + lanes(3));
    high += ((lanes(0) >> 16) + (lanes(1) >> 16)) + ((lanes(2) >> 16) + (lanes(3) >> 16));
  }
  const Lanes sums = both - (high << 16) + high;
  return uint64_t{sums[0]} + sums[1] + sums[2] + sums[3];
}

}  // namespace

std::optional<Prefix> Prefix::parse(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  unsigned length = 0;
  const auto [end, error] = std::from_chars(text.begin() + slash + 1, text.end(), length);
  if (error != std::errc() || end != text.end() || length > 128) return std::nullopt;
  const std::string host(text.substr(0, slash));
  Address address{};
  if (inet_pton(AF_INET, host.c_str(), address.data()) == 1) {
    address = mapped(address.data());
    length += 96;
  } else if (inet_pton(AF_INET6, host.c_str(), address.data()) != 1) {
    return std::nullopt;
  }
  const Prefix prefix = covering(address, static_cast<uint8_t>(length));
  return length <= 128 && prefix.address == address ? std::optional(prefix) : std::nullopt;
}

// Filled in where the caller will find it: to copy fresh fields stalls the processor for longer than parsing takes.
std::optional<IpHeader> IpHeader::parse(Bytes packet) {
  std::optional<IpHeader> header(std::in_place);
  if (packet.size() < kIpv4Header || !(is_version_4(packet) ? read_ipv4(packet, *header) : read_ipv6(packet, *header)))
    header.reset();
  return header;
}

Address destination_in(Bytes packet) {
  if (packet.size() >= kIpv4Header && is_version_4(packet)) return mapped(&packet[16]);
  return packet.size() >= kIpv6Header ? load<Address>(&packet[24]) : Address{};
}

bool is_network_control(Bytes packet) {
  const int dscp = is_version_4(packet) ? packet[1] >> 2 : get16(packet, 0) >> 6 & 63;
  const uint8_t protocol = packet[is_version_4(packet) ? 9 : 6];
  return dscp == 48 && (protocol == kTcp || protocol == kUdp);
}

bool is_icmp_error(Bytes packet) {
  if (!is_version_4(packet)) return packet[6] == kIcmpv6 && packet.size() > kIpv6Header && packet[kIpv6Header] < 128;
  const size_t size = ipv4_header_size(packet);
  return packet[9] == kIcmp && (get16(packet, 6) & (kMoreFragments | kOffsetMask)) == 0 && size < packet.size() &&
         std::ranges::count(kIcmpErrors, packet[size]) > 0;
}

void mark_congested(Buffer& packet) {
  packet[1] |= is_version_4(packet) ? 3 : 3 << 4;
  if (!is_version_4(packet)) return;
  set16(packet, 10, 0);
  store(&packet[10], internet_checksum(Bytes(packet).first(ipv4_header_size(packet))));
}

Buffer too_big_answer(Bytes packet, uint16_t mtu) {
  return is_version_4(packet) ? fragmentation_needed(packet, mtu) : packet_too_big(packet, mtu);
}

std::vector<Buffer> fragment(Bytes packet, uint16_t mtu) {
  if (!is_version_4(packet) || get16(packet, 6) & kDontFragment) return {};
  const Bytes first_header = packet.first(ipv4_header_size(packet));
  Buffer header(first_header.begin(), first_header.end());
  const Bytes body = packet.first(get16(packet, 2)).subspan(header.size());
  const size_t step = (mtu - header.size()) & ~size_t{7};
  if ((get16(packet, 6) & kOffsetMask) + body.size() / 8 > kOffsetMask) return {};
  std::vector<Buffer> pieces;
  for (size_t at = 0; at < body.size(); at += step) {
    Buffer& piece = pieces.emplace_back(header);
    append(piece, body.subspan(at, std::min(step, body.size() - at)));
    set16(piece, 6, (get16(packet, 6) + at / 8) | (at + step < body.size() ? kMoreFragments : 0));
    mend_ipv4_header(piece);
    blank_uncopied_options(header);
  }
  return pieces;
}

uint16_t internet_checksum(Bytes bytes) {
  size_t at = std::min<size_t>(bytes.size(), UINT16_MAX) / kSummedAtOnce * kSummedAtOnce;
  __uint128_t wide = at > 0 ? sum_of_words(bytes.first(at)) : 0;
  for (; at + sizeof(uint64_t) <= bytes.size(); at += sizeof(uint64_t)) wide += load<uint64_t>(&bytes[at]);
  for (; at < bytes.size(); ++at) wide += bytes[at] << at % 2 * 8;
  uint64_t sum = 0;
  for (; wide > 0; wide >>= 32) sum += static_cast<uint32_t>(wide);
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~sum);
}

}  // namespace tallymesh::wire
