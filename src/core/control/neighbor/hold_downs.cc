#include "control/neighbor/hold_downs.h"

#include "control/routing/partitions.h"

namespace tallymesh {

void review_hold_downs(RouterId self, link::Neighbors& links, const routing::Topology& topology,
                       const verdict::ExcludedSet& excluded, crypto::Random& random) {
  const auto is_barred = [&](RouterId a, RouterId b) {
    return excluded.worst_in(std::array{a, b}) >= verdict::Verdict::kAccused;
  };
  std::vector<RouterId> routers{self};
  for (const auto& link : links.all()) {
    if (link->state() == link::State::kHeld && link->report().is_held_long && !excluded.is_convicted(link->neighbor()))
      routers.push_back(link->neighbor());
  }
  if (routers.size() > 1) {
    const auto partitions = partitions_of(topology, routers, is_barred);
    for (size_t i = 1; i < routers.size(); ++i) {
      if (partitions[i].lowest != partitions[0].lowest)
        links.find(routers[i])->link().tell(&boundary::Link::end_hold_down);
    }
  }
  for (const auto& link : links.all()) {
    // By the toss of a coin, or two such links could give way to each other for ever.
    if (!link->is_up_in_doubt() || random.below(2) == 0) continue;
    const auto partitions = partitions_of(topology, std::array{self, link->neighbor()}, [&](RouterId a, RouterId b) {
      return link_between(a, b) == link_between(self, link->neighbor()) || is_barred(a, b);
    });
    if (partitions[0].lowest == partitions[1].lowest)
      return link->close("it loses large datagrams, and is no longer the only way");
  }
}

}  // namespace tallymesh
