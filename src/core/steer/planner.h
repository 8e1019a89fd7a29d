// Which routes this ingress's traffic may take, and which would be worth a probe. It searches; it moves nothing.
#pragma once

#include "crypto/keys.h"
#include "steer/buckets.h"
#include "steer/suspects.h"

namespace tallymesh::steer {

class Planner {
 public:
  Planner(RouterId self, crypto::Random& random, routing::RouteTable& table, const Prices& prices,
          const Suspects& suspects)
      : self_(self), random_(random), table_(table), prices_(prices), suspects_(suspects) {}

  // Where traffic goes when nothing is full: the shortest route that avoids the suspects, with any that are just as
  // cheap and as wide. Empty if there is no route.
  std::vector<Route> homes(RouterId egress);
  // Whether it is up, and passes nothing worse than `home` does. One who `dares` minds only blame and drains.
  bool allows(const Route& route, const Route& home, bool dares);

  // Begins a round, in which the buckets that look have about this rate.
  void begin_round(double typical_bps);
  // The cheapest route by prices and some chance. Nothing if this round has no search left for it.
  std::optional<Route> candidate(const Bucket& bucket);
  // The same, where what is excluded without blame is only dear.
  std::optional<Route> daring_candidate(const Bucket& bucket, bool dares_suspects);
  // What a route costs beside its links' prices. It grows with both hops and certified cost.
  double distance(const Route& route) const;

  // Learns the mesh's median capacity and mean cost.
  void survey();
  // The most that this bucket should carry.
  double most_bps(const Bucket& bucket) const {
    return limits::kBucketShare * std::min(median_bps_, bucket.narrowest_bps);
  }

 private:
  routing::Avoid strict(RouterId egress);
  routing::Avoid lenient(RouterId egress, bool to_suspects);
  std::optional<Route> search(const Bucket& bucket, routing::Avoid avoid);
  routing::Avoid priced(routing::Avoid avoid, double bps, const Route& current);
  double distance(const routing::Edge& edge) const;

  RouterId self_;
  crypto::Random& random_;
  routing::RouteTable& table_;
  const Prices& prices_;
  const Suspects& suspects_;

  double median_bps_ = 0;
  double mean_cost_ = 1;
  double typical_bps_ = 0;
  size_t searches_left_ = 0;
  std::optional<routing::Tree> shared_;  // for all of this round's small buckets
};

}  // namespace tallymesh::steer
