// Whether both ends' certificates hold a link. It is only a cache: a router's thousands of routes cross few links, and
// to find one in the map takes a dozen loads from all over it.
#pragma once

#include <variant>

#include "base/hash_map.h"
#include "boundary/map.h"

namespace tallymesh::count {

class CertifiedLinks {
 public:
  explicit CertifiedLinks(const routing::Map& topology) : topology_(topology) {}

  bool has(RouterId a, RouterId b) {
    if (std::exchange(certificates_, topology_.certificates_seen()) != topology_.certificates_seen()) known_.clear();
    if (known_.contains(link_between(a, b))) return true;
    return topology_.edge(a, b) && topology_.edge(b, a) && known_.try_emplace(link_between(a, b)).second;
  }

 private:
  const routing::Map& topology_;
  uint64_t certificates_ = 0;
  HashMap<LinkId, std::monostate> known_;
};

}  // namespace tallymesh::count
