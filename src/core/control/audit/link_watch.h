// Gives the penalty what this router sees of its own links: failures, and wires that keep needing repair. Both are
// counted from the neighbour's authenticated datagrams alone, so no third router has a say.
#pragma once

#include "control/audit/penalty.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/partitions.h"

namespace tallymesh::audit {

class LinkWatch {
 public:
  LinkWatch(const Clock& clock, link::Neighbors& links, RouterId self, Penalty& penalty)
      : clock_(clock), links_(links), self_(self), penalty_(penalty) {}

  void on_link_down(RouterId neighbor) {
    if (links_.overload().has(link::kPaused)) return;
    uncharged_.emplace_back(neighbor, clock_.now());
    if (lost_.empty()) first_lost_ = clock_.now();
    lost_.push_back(neighbor);
  }

  // A neighbour that steps its clock ends the session before it shows its new time. If this router then follows it, the
  // link was not at fault. It stays down meanwhile, so a liar gains nothing by the wait.
  void charge_failures() {
    std::erase_if(uncharged_, [&](const auto& failure) {
      const auto& [neighbor, when] = failure;
      if (clock_.now() < when + limits::kPartitionPatience + limits::kStepTime && may_have_stepped(neighbor))
        return false;
      penalty_.report({self_, neighbor}, Offence::kFailure, when);
      return true;
    });
  }
  void forget() { uncharged_.clear(); }
  void forgive(RouterId router) {
    std::erase_if(uncharged_, [&](const auto& failure) { return router == self_ || router == failure.first; });
  }

  // Once a second. Whether links that failed together left this router in a smaller partition than a neighbour's. It is
  // then the smallest thing that explains them, although it has stayed up. Otherwise they may be blackouts.
  bool was_cut_off(const routing::Topology& topology) {
    if (lost_.empty() || clock_.now() < first_lost_ + limits::kDeathKnown) return false;
    const auto has_failed = [&](RouterId a, RouterId b) {
      return topology.failed_at(a, b) >= first_lost_ - limits::kDeathKnown;
    };
    charge_blackouts(topology);
    return is_in_smaller_partition(topology, std::exchange(lost_, {}), has_failed);
  }

  // Once a second. All links share a socket, which any neighbour, or a lack of CPU, can make overflow. That is no fault
  // of a wire, and may show as a gap only in the next second.
  // Cuts that fail no link can cut this router off too, which its ledger must know before it declares anything of them.
  void judge_wires(uint64_t socket_drops, const routing::Topology& topology, verdict::Ledger& ledger) {
    const bool has_overflowed = std::exchange(socket_drops_, socket_drops) != socket_drops;
    const bool is_own_fault = std::exchange(had_overflowed_, has_overflowed) || has_overflowed;
    std::vector<RouterId> cut;
    for (const auto& link : links_.all()) {
      const boundary::WireFault fault = link->link()->judge_wire(is_own_fault);
      if (fault == boundary::WireFault::kCuts) cut.push_back(link->neighbor());
      if (fault == boundary::WireFault::kLoss)
        penalty_.report({self_, link->neighbor()}, Offence::kBadWire, clock_.now());
    }
    const auto was_cut = [&](RouterId a, RouterId b) {
      return (a == self_ || b == self_) && std::ranges::count(cut, a == self_ ? b : a) > 0;
    };
    if (!cut.empty() && is_in_smaller_partition(topology, cut, was_cut)) ledger.on_cut_off();
    for (const RouterId neighbor : cut) penalty_.report({self_, neighbor}, Offence::kShortCut, clock_.now());
  }

 private:
  // On the only way, no packet enters a segment while its link is down, so no account sees what that costs. Only the
  // larger side says so: to a router that is cut off itself, every neighbour seems to have been the only way.
  void charge_blackouts(const routing::Topology& topology) {
    const std::vector<RouterId> joined = routing::joined_to(topology, self_);
    if (2 * joined.size() <= topology.size()) return;
    const auto is_cut_off = [&](RouterId router) { return !std::ranges::binary_search(joined, router); };
    for (const RouterId neighbor : std::set(lost_.begin(), lost_.end())) {
      const Instant failed = topology.failed_at(self_, neighbor);
      if (is_cut_off(neighbor) && std::ranges::any_of(topology.node(neighbor).edges, is_cut_off, &routing::Edge::to))
        penalty_.report({self_, neighbor}, {0, failed, clock_.now() - failed});
    }
  }

  bool may_have_stepped(RouterId neighbor) const {
    const link::Neighbor* link = links_.find(neighbor);
    if (!link || !link->has_session() || link->state() == link::State::kUp) return false;
    const auto reading = link->clock_reading();
    return !reading || reading->is_beyond(limits::kFarOff);
  }

  bool is_in_smaller_partition(const routing::Topology& topology, std::vector<RouterId> neighbors,
                               const std::function<bool(RouterId, RouterId)>& is_left_out) const {
    neighbors.push_back(self_);
    const std::vector<link::Partition> partitions = partitions_of(topology, neighbors, is_left_out);
    return partitions.back().size < std::ranges::max(partitions, {}, &link::Partition::size).size;
  }

  const Clock& clock_;
  link::Neighbors& links_;
  RouterId self_;
  Penalty& penalty_;
  std::vector<std::pair<RouterId, Instant>> uncharged_;
  std::vector<RouterId> lost_;  // neighbours, from `first_lost_` on
  Instant first_lost_{};
  uint64_t socket_drops_ = 0;
  bool had_overflowed_ = false;
};

}  // namespace tallymesh::audit
