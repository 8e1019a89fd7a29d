// Which f a router judges by.
#include <fmt/format.h>

#include "router/parts.h"

namespace tallymesh {

// While the operator changes f, one router at a time, all judge by the highest in any certificate. So they agree, and a
// router that keeps an old certificate cannot make conviction easier.
void Router::Parts::follow_highest_f() {
  const wire::Certificate* highest = &self.certificate;
  for (size_t id = 0; id < topology.size() && highest->max_compromised < topology.highest_f_seen(); ++id) {
    const wire::Certificate* other = topology.certificate(wire::router_id(id));
    if (other && other->max_compromised > highest->max_compromised && !is_dead_key(other->id, other->generation))
      highest = other;
  }
  if (!history().weigh_f(highest->max_compromised) || highest->max_compromised == ledger.f()) return;
  readiness_.on_stall(fmt::format("max_compromised is now {}, as in the certificate of {}: none has a higher one",
                                  highest->max_compromised, highest->name));
  const verdict::ExcludedSet before = ledger.excluded();
  ledger.set_f(highest->max_compromised);
  ledger_sync.offer_blame_again();
  obey(before, "");
}

}  // namespace tallymesh
