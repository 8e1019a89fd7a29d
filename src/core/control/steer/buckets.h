// The flows to one egress, hashed into buckets. A bucket has one route, so a flow is reordered only when it moves.
// There are only as many buckets as it takes to keep each one small beside a link.
#pragma once

#include <string>

#include "base/limits.h"
#include "base/prefetch.h"
#include "boundary/routes.h"
#include "control/routing/paths.h"
#include "control/steer/prices.h"

namespace tallymesh::steer {

struct Bucket {
  Route route;
  uint64_t bytes = 0;     // since it was last measured
  bool is_split = false;  // its packets take turns in this bucket and the next few

  bool is_away = false;           // it does not follow its primary route, but stays until it finds a better route
  bool is_at_risk = false;        // and this one is riskier than its primary route
  bool has_ventured = false;      // or has more against it in public, if only `unstable`
  routing::Penalty verdicts = 0;  // the public risk of this one, when it chose to stay
  Route candidate;                // which a probe is trying
  Instant probed{};
  bool is_probing_for_all = false;  // the parts of its flow
  std::string why;                  // it last moved

  bool is_finest = false;   // it cannot be divided: if it is large, it is one flow or a part of one
  bool is_rescued = false;  // it is a large flow or a part of one, and traffic to its egress has been rescued
  double bps = 0;
  uint32_t samples = 0;  // that `bps` rests on
  Instant last_used{};

  // Of this route.
  double narrowest_bps = 0;
  LossRate loss;
  std::optional<RouterId> dropper;  // in transit, whose queue last owned up to a loss
  bool has_lost_small = false;      // to that queue: a packet that it should have spared for its rank

  double patience = 0;  // worn down by loss. When it is gone, the bucket looks for a better route
  Duration primary_wait =
      2 * limits::kPriceLife;  // doubles each time that it must leave again soon after coming back to the primary route
  Instant reverted = Instant::never();
  uint32_t vain_probes = 0;         // in a row, that found another way overloaded too
  Instant rests_until{};            // after the last of those
  std::optional<Instant> leave_at;  // when it next looks for a way round what it shuns
  Instant join_at{};                // when it next looks for one way for all its parts, if it is split
  Duration join_wait{};             // between those looks. It doubles each time that it must be split again

  void revert(const routing::Topology& topology, const Route& primary);
  void set_route(const routing::Topology& topology, const Route& next);
  void end_rest() { vain_probes = 0, rests_until = {}; }
  // What it loses, or must lose by its size. A full link alone moves no one: else a hog could draw traffic onto itself.
  double pressure(Instant now) const;
  bool was_split(Instant now) const { return join_wait > 0s && now < join_at + limits::kDetourTime; }
  bool is_starving(Instant now) const { return loss.lasting(now) >= limits::kStarvingLoss; }
};

class Buckets {
 public:
  explicit Buckets(Instant now) : buckets_(1), measured_(now) {}
  // Without any bucket until open(), for the many routers to which no packet ever goes.
  static Buckets unused(Instant now) {
    Buckets none(now);
    none.buckets_ = std::vector<Bucket>();
    return none;
  }
  void open(double patience) {
    if (buckets_.empty()) buckets_.emplace_back().patience = patience;
  }

  static count::BucketId id_of(uint32_t flow) { return boundary::bucket_of(flow); }
  size_t index_of(count::BucketId id) const { return id & (buckets_.size() - 1); }
  void add(const boundary::Usage::Count& count) {
    buckets_[index_of(count.bucket)].bytes += count.bytes;
    packets_ += count.packets;
  }
  void prefetch_candidates() const {
    for (const Bucket& bucket : buckets_) prefetch_memory(&bucket, bytes_between(&bucket, &bucket.probed));
  }

  // Most egresses get so little that most rounds can pass them by.
  bool has_news(Instant now) const { return packets_ >= limits::kFewPackets || now - measured_ > limits::kPriceLife; }
  // Returns the time since the last call.
  Duration measure(Instant now);
  // Of all, when they were last measured.
  double bps() const { return bps_; }
  bool is_thin() const { return rate_ < limits::kThinRate; }
  bool can_divide() const { return buckets_.size() < limits::kMostBuckets; }
  // No flow changes its route by this.
  void divide();
  // For a bucket that cannot be divided: it is then one flow, or nearly.
  void split(Instant now, size_t index);
  // With another split flow, or because a part has been split in turn.
  bool shares_parts(size_t index) const;
  // Once its parts all take one route.
  void join(size_t index);
  // Of a split flow: in all, and in the parts that do not cross this link.
  double flow_bps(size_t index) const;
  double flow_bps_off(size_t index, RouterId from, RouterId to) const;
  std::array<Prices::Part, limits::kMostWays> parts_of(size_t index) const;
  // Whether it holds little but a part of a split flow. To split it again would only put the other parts on its route.
  bool is_part(size_t index) const;
  // If its parts all take one route and lose nothing, or have shrunk to `small_bps` together. True if it has.
  bool try_to_join(Instant now, size_t index, double small_bps);

  Bucket& operator[](size_t index) { return buckets_[index]; }
  const Bucket& operator[](size_t index) const { return buckets_[index]; }
  size_t size() const { return buckets_.size(); }
  auto begin() { return buckets_.begin(); }
  auto end() { return buckets_.end(); }
  auto begin() const { return buckets_.begin(); }
  auto end() const { return buckets_.end(); }
  Bucket& part(size_t index, size_t part) { return buckets_[(index + part) % buckets_.size()]; }
  const Bucket& part(size_t index, size_t part) const { return buckets_[(index + part) % buckets_.size()]; }

 private:
  std::vector<Bucket> buckets_;
  uint32_t packets_ = 0;  // since they were last measured
  double rate_ = 0;       // packets a second
  double bps_ = 0;
  Instant measured_;
};

}  // namespace tallymesh::steer
