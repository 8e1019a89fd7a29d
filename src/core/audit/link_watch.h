// Gives the penalty what this router sees of its own links: failures, and wires that keep needing repair. Both are
// counted from the neighbour's authenticated datagrams alone, so no third router has a say.
#pragma once

#include "audit/penalty.h"
#include "link/links.h"
#include "routing/islands.h"

namespace tallymesh::audit {

class LinkWatch {
 public:
  LinkWatch(const Clock& clock, link::Links& links, RouterId self, Penalty& penalty)
      : clock_(clock), links_(links), self_(self), penalty_(penalty) {}

  void on_link_down(RouterId neighbor) {
    if (links_.strain().has_just_paused()) return;
    penalty_.failure({self_, neighbor}, clock_.now());
    if (lost_.empty()) first_lost_ = clock_.now();
    lost_.push_back(neighbor);
  }

  // Once a second. Whether links that failed together left this router in a smaller island than a neighbour's. It is
  // then the smallest thing that explains them, although it has stayed up.
  bool was_cut_off(const routing::Topology& topology) {
    if (lost_.empty() || clock_.now() < first_lost_ + limits::kDeathKnown) return false;
    std::vector<RouterId> routers = std::exchange(lost_, {});
    routers.push_back(self_);
    const auto has_failed = [&](RouterId a, RouterId b) {
      return topology.edge(a, b)->failed >= first_lost_ - limits::kDeathKnown;
    };
    const std::vector<link::Island> islands = islands_of(topology, routers, has_failed);
    return islands.back().size < std::ranges::max(islands, {}, &link::Island::size).size;
  }

  // Once a second. All links share a socket, which any neighbour, or a lack of CPU, can make overflow. That is no fault
  // of a wire, and may show as a gap only in the next second.
  void judge_wires(uint64_t socket_drops) {
    const bool has_overflowed = std::exchange(socket_drops_, socket_drops) != socket_drops;
    const bool is_own_fault = std::exchange(had_overflowed_, has_overflowed) || has_overflowed;
    for (const auto& link : links_.all()) {
      if (is_own_fault) link->wire_loss().excuse();
      if (!link->wire_loss().judge()) continue;
      const Route subject{self_, link->neighbor()};
      link->wire_loss().was_cut() ? penalty_.wire_cut(subject, clock_.now())
                                  : penalty_.wire_strike(subject, clock_.now());
    }
  }

 private:
  const Clock& clock_;
  link::Links& links_;
  RouterId self_;
  Penalty& penalty_;
  std::vector<RouterId> lost_;  // neighbours, from `first_lost_` on
  Instant first_lost_{};
  uint64_t socket_drops_ = 0;
  bool had_overflowed_ = false;
};

}  // namespace tallymesh::audit
