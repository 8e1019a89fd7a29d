// Where a customer's packet leaves the mesh. Certificates say whose each prefix is; the host's own routes, which may
// be a whole BGP table, only say which certified address to head for. So transit routers need no such table.
#pragma once

#include <functional>
#include <map>

#include "control/routing/paths.h"
#include "control/routing/prefix_owners.h"

namespace tallymesh::forward {

class EgressLookup {
 public:
  // What it costs to leave the mesh at that router: routing::kBarred if there is no way to it.
  using Distance = std::function<routing::Penalty(RouterId)>;
  // As Host::next_hops.
  using HostRoutes = std::function<wire::NextHops(const wire::IpHeader&)>;
  // As Host::is_own.
  using IsOwn = std::function<bool(const wire::Address&)>;
  // As Router::is_dead.
  using IsDead = std::function<bool(const wire::Certificate&)>;

  EgressLookup(const routing::Topology& topology, Distance distance, HostRoutes host_routes, IsOwn is_own,
               IsDead is_dead)
      : topology_(topology),
        distance_(std::move(distance)),
        host_routes_(std::move(host_routes)),
        is_own_(std::move(is_own)),
        is_dead_(std::move(is_dead)) {}

  // It may be out of reach, if every candidate is.
  std::optional<RouterId> of(const wire::IpHeader& header) { return of(header, next_hops(header)); }
  // The same in two steps. The first must come while the host still has the packet in hand, and fetches ahead.
  wire::NextHops next_hops(const wire::IpHeader& header) const;
  std::optional<RouterId> of(const wire::IpHeader& header, const wire::NextHops& next_hops);

  // A router to which that source is certified, unless its ingress is one.
  std::optional<RouterId> other_owner(const wire::Address& source, RouterId ingress);
  // As PrefixOwners', after that.
  bool has_way_in(const wire::Address& source, RouterId ingress) const { return owners_.has_way_in(source, ingress); }
  // Of the longest certified prefix that holds the address, other than a default one.
  std::optional<uint8_t> certified_length(const wire::Address& address);
  // Whether the operator has taken that router out of the mesh. False while that cannot be told.
  bool has_left(RouterId router);
  // After a pardon, or with another operator.pub.
  void on_keys_changed() { claimless_.clear(); }
  bool is_own(const wire::Address& address) const { return is_own_(address); }
  // A few at a time, or the first packet would wait for all the certificates of a large mesh to be read.
  void prepare() { owners_.follow(topology_, 256); }

 private:
  using Owners = PrefixOwners::Owners;

  void follow_certificates();
  std::optional<RouterId> owner_of(const wire::Address& address, bool is_gateway) const;
  std::optional<RouterId> owner_or_heir_of(const wire::Address& destination) const;
  bool is_in_reach(std::optional<RouterId> router) const;
  bool is_removed(RouterId router);
  bool has_lost_its_claim(RouterId owner);
  RouterId nearest(const Owners& owners) const;

  const routing::Topology& topology_;
  Distance distance_;
  HostRoutes host_routes_;
  IsOwn is_own_;
  IsDead is_dead_;
  uint64_t revision_ = 0;
  PrefixOwners owners_;
  std::map<RouterId, bool> removed_;    // as far as asked in this revision
  std::map<RouterId, bool> claimless_;  // likewise
};

}  // namespace tallymesh::forward
