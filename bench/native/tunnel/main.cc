// The least that a router in user space can do: two system calls and two copies for up to 62 KB, and no protocol. It
// works only because virtual cables pass a train of datagrams whole.
//
// Usage: bench_tunnel SIDE SIDE, where each is "tun" (the device is named bare) or a neighbour's IPv4 address.
#include <arpa/inet.h>
#include <netinet/udp.h>
#include <poll.h>

#include <cstdio>

#include "daemon/net/tun.h"

namespace tallymesh::bench {
namespace {

constexpr uint16_t kPort = 7000;
constexpr int kDatagramBytes = 1472;
constexpr size_t kMtu = 1400;
constexpr int kReadsInARow = 16;

Descriptor socket_to(const char* neighbor) {
  Descriptor socket(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "open a socket"));
  const auto set = [&](int level, int option, int value) {
    checked(::setsockopt(socket.get(), level, option, &value, sizeof value), "set up a socket");
  };
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  set(SOL_SOCKET, SO_RCVBUFFORCE, UdpSocket::kBufferBytes);
  set(SOL_SOCKET, SO_SNDBUFFORCE, UdpSocket::kBufferBytes);
  set(SOL_UDP, UDP_GRO, 1);
  set(SOL_UDP, UDP_SEGMENT, kDatagramBytes);
  const sockaddr_in own{AF_INET, htons(kPort)};
  const sockaddr_in far{AF_INET, htons(kPort), {inet_addr(neighbor)}};
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "listen");
  checked(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&far), sizeof far), "reach a neighbour");
  return socket;
}

void pass_on(int from, int to, Buffer& memory) {
  for (int reads = 0; reads < kReadsInARow; ++reads) {
    const ssize_t size = ::read(from, memory.data(), memory.size());
    if (size <= 0 || ::write(to, memory.data(), size) < 0) return;
  }
}

void relay(std::span<char*, 2> sides) {
  std::optional<Tun> tun;
  std::vector<Descriptor> sockets;
  const auto open = [&](const char* side) {
    if (std::string_view(side) != "tun") return sockets.emplace_back(socket_to(side)).get();
    return tun.emplace("bare", kMtu, /*offloads=*/true).descriptor();
  };
  std::array<pollfd, 2> ends{pollfd{open(sides[0]), POLLIN}, pollfd{open(sides[1]), POLLIN}};
  for (Buffer memory(kLargestOffloaded); ::poll(ends.data(), ends.size(), -1) > 0;) {
    if (ends[0].revents != 0) pass_on(ends[0].fd, ends[1].fd, memory);
    if (ends[1].revents != 0) pass_on(ends[1].fd, ends[0].fd, memory);
  }
}

}  // namespace
}  // namespace tallymesh::bench

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("usage: bench_tunnel SIDE SIDE");
  tallymesh::bench::relay(std::span<char*, 2>(argv + 1, 2));
} catch (const std::exception& error) {
  return std::fprintf(stderr, "%s\n", error.what()), 2;
}
