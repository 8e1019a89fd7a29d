// Whether all who need a feature have it: a neighbour, the routers of a route or segment, or the whole mesh. Each
// answer can turn false again, as any router may be rolled back, so ask at each use.
#pragma once

#include "control/ledger/excluded_set.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"
#include "wire/status.pb.h"

namespace tallymesh {

class Features {
 public:
  Features(std::span<const wire::Feature> own, const link::Neighbors& links, const routing::Topology& topology,
           const verdict::ExcludedSet& excluded)
      : own_(own), links_(links), topology_(topology), excluded_(excluded) {}

  // By the greeting of the present session.
  bool is_shared_with(RouterId neighbor, const wire::Feature& feature) const;
  // These two go by advertisements.
  bool is_shared_by(std::span<const RouterId> routers, const wire::Feature& feature) const;
  // It walks the map, so ask about once a second.
  bool is_everywhere(const wire::Feature& feature) const;

  // This router's features, and all that others advertise.
  void describe(pb::Status& status) const;

 private:
  std::vector<wire::FeatureSet> of_all_routers() const;

  std::span<const wire::Feature> own_;
  const link::Neighbors& links_;
  const routing::Topology& topology_;
  const verdict::ExcludedSet& excluded_;
};

}  // namespace tallymesh
