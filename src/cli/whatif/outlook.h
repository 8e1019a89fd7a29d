// What a change would do to a mesh's links and customers, beside how they fare now.
#pragma once

#include "cli/whatif/rehearsal.h"

namespace tallymesh::whatif {

struct Outlook {
  // What the link is offered: now, as soon as routes obey the change, and once steering has spread the load.
  struct Load {
    Link link;
    double now_bps;
    double at_first_bps;
    double then_bps;

    bool overflows() const;
  };
  enum class Cause : uint8_t { kOverflow, kNoWay, kEdgeLost };
  struct Loss {
    const Demand* demand;
    Cause cause;
    double bps;
    double lost_bps;  // more than now
  };

  std::vector<Load> loads;   // of the links that carry anything, the fullest first
  std::vector<Loss> losses;  // the worst first
  double moved_bps = 0;
  double lost_at_first_bps = 0;

  // Both leave out the traffic that begins or ends at a router which is lost.
  double lost_bps() const;
  bool has_room() const { return lost_bps() == 0; }
};

class Forecaster {
 public:
  // Every outlook is for `scale` times the traffic, and the present stays as it is.
  Forecaster(const Network& network, double scale);

  // Safe from several threads.
  Outlook of(std::span<const Change> changes) const;

 private:
  std::vector<Outlook::Loss> losses_in(const Rehearsal& rehearsal, const Carriage& carriage) const;

  const Network& network_;
  double scale_;
  Rehearsal::Primaries primaries_;
  Carriage now_;
  std::vector<double> lost_now_bps_;  // by demand
};

}  // namespace tallymesh::whatif
