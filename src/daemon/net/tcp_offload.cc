#include "daemon/net/tcp_offload.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include "base/codec.h"
#include "wire/ip.h"

namespace tallymesh {
namespace {

using Span = std::span<uint8_t>;
using wire::internet_checksum;

constexpr size_t kTcpChecksum = offsetof(tcphdr, th_sum);

bool is_ipv4(Bytes packet) { return packet[0] >> 4 == 4; }
size_t plain_ip_size(Bytes packet) { return is_ipv4(packet) ? sizeof(iphdr) : sizeof(ip6_hdr); }
size_t tcp_size(Bytes packet, size_t tcp_at) { return load<tcphdr>(&packet[tcp_at]).th_off * size_t{4}; }

// In ones' complement, and like all sums here in the network's byte order.
uint16_t plus(uint16_t a, uint16_t b) { return a + b + (a + b > UINT16_MAX); }

// Both for a packet without extension headers.
size_t ip_size(Bytes packet) { return is_ipv4(packet) ? (packet[0] & 0xf) * size_t{4} : sizeof(ip6_hdr); }
uint16_t pseudo_header_sum(Bytes packet) {
  const size_t addresses = 2 * (is_ipv4(packet) ? sizeof(in_addr) : sizeof(in6_addr));
  const uint16_t sum = ~internet_checksum(packet.subspan(plain_ip_size(packet) - addresses, addresses));
  return plus(plus(sum, htons(IPPROTO_TCP)), htons(packet.size() - ip_size(packet)));
}

// A network card that joins segments may only say that it has checked them. This leaves the packet as the kernel's own
// are, and returns where TCP begins, or 0.
uint16_t begin_checksum(Span packet) {
  const size_t tcp_at = ip_size(packet);
  if (tcp_at < plain_ip_size(packet) || tcp_at + sizeof(tcphdr) > packet.size()) return 0;
  if (packet[is_ipv4(packet) ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt)] != IPPROTO_TCP) return 0;
  store(&packet[tcp_at + kTcpChecksum], pseudo_header_sum(packet));
  return tcp_at;
}

// Makes the IP header say that the packet has this size, and comes `later` packets after the one that it was for.
void mend_ip_header(Span header, size_t size, size_t later) {
  if (!is_ipv4(header)) return store(&header[offsetof(ip6_hdr, ip6_plen)], htons(size - sizeof(ip6_hdr)));
  auto ip = load<iphdr>(header.data());
  ip.tot_len = htons(size);
  ip.id = htons(ntohs(ip.id) + later);
  ip.check = 0;
  store(header.data(), ip);
  store(&header[offsetof(iphdr, check)], internet_checksum(header));
}

constexpr size_t kLeastSegment = 8;  // the kernel would cut a train of smaller ones into these

// The size of both headers if it is a sound TCP segment with data and nothing unusual, and else 0.
size_t joinable_headers(Bytes packet) {
  if (packet.size() <= sizeof(ip6_hdr) + sizeof(tcphdr)) return 0;
  if (is_ipv4(packet)) {
    const auto ip = load<iphdr>(packet.data());
    if (ip.protocol != IPPROTO_TCP || ip.ihl * 4 != sizeof ip || ntohs(ip.tot_len) != packet.size() ||
        (ntohs(ip.frag_off) & ~IP_DF) != 0 || internet_checksum(packet.first(sizeof ip)) != 0) {
      return 0;
    }
  } else if (const auto ip = load<ip6_hdr>(packet.data());
             packet[0] >> 4 != 6 || ip.ip6_nxt != IPPROTO_TCP || sizeof ip + ntohs(ip.ip6_plen) != packet.size()) {
    return 0;
  }
  const size_t tcp_at = plain_ip_size(packet);
  const size_t headers = tcp_at + tcp_size(packet, tcp_at);
  const bool is_data = (load<tcphdr>(&packet[tcp_at]).th_flags & ~TH_PUSH) == TH_ACK;
  if (!is_data || headers < tcp_at + sizeof(tcphdr) || headers + kLeastSegment > packet.size()) return 0;
  return plus(~internet_checksum(packet.subspan(tcp_at)), pseudo_header_sum(packet)) == UINT16_MAX ? headers : 0;
}

}  // namespace

