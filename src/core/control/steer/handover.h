// The one rule by which flows change their way and stay whole and in order: what they have sent by the way that they
// leave, and may not have arrived yet, is repeated on the new way ahead of all later packets. See resends.h.
#pragma once

#include "control/steer/steering.h"
#include "dataplane/forward/resends.h"
#include "dataplane/forward/route_filter.h"

namespace tallymesh::forward {

class Handover {
 public:
  enum class Cause : uint8_t { kFault, kPlannedWork };
  using Send = std::function<void(const Route& route, const RecentPackets::Resends& resends)>;
  // Of the bucket's next packet; empty if there is none. It may call leave().
  using WayOf = std::function<Route(RouterId egress, count::BucketId bucket)>;

  Handover(const routing::Topology& topology, const steer::Steering& steering, const count::SentRuns& tallies,
           const RouteFilter& filter, RecentPackets& recent, size_t mtu, WayOf way_of, Send send)
      : topology_(topology),
        steering_(steering),
        tallies_(tallies),
        filter_(filter),
        recent_(recent),
        mtu_(mtu),
        way_of_(std::move(way_of)),
        send_(std::move(send)) {}

  // Some buckets may have left this way, and what it was given since then may be lost or late.
  void leave(const Route& way, Instant since, Cause cause) { left_.push_back({way, since, cause}); }
  bool is_due() const { return !left_.empty(); }
  // Before any further packet of those buckets.
  void resend();

 private:
  using Kept = RecentPackets::Kept;

  struct Left {
    Route way;
    Instant since;
    Cause cause;
    RouteHash hash{};
  };

  void resend_to(RouterId egress);
  std::vector<Left> take_left(RouterId egress);
  bool may_be_missing(const Kept& packet, std::span<const Left> left) const;
  void resend_on(const Route& way, std::span<Kept* const> packets, std::span<const Left> left);
  bool is_worth_it(const Route& way, double bytes, std::span<const Left> left) const;

  const routing::Topology& topology_;
  const steer::Steering& steering_;
  const count::SentRuns& tallies_;
  const RouteFilter& filter_;
  RecentPackets& recent_;
  size_t mtu_;
  WayOf way_of_;
  Send send_;
  std::vector<Left> left_;
};

}  // namespace tallymesh::forward
