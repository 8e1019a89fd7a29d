#include "cli/incident/lapses.h"

#include <fmt/format.h>

#include "cli/incident/story.h"
#include "operator/shown_name.h"

namespace tallymesh::incident {
namespace {

constexpr int kMostLapses = 256;  // of one router: far more than a correct one has

// It goes into commands that the operator may paste.
bool names_one_router(const pb::Exclusion& lapse) {
  if (lapse.routers_size() != 1) return false;
  const std::string name = parse_shown_name(lapse.routers(0)).name;
  return !name.empty() && harmless(name) == name;
}

}  // namespace

std::string Lapse::warning() const {
  return fmt::format(
      "{} is lapsed at {}: its conviction has fallen, and no pardon has named it. That is no blame. Only those routers "
      "avoid it, as if it were drained.",
      router, in_words(holders));
}

std::string Lapse::advice() const {
  return fmt::format(
      "If routers that you trust convicted it while its witnesses' keys were alive, and you still believe those, bring "
      "that back with `tally pardon --uphold {0}`. If not, readmit it with `tally pardon --lift {0}`.",
      router);
}

void to_json(Json& json, const Lapse& lapse) {
  json = {{"id", "lapsed:" + lapse.router},
          {"routers", Names{lapse.router}},
          {"detail", lapse.detail},
          {"holders", lapse.holders}};
}

std::vector<Lapse> lapses_in(const Accounts& accounts, const std::string& router) {
  std::map<std::string, Lapse> by_router;
  for (const Account& account : accounts.heard) {
    if (!account.status || account.status->lapsed_size() > kMostLapses) continue;
    for (const pb::Exclusion& said : account.status->lapsed()) {
      if (!names_one_router(said) || (!router.empty() && said.routers(0) != router)) continue;
      const Lapse first{said.routers(0), account.name + " says: " + said.detail()};
      Names& holders = by_router.try_emplace(first.router, first).first->second.holders;
      if (holders.empty() || holders.back() != account.name) holders.push_back(account.name);
    }
  }
  std::vector<Lapse> lapses;
  lapses.reserve(by_router.size());
  for (auto& entry : by_router) lapses.push_back(std::move(entry.second));
  return lapses;
}

}  // namespace tallymesh::incident
