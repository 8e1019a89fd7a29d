// The lasting drains that neighbours have advertised, which this router keeps on its disk for them: see drains.h.
#pragma once

#include "control/ledger/ledger.h"
#include "control/neighbor/neighbors.h"

namespace tallymesh {

class NeighborsDrains {
 public:
  NeighborsDrains(const wire::Self& self, const Clock& clock, link::Neighbors& links, verdict::Ledger& ledger)
      : self_(self), clock_(clock), links_(links), ledger_(ledger) {}

  void load(const std::map<std::string, std::string>& stored);
  // The caller has checked it, and that its key is alive.
  void keep(const wire::Certificate& neighbor, uint64_t version, const pb::Signed& advertisement);
  // Hands them back.
  void open(RouterId neighbor, pb::Inventory& inventory);
  // Stores them, and then says so.
  void poll();

 private:
  struct Kept {
    pb::NeighborsDrains says;
    TokenBucket writes{1, 4};  // a liar can raise the version in every advertisement
    uint64_t ticket = 0;
  };

  std::string key_of_drains(RouterId neighbor) const;

  const wire::Self& self_;
  const Clock& clock_;
  link::Neighbors& links_;
  verdict::Ledger& ledger_;
  std::map<RouterId, Kept> kept_;
  std::set<RouterId> unsaved_;
  std::set<RouterId> untold_;
};

}  // namespace tallymesh
