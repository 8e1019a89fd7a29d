// Finds the path of each source port, as Paris traceroute does: by datagrams with the very ports of the probes, and a
// low hop limit. Boxes ration their answers, so a hop counts as silent only once no other is being learnt.
#pragma once

#include "control/probe/round.h"

namespace tallymesh::probe {

class HopTracer {
 public:
  struct Question {
    size_t port;
    uint8_t hop_limit;
  };

  explicit HopTracer(size_t ports) : ports_(ports) {}

  // Until then it asks only about ports without a path. After that it asks about all, to notice a change.
  bool has_every_path() const { return std::ranges::all_of(ports_, &Port::is_settled); }
  // Empty while each port that is in question still waits for an answer.
  std::optional<Question> next(Instant now);
  // Both answer the last question about that port. An ICMP error need not quote enough to say which one it answers.
  void on_hop(Instant now, size_t port, const wire::Address& address);
  void on_reached(Instant now, size_t port);

  // By port.
  std::vector<std::optional<Path>> paths() const;

 private:
  struct Port {
    std::array<std::optional<wire::Address>, kMostHops + 1> hops;  // by hop limit
    uint8_t reached_with = 0;                                      // the lowest hop limit that has, if any
    uint8_t asked = 0;
    bool is_waiting = false;
    Instant next_question{};
    size_t unanswered = 0;  // since anything was learnt of any port
    bool is_settled = false;

    uint8_t last_answered() const;
    uint8_t last_in_question() const;
    size_t unknown_hops() const;
  };

  void on_learnt(Instant now, Port& port);
  void begin_again(Instant now);

  std::vector<Port> ports_;
  size_t in_turn_ = 0;
  std::optional<Instant> last_learnt_;
};

}  // namespace tallymesh::probe