void Segmenter::take(Span read) {
  packet_ = {};
  given_ = 0;
  if (read.size() <= sizeof offload_) return;
  offload_ = load<OffloadHeader>(read.data());
  const Span packet = read.subspan(sizeof offload_);
  if (offload_.kind != OffloadHeader::Kind::kPlain && offload_.flags == OffloadHeader::Flags::kChecked)
    offload_.checksum_start = begin_checksum(packet);
  const size_t start = offload_.checksum_start;
  if (offload_.kind != OffloadHeader::Kind::kPlain) {
    if (start < plain_ip_size(packet) || start + sizeof(tcphdr) > packet.size() || offload_.segment_size == 0) return;
    const size_t headers = start + tcp_size(packet, start);
    if (headers < start + sizeof(tcphdr) || headers > packet.size()) return;
    headers_.assign(packet.data(), packet.data() + headers);
  } else if (offload_.flags == OffloadHeader::Flags::kNeedsChecksum) {
    if (start + offload_.checksum_offset + sizeof(uint16_t) > packet.size()) return;
    const uint16_t sum = internet_checksum(packet.subspan(start));
    const bool zero_means_none = offload_.checksum_offset == offsetof(udphdr, uh_sum);
    store<uint16_t>(&packet[start + offload_.checksum_offset], sum == 0 && zero_means_none ? UINT16_MAX : sum);
  }
  packet_ = packet;
}

Bytes Segmenter::next() {
  return packet_.empty() || offload_.kind == OffloadHeader::Kind::kPlain ? std::exchange(packet_, {}) : next_segment();
}

// Each segment's headers go over the end of the one before, so no payload is moved.
Bytes Segmenter::next_segment() {
  const size_t tcp_at = offload_.checksum_start;
  const Span segment =
      packet_.subspan(given_, std::min(headers_.size() + offload_.segment_size, packet_.size() - given_));
  const bool is_last = given_ + segment.size() == packet_.size();
  std::memcpy(segment.data(), headers_.data(), headers_.size());
  mend_ip_header(segment.first(tcp_at), segment.size(), given_ / offload_.segment_size);

  auto tcp = load<tcphdr>(&segment[tcp_at]);
  tcp.th_seq = htonl(ntohl(tcp.th_seq) + given_);
  if (!is_last) tcp.th_flags &= ~(TH_FIN | TH_PUSH);
  tcp.th_sum = plus(plus(tcp.th_sum, ~htons(packet_.size() - tcp_at)), htons(segment.size() - tcp_at));
  store(&segment[tcp_at], tcp);
  store(&segment[tcp_at + kTcpChecksum], internet_checksum(segment.subspan(tcp_at)));

  given_ += offload_.segment_size;
  if (is_last) packet_ = {};
  return segment;
}

Coalescer::Coalescer(std::function<void(Bytes)> write) : write_(std::move(write)) { held_.reserve(kLargestOffloaded); }

void Coalescer::add(Bytes packet) {
  const size_t headers = joinable_headers(packet);
  const bool joins = headers > 0 && segments_ > 0 && headers == headers_size_ && continues(packet);
  if (!joins) {
    flush();
    put(held_, OffloadHeader{});
    headers_size_ = headers;
    segment_size_ = packet.size() - headers;
  }
  append(held_, packet.subspan(joins ? headers : 0));
  ++segments_;
  if (headers == 0) return flush();
  const size_t flags_at = plain_ip_size(packet) + offsetof(tcphdr, th_flags);
  held()[flags_at] = packet[flags_at];
  if (packet[flags_at] & TH_PUSH || packet.size() - headers < segment_size_) flush();
}

// It does if its headers are those that segmentation would give it.
bool Coalescer::continues(Bytes packet) const {
  const Bytes first = Bytes(held_).subspan(sizeof(OffloadHeader));
  const size_t payload = packet.size() - headers_size_;
  if (payload > segment_size_ || first.size() + payload > UINT16_MAX) return false;
  std::array<uint8_t, sizeof(ip6_hdr) + sizeof(tcphdr) + MAX_IPOPTLEN> expected;
  std::memcpy(expected.data(), first.data(), headers_size_);
  const size_t tcp_at = plain_ip_size(first);
  mend_ip_header(std::span(expected).first(tcp_at), packet.size(), segments_);
  auto tcp = load<tcphdr>(&first[tcp_at]);
  const auto its_own = load<tcphdr>(&packet[tcp_at]);
  tcp.th_seq = htonl(ntohl(tcp.th_seq) + first.size() - headers_size_);
  tcp.th_flags = its_own.th_flags;
  tcp.th_sum = its_own.th_sum;
  store(&expected[tcp_at], tcp);
  return std::memcmp(expected.data(), packet.data(), headers_size_) == 0;
}

void Coalescer::flush() {
  if (segments_ > 1) {
    const Span packet = held();
    const size_t tcp_at = plain_ip_size(packet);
    mend_ip_header(packet.first(tcp_at), packet.size(), 0);
    store(&packet[tcp_at + kTcpChecksum], pseudo_header_sum(packet));
    store(held_.data(), OffloadHeader{OffloadHeader::Flags::kNeedsChecksum,
                                      is_ipv4(packet) ? OffloadHeader::Kind::kTcp4 : OffloadHeader::Kind::kTcp6,
                                      static_cast<uint16_t>(headers_size_), static_cast<uint16_t>(segment_size_),
                                      static_cast<uint16_t>(tcp_at), kTcpChecksum});
  }
  if (std::exchange(segments_, 0) > 0) write_(held_);
  held_.clear();
}

}  // namespace tallymesh
