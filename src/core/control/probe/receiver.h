// The end that is probed. It signs which probes are missing only for a round in which it has lost none itself, and
// answers no more than a correct sender asks.
#pragma once

#include <deque>

#include "base/pacing.h"
#include "boundary/probes.h"
#include "control/probe/channel.h"

namespace tallymesh::probe {

class Receiver {
 public:
  Receiver(Channel& channel, boundary::ProbeRounds& counts) : channel_(channel), counts_(counts) {}

  void on_word(Instant now, MeshTime time, const wire::LinkProbe& word);

 private:
  struct Opened {
    uint64_t opening;
    uint64_t ticket;
    uint64_t own_losses;  // at the opening
    Pieces sent;
    std::optional<pb::Signed> answer;
  };

  void on_open(uint64_t opening);
  void on_sent(Instant now, MeshTime time, const wire::LinkProbe& piece);
  void sign_answer(MeshTime time, Opened& round, const pb::Signed& envelope);

  Channel& channel_;
  boundary::ProbeRounds& counts_;
  std::deque<Opened> rounds_;
  // A box can replay any word, and so use up the budget for its kind, but no other.
  TokenBucket openings_{4, 8};
  TokenBucket answers_{8, 16};
  TokenBucket echoes_{200, 256};
  TokenBucket signatures_{1, 8};  // each round goes to the disk
};

}  // namespace tallymesh::probe
