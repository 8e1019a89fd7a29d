// The one socket that all links share. System calls cost more than auditing does, so both ways go in batches.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <map>
#include <memory>

#include "operator/endpoint.h"
#include "operator/files.h"

namespace tallymesh {

// What was lost outside the router, by reason.
using KernelDrops = std::map<std::string, uint64_t>;

class UdpSocket {
 public:
  static constexpr size_t kBatch = 32;
  // Asked of the kernel for each direction: 0.1 s of the busiest routers' traffic. Unused space costs nothing.
  static constexpr int kBufferBytes = 8 << 20;

  struct Datagram {
    Bytes bytes;
    Endpoint from;
  };

  UdpSocket(const Endpoint& listen, size_t datagram_bytes);

  // Never waits. Fewer than received_at_once() means that the socket is empty. Valid until the next call. An oversize
  // datagram is cut to one byte more than the limit.
  std::span<const Datagram> receive();
  size_t received_at_once() const { return received_at_once_; }

  // Sends the datagram now, or a copy by the next flush. What the kernel refuses is counted, and left to link repair.
  void send(const Endpoint& to, Bytes datagram);
  void flush();

  void count_drops(KernelDrops& drops) const;
  int descriptor() const { return socket_.get(); }

 private:
  union SocketAddress {
    sockaddr_in6 v6;
    sockaddr_in v4;
  };

  // Its headers point into itself, so it stays where it is made.
  struct Batch {
    explicit Batch(size_t slot_bytes);
    Batch(const Batch&) = delete;
    uint8_t* slot(size_t index) const { return static_cast<uint8_t*>(vectors[index].iov_base); }

    std::unique_ptr<uint8_t[]> memory;
    std::array<SocketAddress, kBatch> addresses{};
    std::array<iovec, kBatch> vectors{};
    std::array<mmsghdr, kBatch> headers{};
  };

  SocketAddress address_of(const Endpoint& endpoint) const;
  Endpoint endpoint_of(const SocketAddress& address) const;

  bool ipv4_;
  size_t slot_bytes_;
  Descriptor socket_;
  size_t received_at_once_;
  Batch in_;
  Batch out_;
  size_t queued_ = 0;
  size_t queued_bytes_ = 0;
  std::array<Datagram, kBatch> received_{};
  uint64_t send_overflows_ = 0;
  uint64_t send_errors_ = 0;
};

}  // namespace tallymesh
