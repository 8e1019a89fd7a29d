// Which routes this ingress's traffic may take, and which are better than those that it has. It moves nothing.
#pragma once

#include "control/steer/buckets.h"
#include "control/steer/shunned.h"
#include "control/steer/suspects.h"
#include "crypto/keys.h"

namespace tallymesh::steer {

// The most that a flow may lose for being whole again: as much as a rescued one does before it is split.
inline constexpr double kWholeLoss = 2 * limits::kClaimedLoss;

class Planner {
 public:
  enum class Step : uint8_t { kStay, kSplit, kProbe };

  Planner(RouterId self, const Clock& clock, crypto::Random& random, routing::RouteTable& table, const Prices& prices,
          const Suspects& suspects, const Shunned& shunned)
      : self_(self),
        clock_(clock),
        random_(random),
        table_(table),
        prices_(prices),
        suspects_(suspects),
        shunned_(shunned) {}

  // Where traffic goes when nothing is full: the shortest route that avoids the suspects, with any that are just as
  // cheap and as wide. Empty if there is no route. Traffic whose primary route has just failed also avoids dark sites.
  std::vector<Route> primaries(RouterId egress, bool has_failed);
  // How much it passes that is drained, excluded or suspected. Only the order of two routes' risks means anything.
  routing::Penalty risk(const Route& route);
  // The same without our own suspects.
  routing::Penalty public_risk(const Route& route) { return table_.common().of(route) / routing::kShared; }
  // The part of that which is drained, `lossy` or worse.
  routing::Penalty last_resorts_on(const Route& route) { return table_.common().of(route) / routing::kDrained; }
  // By risk, and by what is `unstable`.
  bool is_as_safe(const Route& route, const Route& other);
  // Whether it carries traffic, which loses little and has lately met no trouble there.
  bool works(const Bucket& bucket) const;
  // Whether the bucket would leave a way that works for one with another suspect. However few those are, one may be the
  // culprit.
  bool is_a_gamble(const Route& route, const Bucket& bucket);

  // Once a second, before way_out().
  void begin_shunning();
  // A route that is less shunned than the bucket's own and as safe, and may have room for it. Empty if none was found.
  // Nothing if it takes a search, and this second has none left.
  std::optional<Route> way_out(const Bucket& bucket);

  // Begins a round, in which the buckets that look have about this rate.
  void begin_round(double typical_bps);
  // The primary route, if that will do; else the cheapest route that is as safe; else, for one that starves, a riskier
  // one. Nothing if this round has no search left for it.
  std::optional<Route> candidate(const Bucket& bucket, const Route& primary);
  // What the bucket does about that candidate. Only one that can be divided no further `may_split`.
  Step step_for(const Bucket& bucket, const Route& candidate, const Route& primary, bool may_split);
  // A probe has taken up some of the room that this round's searches found.
  void on_probe(const Bucket& bucket);
  bool is_better(const Route& route, const Bucket& bucket, const Route& primary);
  // The cheapest route for all the parts of a split flow, by links that are wide enough if there are such.
  Route whole_way(const Buckets& buckets, size_t index);
  // These two mind only what they are given, and the prices.
  Route whole_way(const Buckets& buckets, size_t index, routing::Avoid avoid);
  Route cheapest(routing::Avoid avoid, const Bucket& bucket);

  // Learns the mesh's median capacity and mean cost.
  void survey();
  void adopt_survey(const Planner& other) { median_bps_ = other.median_bps_, mean_cost_ = other.mean_cost_; }
  // By links that were up at some time since the last survey, whatever is held against them.
  bool has_way_round(RouterId router, RouterId egress);
  // The most that this bucket should carry.
  double most_bps(const Bucket& bucket) const;

 private:
  enum class Standard : uint8_t { kStrict, kLenient };

  routing::Avoid strict(RouterId egress);
  routing::Avoid lenient(const Bucket& bucket);
  routing::Avoid with_unstable(routing::Avoid avoid) const;
  routing::Avoid shunning(routing::Avoid avoid, double bps, const Route& current);
  bool is_way_out(const Route& route, const Bucket& bucket);
  std::optional<Route> safe_candidate(const Bucket& bucket);
  bool needs_another_tree(const Bucket& bucket) const;
  bool needs_another_share(const Bucket& bucket) const;
  routing::Avoid off_full_links(routing::Avoid avoid, const Bucket& bucket) const;
  // It must leave its route, but is too large for the best other one.
  bool fits_nowhere(const Bucket& bucket, const Route& best);
  bool must_split(const Bucket& bucket, const Route& best, const Route& primary);
  bool may_risk(const Route& route, const Bucket& bucket);
  std::optional<Route> search(const Bucket& bucket, Standard standard);
  routing::Avoid priced(routing::Avoid avoid, double bps, const Route& current);
  // What a search charges for a link beside its price.
  double length(RouterId from, const routing::Edge& edge, uint64_t seed) const;
  routing::Avoid::Least least_length() const;
  // What a route costs beside its links' prices. It grows with both hops and certified cost.
  double distance(const Route& route) const;
  double distance(const routing::Edge& edge) const;

  RouterId self_;
  const Clock& clock_;
  crypto::Random& random_;
  routing::RouteTable& table_;
  const Prices& prices_;
  const Suspects& suspects_;
  const Shunned& shunned_;

  double median_bps_ = 0;
  double mean_cost_ = 1;
  double typical_bps_ = 0;
  size_t searches_left_ = 0;
  size_t trees_left_ = 0;
  bool is_shared_taken_ = false;
  std::optional<routing::Tree> shared_;                // for all of this round's small buckets
  std::map<std::pair<Route, Standard>, Route> found_;  // in this round
  std::optional<routing::Tree> unshunned_;             // for all that leave what is shunned in this second
  std::map<Route, Route> ways_out_;                    // and for those that it did not suit
  std::map<RouterId, std::vector<bool>> reached_without_;
};

}  // namespace tallymesh::steer
