// What a router does about a conviction that has lapsed, or that waits: see verdict/lapses.h and witness_wait.h.
#include <fmt/format.h>

#include "router/namesakes.h"
#include "router/parts.h"

namespace tallymesh {

void Router::Parts::on_lapses_changed(const verdict::Lapses::Lapsed& before) {
  const auto name_in = [&](const verdict::Exclusion& one) { return as_shown(one, topology).second.routers[0].name; };
  for (const auto& [router, lapse] : ledger.lapsed()) {
    if (before.contains(router)) continue;
    journal.note("alarm", fmt::format("{0} is lapsed: {1}. This router avoids it until a pardon upholds or lifts that; "
                                      "see `tally explain {0}`",
                                      name_in(lapse), lapse.detail));
  }
  for (const auto& [router, lapse] : before) {
    if (!ledger.lapsed().contains(router)) journal.note("lapse_ended", name_in(lapse) + " is no longer lapsed");
  }
  distrust_routers();
}

void Router::Parts::poll_witness_wait() {
  if (!witness_wait.poll(readiness_.is_resumed())) return;
  on_stored(ledger.stored_ticket());
  distrust_routers();
}

void Router::Parts::distrust_routers() {
  std::set<RouterId> routers = ledger.is_starting() ? std::set<RouterId>() : witness_wait.accused();
  for (const auto& [router, lapse] : ledger.lapsed()) routers.insert(router);
  table.set_distrusted(std::move(routers));
}

}  // namespace tallymesh
