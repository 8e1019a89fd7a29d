// All that one thread of the crew has to itself: what it has read, and what the router has made of that.
#pragma once

#include "daemon/net/tcp_offload.h"
#include "daemon/net/udp_socket.h"
#include "router/prework.h"

namespace tallymesh {

struct Batch {
  // Of the TUN device's packets. More would not stay in the cache, and would keep the other threads waiting.
  static constexpr size_t kTunBytes = 100 << 10;
  static constexpr size_t kTunReads = 64;

  struct Offered {
    Bytes packet;
    uint64_t read = 0;  // as Tun::reads
  };
  struct Outgoing {
    Destination to;
    Bytes bytes;  // a datagram, or the train once it is sealed
    std::optional<link::UnsealedTrain> train{};
  };

  explicit Batch(const UdpSocket& socket) : arrivals(socket, /*has_own_core=*/true) {}

  void clear() {
    reads.clear();
    offered.clear();
    outgoing.clear();
    delivered.clear();
    pile.clear();
  }

  Instant now{};   // before the socket was read
  Instant came{};  // the last datagram, to the socket; or `now` if no more waited there
  UdpSocket::Arrivals arrivals;
  std::span<const UdpSocket::Datagram> received;
  std::vector<Bytes> datagrams;

  Buffer tun_memory = Buffer(kTunBytes + kLargestOffloaded);
  std::vector<std::span<uint8_t>> reads;
  uint64_t reads_before = 0;
  Segmenter segmenter;
  std::vector<Offered> offered;

  Prework prework;
  std::vector<Outgoing> outgoing;
  // Each with its ingress, and whether it has another router's source.
  std::vector<std::tuple<Bytes, RouterId, bool>> delivered;
  Pile pile;

  // For the turnstiles that it has business at.
  uint32_t stamping_ticket = 0;
  uint32_t routing_ticket = 0;
  uint32_t sending_ticket = 0;
  uint32_t writing_ticket = 0;
};

}  // namespace tallymesh
