// Which links carry bulk news in full. A router with many links would get each item once over each of them. So it picks
// a few neighbours as its feeders, and the others only offer what they have (offers.h).
//
// Every item is still either sent or offered on every link. So the choice decides how soon news comes, and never
// whether: if all feeders are liars, it is fetched from a neighbour that is not.
#pragma once

#include <deque>
#include <set>

#include "base/router_set.h"
#include "boundary/events.h"
#include "control/neighbor/context.h"

namespace tallymesh::link {

class Neighbors;

class Feeds {
 public:
  Feeds(NeighborContext& context, Neighbors& links) : context_(context), links_(links) {}

  // Before a session's inventory is sent.
  void open(RouterId neighbor);
  // The neighbour's Control.only_offer.
  void on_choice(RouterId from, bool only_offer);
  // Its offer was news that no feeder had brought, so it may be the only way from some part of the mesh.
  void on_fetched(RouterId neighbor);
  void poll();

  bool is_feeder(RouterId neighbor) const { return !not_feeders_.has(neighbor); }
  // By this router.
  bool is_fed(RouterId neighbor) const { return !not_fed_.has(neighbor); }

 private:
  uint64_t rank_of(RouterId neighbor) const;
  uint64_t worst_feeder(State at_least) const;
  void choose(RouterId neighbor, uint64_t worst_rank);

  NeighborContext& context_;
  Neighbors& links_;
  RouterSet not_feeders_;
  RouterSet not_fed_;
  std::deque<RouterId> proven_;
  Ticker choices_{100ms};
};

}  // namespace tallymesh::link
