// The wires between simulated routers, and each router's socket.
//
// Time moves in ticks. What a router sends in one tick waits in a tray of its wire, which the far end empties at the
// start of the next while the sender fills the other tray. So routers run in parallel without locks, and each sees its
// datagrams in an order that no thread's timing can change.
#pragma once

#include <deque>

#include "base/codec.h"
#include "scenario/wire.h"

namespace tallymesh::sim {

class Network {
 public:
  // What the kernel keeps for a router that does not read.
  static constexpr size_t kSocketBytes = 8 << 20;

  Network(const scenario::Plan& plan, Duration tick);

  // These four are for the one thread that runs that router in this tick.

  // `leaves` is `now`, or later if the router is busy.
  void send(RouterId from, RouterId to, Duration now, Duration leaves, Bytes datagram, size_t circuit = 0);
  // Takes in what the neighbours sent in the last tick. Call it in every tick, even for a dead router.
  void collect(RouterId router, Duration now);
  // The oldest datagram that has arrived, valid until the next call. Empty if there is none.
  Bytes receive(RouterId router, Duration now);
  // From no wire at all, for the tick at `now`.
  void inject(RouterId router, Duration now, Bytes datagram);

  // Bytes that its socket had no room for.
  uint64_t overflowed(RouterId router) const { return sockets_[number(router)].overflowed; }

  // One for each circuit.
  std::span<scenario::Wire> wires(RouterId from, RouterId to) { return find(from, to)->wires; }

 private:
  // Datagrams end to end, each after a Label.
  using Tray = Buffer;
  struct Label {
    uint32_t size = 0;
    uint32_t tick = 0;  // of its arrival
  };

  struct alignas(64) Lane {
    RouterId to{};
    absl::InlinedVector<scenario::Wire, 1> wires;
    std::array<Tray, 2> trays;
  };

  struct alignas(64) Socket {
    std::vector<Lane*> incoming;
    std::deque<Tray> by_tick;  // from first_tick on
    uint32_t first_tick = 0;
    size_t read = 0;    // bytes of the first tray
    size_t unread = 0;  // bytes of the trays whose tick has come
    uint64_t overflowed = 0;
    std::vector<Tray> spare;
  };

  uint32_t tick_of(Duration time) const { return (time + tick_ - 1us) / tick_; }
  Lane* find(RouterId from, RouterId to);
  static Tray& tray_for(Socket& socket, uint32_t tick);
  static void overflow(Socket& socket, uint32_t tick);

  Duration tick_;
  std::vector<std::vector<Lane>> lanes_;          // by sender, in the order of `to`
  std::vector<std::vector<RouterId>> neighbors_;  // the same order, dense for searching
  std::vector<Socket> sockets_;
};

}  // namespace tallymesh::sim
