// How many routers the mesh has. A router that comes or goes changes only its neighbours' certificates, so only the
// newest certificate is sure to say. That one is kept on the disk, for a start at which its owner is out of reach.
#pragma once

#include "routing/topology.h"
#include "verdict/ledger.h"

namespace tallymesh {

class MeshSize {
 public:
  MeshSize(const wire::Self& self, const routing::Topology& topology, verdict::Ledger& ledger)
      : self_(self), topology_(topology), ledger_(ledger) {}

  void load(const std::map<std::string, std::string>& stored);
  void poll();
  // 0 if no certificate says.
  size_t routers() const { return newest_.mesh_size; }

 private:
  bool predates_founding(const wire::Certificate& one) const;
  bool is_newer(const wire::Certificate& one, const wire::Certificate& other) const;

  const wire::Self& self_;
  const routing::Topology& topology_;
  verdict::Ledger& ledger_;
  wire::Certificate newest_ = self_.certificate;
  uint64_t certificates_seen_ = 0;
  bool is_on_disk_ = false;
};

}  // namespace tallymesh
