// One router that falls silent spoils every segment through it, and all their ends find that out in the same second.
// A few of their verdicts name the router, and the rest would only flood the mesh. So a verdict on a segment waits for
// a random time, as an answer to a multicast does, and for as long as a part of the segment has a verdict as grave.
// It is kept meanwhile, because that word may be a liar's, and be taken back.
#pragma once

#include "control/audit/penalty.h"
#include "control/routing/topology.h"

namespace tallymesh::audit {

// How long to wait, if the segment's busiest router has so many links. `chance` is uniform in (0, 1].
Duration holdoff_time(size_t links, double chance);

class Holdoff {
 public:
  Holdoff(const Clock& clock, crypto::Random& random, const routing::Topology& topology, verdict::Ledger& ledger)
      : clock_(clock), random_(random), topology_(topology), ledger_(ledger) {}

  // A segment begins with this router. A verdict on a link waits only for a slot: a router has few of those.
  void declare(const Route& subject, verdict::Verdict verdict, std::string_view reason);
  // A verdict that is still waiting when its probation ends is dropped.
  void poll(const Penalty& penalty);

 private:
  struct Waiting {
    verdict::Verdict verdict{};
    std::string reason;
    Duration left{};  // it stands still while the verdict is covered, so no liar can make it begin again
  };

  void merge(std::vector<Route> queue);
  bool count_down(const Route& segment, Waiting& waiting, Duration passed) const;
  Duration draw(const Route& segment);
  bool is_covered(std::span<const RouterId> segment, verdict::Verdict verdict) const;

  const Clock& clock_;
  crypto::Random& random_;
  const routing::Topology& topology_;
  verdict::Ledger& ledger_;
  std::map<Route, Waiting> waiting_;
  Instant last_tick_{};
  bool is_queueing_ = false;  // for slots, so that a new verdict may not take the next
};

}  // namespace tallymesh::audit
