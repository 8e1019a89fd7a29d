// Links that keep going down. A failed link needs no excuse for what it lost, so an attacker that fails its link after
// each strike would never be asked a question. It earns no verdict, as a crash must not, but routes stop trusting it.
#pragma once

#include <map>

#include "base/pacing.h"

namespace tallymesh::routing {

class Flaps {
 public:
  static constexpr size_t kMostRelapses = 4;

  void on_failure(Instant now, LinkId link);

  bool contains(LinkId link) const { return until_.contains(link); }

  // Even once, for as long as a detour lasts.
  std::vector<LinkId> failed_lately() const;

  // True if a link was forgiven.
  bool poll(Instant now);

  // The flapping links; and, as a link to itself, each router with so many that its `f` worst neighbours cannot have
  // brought it about. Each has a weight: a link that goes on failing is worse than one that had a bad minute.
  std::map<LinkId, size_t> to_avoid(size_t f) const;

 private:
  static constexpr Duration kQuick = 15s;

  struct Failures {
    Occasions all;
    Occasions quick{limits::kOccasionSpacing, kQuick};
    size_t relapses = 0;  // while it was flapping
  };
  // Of a router that spreads its failures over its links, so that none of them flaps.
  struct Unrest {
    Occasions failures{limits::kDeathKnown, kQuick};  // a crash is one
    std::map<RouterId, Instant> repeats;              // by neighbour: when that link failed yet again
    size_t most_links = 0;                            // that did so at once, while failures kept coming
    Instant until{};
  };

  std::map<LinkId, Failures> failures_;
  std::map<LinkId, Instant> until_;
  std::map<RouterId, Unrest> unrest_;
  Ticker sweeps_{1s};
};

}  // namespace tallymesh::routing
