// Finds the path of each source port, as Paris traceroute does: by datagrams with the very ports of the probes, and a
// low hop limit. Boxes ration their answers, so a hop counts as silent only once no other is being learnt.
//
// A port can move to another path at any time. So once all are known, one a second is traced again from end to end,
// which asks no box more than once a second.
#pragma once

#include "base/pacing.h"
#include "control/probe/round.h"

namespace tallymesh::probe {

class HopTracer {
 public:
  struct Question {
    size_t port;
    uint8_t hop_limit;
  };

  explicit HopTracer(size_t ports) : ports_(ports) {}

  // Empty while each port that is in question still waits for an answer.
  std::optional<Question> next(Instant now);
  // Both answer the last question about that port. An ICMP error need not quote enough to say which one it answers.
  void on_hop(Instant now, size_t port, const wire::Address& address);
  void on_reached(Instant now, size_t port);
  // Its turn to be traced again comes sooner.
  void on_loss(size_t port) { ports_.at(port).has_lost = true; }

  // By port.
  std::vector<std::optional<Path>> paths() const;
  // When the last trace began that found its whole path.
  Instant traced(size_t port) const { return ports_.at(port).traced; }

 private:
  struct Check {
    size_t tries = 0;    // of the hop limit that was last asked
    uint8_t missed = 0;  // the first known hop that has not answered
  };

  struct Port {
    std::array<std::optional<wire::Address>, kMostHops + 1> hops;  // by hop limit
    uint8_t reached_with = 0;                                      // the lowest hop limit that has, if any
    uint8_t asked = 0;
    bool is_waiting = false;
    Instant next_question{};
    size_t unanswered = 0;  // since anything was learnt of any port
    bool is_settled = false;
    Instant traced{};
    Instant last_check{};
    std::optional<Check> check;
    size_t failed_checks = 0;  // in a row
    bool has_lost = false;     // since the last check began

    uint8_t last_answered() const;
    uint8_t last_in_question() const;
    size_t unknown_hops() const;
  };

  std::optional<Question> next_search(Instant now);
  std::optional<Question> next_check(Instant now);
  Question ask(Instant now, Port& port);
  static void on_same_answer(Instant now, Port& port);
  static void check_next_hop(Port& port);
  void on_learnt(Instant now, Port& port);
  void begin_again(Instant now);

  std::vector<Port> ports_;
  size_t in_turn_ = 0;
  std::optional<Instant> last_learnt_;
  Ticker checks_{1s};
};

}  // namespace tallymesh::probe
