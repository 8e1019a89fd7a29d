// Whose each prefix is, by all the certificates in the map. A router may go on showing an old certificate, and one that
// is down may be in nobody's map. So what concerns it is also in the certificates of those that share its addresses.
#pragma once

#include <map>

#include "boundary/prefixes.h"
#include "control/routing/topology.h"

namespace tallymesh::forward {

class PrefixOwners : public Prefixes {
 public:
  // Catches up with the map, for at most so many routers.
  void follow(const routing::Topology& topology, size_t most = SIZE_MAX);

 private:
  void enter(RouterId router, std::shared_ptr<const wire::Certificate> certificate);
  void remove_claims(RouterId router, const pb::Certificate& says);
  void add_claims(RouterId router, const pb::Certificate& says);
  void review_claims(RouterId router, uint32_t withdrawn_at);
  HashMap<wire::Prefix, bool> withdrawn_from(RouterId router, uint32_t serial) const;
  pb::Certificate entered(RouterId router) const;

  uint64_t certificates_seen_ = 0;
  size_t unchecked_ = 0;  // routers since then, from the one after `last_` on
  size_t last_ = 0;
  std::vector<std::shared_ptr<const wire::Certificate>> entered_;  // by router
  // By the former owner, and then by the router whose certificate says so: the serial of its latest withdrawal.
  std::map<RouterId, std::map<RouterId, uint32_t>> withdrawals_;
};

}  // namespace tallymesh::forward
