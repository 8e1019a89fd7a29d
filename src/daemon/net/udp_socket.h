// The one port that all links share. System calls cost more than auditing does, so both ways go in batches,
// and where the kernel can (UDP GSO and GRO), a train of equal datagrams for one neighbour crosses its stack as one.
//
// One socket receives, and sends for as long as it takes everything. But what waits for a device stays charged to its
// socket, so a wire that has stalled uses up that buffer; and it does not fragment. So a neighbour whose datagram it
// refuses gets a socket of its own, which sends that datagram and all later ones. The same goes for the socket of each
// further source port.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <map>
#include <memory>

#include "daemon/net/departures.h"
#include "daemon/net/socket_drops.h"
#include "operator/files.h"

namespace tallymesh {

// What was lost outside the router, by reason.
using KernelDrops = std::map<std::string, uint64_t>;

// Of the kernel's route to there, less whatever ICMP has taught it. Empty if it has none.
std::optional<size_t> known_path_mtu(const Endpoint& to, const wire::Address& from);

// Any source port but 0 is a number for one that the kernel has picked.
struct Destination : Endpoint {
  Destination(const Endpoint& to = {}, uint8_t from_port = 0) : Endpoint(to), source_port(from_port) {}
  bool operator==(const Destination&) const = default;
  template <typename H>
  friend H AbslHashValue(H hash, const Destination& to) {
    return H::combine(std::move(hash), static_cast<const Endpoint&>(to), to.source_port);
  }

  uint8_t source_port;
};

class UdpSocket {
 public:
  static constexpr size_t kBatch = 32;
  // Asked of the kernel for each direction: 0.1 s of the busiest routers' traffic. Unused space costs nothing.
  static constexpr int kBufferBytes = 8 << 20;

  struct Datagram {
    Bytes bytes;
    Endpoint from;
  };

  class Arrivals;

  // The host need not have that address yet.
  UdpSocket(const Endpoint& listen, size_t datagram_bytes, bool offloads);

  void set_dscp(int dscp);
  // Both throw if that address of the same port cannot be had. After a move, descriptor() is another.
  void try_address(const Endpoint& listen) const { open_receiver(listen, /*beside_own=*/true); }
  void move_to(const Endpoint& listen);
  // Datagrams for that neighbour leave from this address, which the host must have. Without one the kernel chooses.
  void set_source(const Endpoint& to, const std::optional<wire::Address>& source);
  // Of neighbours that may have gone. The others' are opened again when needed.
  void close_senders();
  // Without trains, datagrams for that neighbour leave singly, and so that its host does not join them either.
  void allow_trains(const Endpoint& to, bool are_allowed);
  // Since the last such question.
  bool has_sent_trains(const Endpoint& to) { return sent_trains_.erase(to) > 0; }

  // One thread may be in these three while another is in the next six.
  // Never waits. Valid until `into` is used again. An oversize datagram is cut to one byte more than the limit.
  std::span<const Datagram> receive(Arrivals& into);
  bool was_emptied() const { return was_emptied_; }  // by that call
  // For how long the last of those had been in the socket. The kernel tells from the first call on.
  Duration last_wait(const Arrivals& arrivals);

  // Sends a copy, by the next flush at the latest. What the kernel refuses is counted, and left to link repair.
  void send(const Destination& to, Bytes datagram);
  // The same for datagrams end to end, of which all but the last have `step` bytes. They are not copied, and must stay
  // until the next flush.
  void send_train(const Destination& to, Bytes train, size_t step);
  // The same for a train whose parts lie apart. Only for a neighbour that takes trains, and after room_for_train().
  void send_train(const Destination& to, std::span<const Bytes> parts, size_t step);
  bool takes_trains(const Endpoint& to) const;
  // Memory that stays, for the train that is sent next.
  std::span<uint8_t> room_for_train(size_t size);
  void flush(Departures* departures = nullptr);

