// How long datagrams wait in this host's own queues before the device takes them. The kernel times one at a time, on
// request (SO_TIMESTAMPING); with a driver that cannot, nothing is ever measured.
#pragma once

#include <sys/socket.h>

#include "operator/endpoint.h"

namespace tallymesh {

class Departures {
 public:
  struct Sample {
    Endpoint to;
    Duration wait{};
  };

  bool wants_sample() const;
  // Adds the request to the message's control data, which must have room for an int more.
  void ask(int socket, msghdr& message, const Endpoint& to);
  // The wait counts from now, once the kernel has the datagram: this process may have been preempted on the way there.
  void on_sent() { asked_ = Clock::now(); }
  // Call it in every turn, and start afresh if that socket is closed. `watched` is the one on which the loop sleeps: a
  // late route header that lay there unread would keep it awake for ever.
  std::optional<Sample> collect(int watched);

 private:
  using Clock = std::chrono::system_clock;  // the kernel's for these route headers

  int socket_ = -1;  // that was last asked
  std::optional<Endpoint> awaited_;
  Clock::time_point asked_{};
};

}  // namespace tallymesh
