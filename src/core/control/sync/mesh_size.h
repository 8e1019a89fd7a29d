// How many routers the mesh has, by the operator's latest word that this one has seen.
//
// A router that comes or goes changes only its neighbours' certificates, so the figure in any other may be old. Those
// neighbours may be away just when it matters, as after a power cut, so their figure is kept on disk.
#pragma once

#include "control/ledger/ledger.h"
#include "control/routing/topology.h"

namespace tallymesh {

class MeshSize {
 public:
  MeshSize(const wire::Self& self, verdict::Ledger& ledger, const routing::Topology& topology)
      : self_(self), ledger_(ledger), topology_(topology) {}

  void load(const std::map<std::string, std::string>& stored);
  void poll();
  size_t routers() const { return newest().mesh_size; }

 private:
  const wire::Certificate& newest() const;

  const wire::Self& self_;
  verdict::Ledger& ledger_;
  const routing::Topology& topology_;
  std::optional<wire::Certificate> heard_;
  bool is_on_disk_ = false;
  uint64_t certificates_seen_ = 0;
};

}  // namespace tallymesh