  uint64_t receive_overflows() const { return drops_.count().overflows; }
  bool is_half_full() const;
  size_t waiting_bytes() const;  // roughly
  void count_drops(KernelDrops& drops) const;
  int descriptor() const { return socket_.get(); }

 private:
  union SocketAddress {
    sockaddr_in6 v6;
    sockaddr_in v4;
  };

  // Room for the size of a train's datagrams, of which only the last may be shorter, a source and a timestamp.
  // A datagram that is kept apart has its hop limit in place of the first.
  struct alignas(cmsghdr) Control {
    std::array<uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(3 * sizeof(timespec))>
        bytes;
  };

  // Its headers point into itself, so it stays where it is made.
  struct Batch {
    explicit Batch(size_t slot_bytes);
    Batch(const Batch&) = delete;
    uint8_t* slot(size_t index) const { return static_cast<uint8_t*>(vectors[index].iov_base); }

    std::unique_ptr<uint8_t[]> memory;
    std::array<SocketAddress, kBatch> addresses{};
    std::array<iovec, kBatch> vectors{};
    std::array<Control, kBatch> controls{};
    std::array<mmsghdr, kBatch> headers{};
  };

  struct Apart {
    int hop_limit = 0;  // the host's usual one
    bool is_odd = false;
  };

  Descriptor open(const Endpoint& listen) const;
  Descriptor open_receiver(const Endpoint& listen, bool beside_own) const;
  Destination destination_of(size_t message) const;
  int sender_for(const Destination& to) const;
  int sender_of(size_t message) const { return sender_for(destination_of(message)); }
  bool open_sender(const Destination& to);
  Descriptor open_on_any_port() const;
  void open_port(uint8_t source_port);
  void name_source(msghdr& message, const Endpoint& to) const;
  void queue(const Destination& to, Bytes message);
  void mark_as_train(size_t step);
  void keep_apart(msghdr& message, const Endpoint& to);
  bool join_train(const Destination& to, size_t size);
  void send_one_by_one(int sender, msghdr train);
  void count_refusal();
  static SocketAddress address_of(const Endpoint& endpoint, bool ipv4);
  Endpoint endpoint_of(const SocketAddress& address) const;

  Endpoint listen_;
  bool ipv4_;
  int dscp_ = 0;
  size_t slot_bytes_;
  Descriptor socket_;
  absl::flat_hash_map<Destination, Descriptor> senders_;
  absl::flat_hash_map<Endpoint, wire::Address> sources_;
  mutable SocketDrops drops_;
  absl::flat_hash_set<Endpoint> sent_trains_;
  absl::flat_hash_map<Endpoint, Apart> without_trains_;
  bool sends_trains_;
  bool receives_trains_;
  size_t received_at_once_;
  size_t usual_bytes_ = 0;  // of the last few messages
  bool was_emptied_ = true;
  bool is_timed_ = false;
  Batch out_;
  std::vector<iovec> parts_;  // of the queued trains that have several. It never moves while any is queued
  size_t queued_ = 0;
  size_t queued_bytes_ = 0;
  size_t lent_bytes_ = 0;                                // in parts_
  std::array<uint8_t, kBatch> source_ports_{};           // of the messages
  std::vector<std::optional<Descriptor>> port_senders_;  // by source port; empty until one is tried
  Destination train_to_;                                 // these two are of the last message queued
  size_t train_step_ = 0;
  size_t samples_ = 0;
  uint64_t send_overflows_ = 0;
  uint64_t send_errors_ = 0;
};

// The memory for one read.
class UdpSocket::Arrivals {
 public:
  // With a core's cache to itself it takes more at once.
  explicit Arrivals(const UdpSocket& socket, bool has_own_core = false);

 private:
  friend UdpSocket;

  Batch in_;
  size_t most_;
  size_t messages_ = 0;
  std::vector<Datagram> datagrams_;
};

}  // namespace tallymesh
