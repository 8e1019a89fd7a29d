// What a router does about a conviction that has lapsed: see verdict/lapses.h.
#include <fmt/format.h>

#include "router/namesakes.h"
#include "router/parts.h"

namespace tallymesh {

void Router::Parts::on_lapses_changed(const verdict::Lapses::Lapsed& before) {
  const auto name_in = [&](const verdict::Exclusion& one) { return as_shown(one, topology).second.routers[0].name; };
  std::set<RouterId> routers;
  for (const auto& [router, lapse] : ledger.lapsed()) {
    routers.insert(router);
    if (before.contains(router)) continue;
    journal.note("alarm", fmt::format("{0} is lapsed: {1}. This router avoids it until a pardon upholds or lifts that; "
                                      "see `tally explain {0}`",
                                      name_in(lapse), lapse.detail));
  }
  for (const auto& [router, lapse] : before) {
    if (!routers.contains(router)) journal.note("lapse_ended", name_in(lapse) + " is no longer lapsed");
  }
  table.set_distrusted(std::move(routers));
}

}  // namespace tallymesh
