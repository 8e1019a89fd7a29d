// The wires that lead to one router: they delay, lose, double and damage what its socket receives. Emulating them at
// the far end means that datagrams in flight survive their sender, as they do on real fibre.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "daemon/daemon.h"
#include "lab/cue.h"
#include "scenario/wire.h"

namespace tallymesh::lab {

class Wires {
 public:
  Wires(const scenario::Plan& plan, RouterId self);

  void apply(const Cue& cue);

  // True if the datagram arrives now, as it is.
  bool carry(const Daemon& daemon, RouterId from, Bytes datagram);
  void release(Daemon& daemon);
  Instant next_release() const { return held_.empty() ? Instant::max() : held_.top().due; }

 private:
  struct Held {
    Instant due;
    uint64_t order = 0;  // keeps a wire without jitter from reordering
    uint32_t buffer = 0;
    bool operator>(const Held& other) const { return std::tie(due, order) > std::tie(other.due, other.order); }
  };

  void hold(Instant due, const scenario::Arrival& arrival, Bytes datagram);

  RouterId self_;
  absl::flat_hash_map<RouterId, scenario::Wire> wires_;
  std::priority_queue<Held, std::vector<Held>, std::greater<>> held_;
  uint64_t order_ = 0;
  std::vector<Buffer> buffers_;
  std::vector<uint32_t> free_;
};

}  // namespace tallymesh::lab
