// Carries messages between this router's host and its neighbours', which keep copies for each other. They go in small
// pieces, only while a link's control stream is idle, and within 1% of the link, so nothing else waits for them.
#pragma once

#include <deque>

#include "control/neighbor/neighbors.h"
#include "router/host.h"

namespace tallymesh {

class CopyChannel {
 public:
  static constexpr size_t kLargestMessage = 2 << 20;

  CopyChannel(const Clock& clock, link::Neighbors& links, Host& host) : clock_(clock), links_(links), host_(host) {}

  void open(RouterId neighbor);
  // False if the link is not up, or the neighbour has not taken several earlier ones.
  bool send(RouterId neighbor, std::string message);
  // False if the neighbour has sent more than a correct one can.
  bool on_piece(RouterId neighbor, const pb::Control& piece);
  void poll();

 private:
  static constexpr double kMostBytesPerSecond = 256 << 10;

  struct Peer {
    bool is_announced = false;
    std::deque<std::string> outgoing;
    size_t sent = 0;  // of the first
    Instant next_piece{};
    std::string arriving;
    std::deque<std::string> arrived;
    TokenBucket deliveries{kMostBytesPerSecond, kMostBytesPerSecond};  // bounds the host's work, and outlasts a session
  };

  // False once there is nothing left to do.
  bool serve(RouterId neighbor, Peer& peer);
  void send_piece(const link::Neighbor& link, Peer& peer);

  const Clock& clock_;
  link::Neighbors& links_;
  Host& host_;
  std::map<RouterId, Peer> peers_;
  std::set<RouterId> busy_;
};

}  // namespace tallymesh
