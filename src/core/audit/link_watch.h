// Gives the penalty what this router sees of its own links: failures, and wires that keep needing repair. Both are
// counted from the neighbour's authenticated datagrams alone, so no third router has a say.
#pragma once

#include "audit/penalty.h"
#include "link/links.h"

namespace tallymesh::audit {

class LinkWatch {
 public:
  LinkWatch(const Clock& clock, link::Links& links, RouterId self, Penalty& penalty)
      : clock_(clock), links_(links), self_(self), penalty_(penalty) {}

  void on_link_down(RouterId neighbor) {
    if (!links_.strain().has_just_paused()) penalty_.failure({self_, neighbor}, clock_.now());
  }

  // Once a second. All links share a socket, which any neighbour, or a lack of CPU, can make overflow. That is no fault
  // of a wire, and may show as a gap only in the next second.
  void judge_wires(uint64_t socket_drops) {
    const bool has_overflowed = std::exchange(socket_drops_, socket_drops) != socket_drops;
    const bool is_own_fault = std::exchange(had_overflowed_, has_overflowed) || has_overflowed;
    for (const auto& link : links_.all()) {
      if (is_own_fault) link->wire_loss().excuse();
      if (link->wire_loss().judge()) penalty_.wire_strike({self_, link->neighbor()}, clock_.now());
    }
  }

 private:
  const Clock& clock_;
  link::Links& links_;
  RouterId self_;
  Penalty& penalty_;
  uint64_t socket_drops_ = 0;
  bool had_overflowed_ = false;
};

}  // namespace tallymesh::audit
