#include "cli/web/conditions.h"

#include <fmt/format.h>

#include "cli/incident/crowding.h"
#include "cli/incident/held_orders.h"
#include "cli/incident/reach.h"
#include "cli/incident/story.h"
#include "cli/web/outages.h"

namespace tallymesh::web {
namespace {

using incident::Account;
using incident::in_words;
using incident::Names;
using incident::names_of;

constexpr size_t kMostPartsTold = 4;

// The routers of which the view says this now, and does not doubt it.
std::set<std::string> routers_that_are(const std::string& state, const Json& view) {
  std::set<std::string> routers;
  const auto take_from = [&](const Json& spells, const char* key) {
    for (const Json& spell : spells) {
      if (spell.at(key) == state && spell.at("until").is_null() && spell.at("routers").size() == 1)
        routers.insert(spell["routers"][0].get<std::string>());
    }
  };
  take_from(view.at("troubles"), "state");
  take_from(view.at("verdicts"), "verdict");
  return routers;
}

// The largest first. Traffic shuns a link with any other verdict only while it has another way. What is unproven may
// work, or a liar could draw a split.
std::vector<Names> parts_of(const pb::Status& map, std::set<std::string> left_out, bool obeys_verdicts) {
  incident::Links joined;
  for (const pb::KnownLink& link : map.links()) {
    if (obeys_verdicts && link.state() == "accused") continue;
    if (may_carry(link) || link.state() == incident::kUnproven)
      joined.insert({{link.ends(0), link.ends(1)}, {link.ends(1), link.ends(0)}});
  }
  std::vector<Names> parts;
  for (const pb::KnownRouter& router : map.routers()) {
    if (!left_out.contains(router.name()))
      std::ranges::sort(parts.emplace_back(incident::take_all_from(router.name(), joined, left_out)));
  }
  std::ranges::stable_sort(parts, std::greater(), &Names::size);
  return parts;
}

}  // namespace

void add_drains(Json& view, const incident::Accounts& accounts, const pb::Status& map, const Directions& links) {
  struct Drain {
    std::set<std::string> at;       // the ends that say that they have drained the link
    std::set<std::string> tellers;  // those that say that it is drained
  };
  std::map<Names, Drain> drains;
  std::set<std::string> heard;
  std::set<std::string> self_drained;
  for (const Account& account : accounts.heard) {
    heard.insert(account.name);
    if (account.status->drained()) self_drained.insert(account.name);
    for (const pb::Neighbor& link : account.status->neighbors()) {
      if (!link.drained() || !links.contains({account.name, link.name()})) continue;
      Drain& drain = drains[{std::min(account.name, link.name()), std::max(account.name, link.name())}];
      drain.tellers.insert(account.name);
      if (link.drained_here()) drain.at.insert(account.name);
    }
  }
  for (const pb::KnownRouter& router : map.routers()) {
    if (heard.contains(router.name()) ? self_drained.contains(router.name()) : router.drained())
      drains[{router.name()}] = {};
  }
  for (const auto& [routers, drain] : drains) {
    view["conditions"].push_back({{"state", "drained"}, {"routers", routers}, {"by", drain.at}});
    if (drain.tellers.size() == 1) view["conditions"].back()["word_of"] = drain.tellers;
  }
}

void add_orders(Json& view, const incident::Mesh& mesh, const incident::Accounts& accounts) {
  std::vector<incident::HeldOrder> orders = incident::orders_in(accounts);
  std::set<std::string> claimants;
  for (const incident::HeldOrder& one : incident::take_unproven(orders, mesh, accounts))
    claimants.insert(one.holders.begin(), one.holders.end());
  for (const auto& [order, holders, is_hearsay] : orders) {
    view["conditions"].push_back({{"state", order.kind() == "avoid" ? "avoided" : "cleared"},
                                  {"routers", names_of(order.routers())},
                                  {"issued_at", order.issued_at()},
                                  {"remaining_s", order.remaining_s()},
                                  {"reason", order.reason()},
                                  {"holders", holders.size()}});
    if (is_hearsay) view["conditions"].back()["word_of"] = holders;
  }
  if (claimants.empty()) return;
  view["notices"].push_back(
      fmt::format("Orders are left out that too few routers hold, and that are not proven. Those are held by {}: see "
                  "`tally show orders`.",
                  in_words({claimants.begin(), claimants.end()})));
}

void add_lost_ways(Json& view, const incident::Accounts& accounts, const pb::Status& map) {
  const bool obeys_verdicts = 2 * accounts.observers().size() <= accounts.witnesses();
  std::set<std::string> left_out = routers_that_are("down", view);
  if (obeys_verdicts) left_out.merge(routers_that_are("convicted", view));
  const std::vector<Names> parts = parts_of(map, std::move(left_out), obeys_verdicts);
  if (parts.size() < 2) return;
  Names told;
  Names beyond;
  for (const Names& part : parts) {
    if (told.size() < kMostPartsTold) told.push_back(in_words(part));
    if (&part != &parts.front()) beyond.insert(beyond.end(), part.begin(), part.end());
  }
  if (parts.size() > told.size()) told.push_back(fmt::format("{} more", parts.size() - told.size()));
  view["conditions"].push_back({{"state", "stranded"}, {"routers", beyond}});
  view["notices"].push_back(fmt::format("Traffic has no way between these parts of the mesh: {}. {}",
                                        fmt::join(told, " | "), incident::Crowding(accounts).loss_text()));
}

}  // namespace tallymesh::web
