// Promise 1: a router that forwards correctly is never excluded as malicious.
#include <fmt/format.h>

#include "checks/run.h"

namespace tallymesh::scenario::checks {

Check blame(const Run& run) {
  Check check{"no correct router is blamed"};
  Names reported;
  for (const auto& [router, row] : run.logged("excluded")) {
    const pb::Event& event = row->event;
    const size_t longest = event.verdict() == "convicted" ? 1 : run.scenario().protocol.max_adjacent + 2;
    const bool just = meets(run.compromised(), event.routers()) && std::cmp_less_equal(event.routers_size(), longest);
    if (is_blame(event) && !just && reported.insert(event.id()).second) {
      check.violations.push_back(fmt::format("{} excluded {} at {}", router, event.id(), run.when(row->t)));
    }
  }
  return check;
}

}  // namespace tallymesh::scenario::checks
