// The control plane's side of boundary/prefixes.h: it keeps those up to date, and knows how each owner stands.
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
  // As Router::is_dead.
  using IsDead = std::function<bool(const wire::Certificate&)>;

  EgressLookup(const routing::Topology& topology, Distance distance, HostRoutes host_routes, IsDead is_dead)
      : topology_(topology),
        distance_(std::move(distance)),
        host_routes_(std::move(host_routes)),
        is_dead_(std::move(is_dead)) {}

  // Brought up to date.
  const Prefixes& prefixes();
  Standing standing_of(RouterId owner);
  std::vector<std::pair<RouterId, Standing>> all_standings();
  // Grows whenever a standing might change, other than by a distance.
  uint64_t revision() const { return topology_.revision() + key_changes_; }
  // The same, but not for a mere advertisement.
  uint64_t owners_revision() const { return topology_.certificates_seen() + key_changes_; }

  // The egress that a worker would find.
  std::optional<RouterId> of(const wire::IpHeader& header);
  // Of the longest certified prefix that holds the address, other than a default one.
  std::optional<uint8_t> certified_length(const wire::Address& address);
  // Whether the operator has taken that router out of the mesh. False while that cannot be told.
  bool has_left(RouterId router);
  // After a pardon, or with another operator.pub.
  void on_keys_changed() { ++key_changes_; }
  // A few at a time, or the first packet would wait for all the certificates of a large mesh to be read.
  void prepare() { owners_.follow(topology_, 256); }

 private:
  void follow_certificates();
  bool is_removed(RouterId router);

  const routing::Topology& topology_;
  Distance distance_;
  HostRoutes host_routes_;
  IsDead is_dead_;
  uint64_t revision_ = 0;
  uint64_t key_changes_ = 0;
  PrefixOwners owners_;
  std::map<RouterId, bool> removed_;  // as far as asked in this revision
};

}  // namespace tallymesh::forward
