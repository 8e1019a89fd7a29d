// A router that was stopped or paused, or could not write, has forgotten nothing, and so seals. But meanwhile its
// neighbours may have stored verdicts, and lost them again. So it vouches for nobody until it knows that it has missed
// none.
//
// No clock is asked how long it was away: a conviction takes a second, and clocks err. And every start is an absence,
// so no restart can end one. model/absence.pml checks this rule.
#pragma once

#include "control/flood/flooding.h"
#include "control/sync/ledger_sync.h"

namespace tallymesh {

class Absence {
 public:
  Absence(const wire::Self& self, const Clock& clock, verdict::LedgerSync& ledger_sync, routing::Flooding& flooding,
          const routing::Topology& topology)
      : self_(self), clock_(clock), ledger_sync_(ledger_sync), flooding_(flooding), topology_(topology) {}

  bool lasts() const { return lasts_; }
  void begin(bool has_history);
  void end();

  // For a router with a history, several times a second while it lasts. Whether over half of a mesh of this size have
  // histories too, and have been in `partition` for long enough to pass them on. Then it holds whatever half of the
  // mesh held. Routers without one are not counted, as they prove nothing.
  bool has_heard_most_histories(std::span<const RouterId> partition, size_t mesh_size);

 private:
  const wire::Self& self_;
  const Clock& clock_;
  verdict::LedgerSync& ledger_sync_;
  routing::Flooding& flooding_;
  const routing::Topology& topology_;
  bool lasts_ = true;
  std::optional<Instant> advertise_at_;
  std::vector<RouterId> quorum_;  // empty unless they are over half
  Instant heard_at_{};            // when all their records will be here
};

}  // namespace tallymesh
