#include "daemon/udp_socket.h"

#include <linux/sock_diag.h>

#include "base/codec.h"

namespace tallymesh {
namespace {

constexpr size_t kIpv4Offset = sizeof(wire::Address) - sizeof(in_addr);

// Both keep the buffers small enough to stay in the cache. To copy a larger datagram costs more than its system call.
constexpr size_t kLargestCopied = 1500;
constexpr size_t kReceivedBytes = 48 << 10;

bool set_option(const Descriptor& socket, int level, int option, int value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

// Only CAP_NET_ADMIN may pass the limits net.core.rmem_max and wmem_max.
void enlarge_buffer(const Descriptor& socket, int forced, int limited) {
  if (!set_option(socket, SOL_SOCKET, forced, UdpSocket::kBufferBytes)) {
    set_option(socket, SOL_SOCKET, limited, UdpSocket::kBufferBytes);
  }
}

}  // namespace

UdpSocket::Batch::Batch(size_t slot_bytes) : memory(std::make_unique_for_overwrite<uint8_t[]>(kBatch * slot_bytes)) {
  for (size_t i = 0; i < kBatch; ++i) {
    vectors[i] = {&memory[i * slot_bytes], slot_bytes};
    headers[i].msg_hdr = {&addresses[i], sizeof(SocketAddress), &vectors[i], 1};
  }
}

UdpSocket::UdpSocket(const Endpoint& listen, size_t datagram_bytes)
    : ipv4_(wire::is_ipv4(listen.address)),
      slot_bytes_(datagram_bytes + 1),
      socket_(checked(::socket(ipv4_ ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                      "open a UDP socket")),
      received_at_once_(std::clamp<size_t>(kReceivedBytes / slot_bytes_, 2, kBatch)),
      in_(slot_bytes_),
      out_(kLargestCopied) {
  if (!ipv4_) set_option(socket_, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  enlarge_buffer(socket_, SO_RCVBUFFORCE, SO_RCVBUF);
  enlarge_buffer(socket_, SO_SNDBUFFORCE, SO_SNDBUF);
  const SocketAddress address = address_of(listen);
  const std::string what = "listen on " + listen.text();
  checked(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), what);
}

std::span<const UdpSocket::Datagram> UdpSocket::receive() {
  const size_t count = std::max(0, ::recvmmsg(socket_.get(), in_.headers.data(), received_at_once_, 0, nullptr));
  for (size_t i = 0; i < count; ++i) {
    received_[i] = {{in_.slot(i), in_.headers[i].msg_len}, endpoint_of(in_.addresses[i])};
  }
  return std::span(received_).first(count);
}

void UdpSocket::send(const Endpoint& to, Bytes datagram) {
  if (datagram.size() > slot_bytes_) {
    ++send_errors_;
    return;
  }
  const bool at_once = datagram.size() > kLargestCopied;
  uint8_t* bytes = at_once ? const_cast<uint8_t*>(datagram.data()) : &out_.memory[queued_bytes_];
  if (!at_once) {
    std::copy_n(datagram.data(), datagram.size(), bytes);  // GCC 12's ranges::copy goes byte by byte
    queued_bytes_ += datagram.size();
  }
  out_.vectors[queued_] = {bytes, datagram.size()};
  out_.addresses[queued_] = address_of(to);
  if (++queued_ == kBatch || at_once) flush();
}

void UdpSocket::flush() {
  for (size_t next = 0; next < queued_;) {
    const int sent = ::sendmmsg(socket_.get(), &out_.headers[next], queued_ - next, 0);
    if (sent <= 0) ++(errno == EAGAIN || errno == ENOBUFS ? send_overflows_ : send_errors_);
    next += std::max(sent, 1);  // one unreachable neighbour must not hold up the others
  }
  queued_ = queued_bytes_ = 0;
}

void UdpSocket::count_drops(KernelDrops& drops) const {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  drops["udp_receive_overflow"] = memory[SK_MEMINFO_DROPS];
  drops["udp_send_overflow"] = send_overflows_;
  drops["udp_send_error"] = send_errors_;
}

UdpSocket::SocketAddress UdpSocket::address_of(const Endpoint& endpoint) const {
  const in_port_t port = htons(endpoint.port);
  if (ipv4_) return {.v4 = {AF_INET, port, load<in_addr>(&endpoint.address[kIpv4Offset])}};
  return {.v6 = {AF_INET6, port, 0, load<in6_addr>(endpoint.address.data())}};
}

Endpoint UdpSocket::endpoint_of(const SocketAddress& address) const {
  Endpoint endpoint{.port = ntohs(ipv4_ ? address.v4.sin_port : address.v6.sin6_port)};
  if (ipv4_) {
    store<uint16_t>(&endpoint.address[kIpv4Offset - 2], 0xffff);
    store(&endpoint.address[kIpv4Offset], address.v4.sin_addr);
  } else {
    store(endpoint.address.data(), address.v6.sin6_addr);
  }
  return endpoint;
}

}  // namespace tallymesh
