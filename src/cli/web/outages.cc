#include "cli/web/outages.h"

#include <set>

#include "cli/incident/reach.h"

namespace tallymesh::web {
namespace {

using Starts = std::map<std::string, double>;  // when each router that answers was started

// Routers that die together leave their last word that the links between them are up.
std::set<std::string> routers_in_touch(const pb::Status& map, const Starts& starts) {
  std::multimap<std::string, std::string> joined;
  for (const pb::KnownLink& link : map.links()) {
    if (may_carry(link)) joined.insert({{link.ends(0), link.ends(1)}, {link.ends(1), link.ends(0)}});
  }
  std::set<std::string> reached;
  for (const auto& [router, start] : starts) {
    if (joined.contains(router)) incident::take_all_from(router, joined, reached);
  }
  return reached;
}

// A router is known to have been down at some moment. Links that stay down long after it is back have a cause of their
// own.
struct KnownDown {
  static constexpr double kLinksReturnS = 15;

  double at = 0;
  bool is_back = false;

  bool explains(const Outage& outage) const {
    return outage.from <= at && at < outage.until && (!is_back || outage.until <= at + kLinksReturnS);
  }
};

struct Neighborhood {
  std::map<std::string, int> reports;                          // 1 for each neighbour that calls its link down
  std::multimap<double, std::pair<std::string, int>> changes;  // to those, by time
};

// While all its links were down. Or, around a moment at which it is known to have been down, all those whose other
// ends were running and can tell.
void add_router_outages(std::vector<Outage>& all, const std::string& router, Neighborhood near,
                        std::optional<KnownDown> down, const Starts& starts) {
  for (auto change = near.changes.begin(); change != near.changes.end(); ++change) {
    near.reports[change->second.first] += change->second.second;
    const auto next = std::next(change);
    const Outage outage{{router}, change->first, next == near.changes.end() ? Outage::kLasts : next->first};
    const bool is_known = down && down->explains(outage);
    const auto is_down = [](const auto& link) { return link.second > 0; };
    const auto may_be_down = [&](const auto& link) {
      return is_down(link) || (is_known && (!starts.contains(link.first) || starts.at(link.first) > outage.from));
    };
    if (outage.from < outage.until && std::ranges::any_of(near.reports, is_down) &&
        std::ranges::all_of(near.reports, may_be_down))
      all.push_back(outage);
  }
}

std::map<std::string, Neighborhood> neighborhoods_in(const pb::Status& map, const std::vector<Outage>& of_links) {
  std::map<std::string, Neighborhood> all;
  for (const int end : {0, 1}) {
    for (const pb::KnownLink& link : map.links()) all[link.ends(end)].reports[link.ends(1 - end)] = 0;
  }
  for (const auto& [link, from, until] : of_links) {
    auto& changes = all[link[1]].changes;
    changes.emplace(from, std::pair(link[0], 1));
    if (until != Outage::kLasts) changes.emplace(until, std::pair(link[0], -1));
  }
  return all;
}

// A link that is taken out of the mesh goes down, and no event ever ends that.
void drop_removed_links(std::vector<Outage>& of_links, const pb::Status& map) {
  std::set<incident::Names> known;
  for (const pb::KnownLink& link : map.links()) {
    const incident::Names ends = incident::names_of(link.ends());
    known.insert(ends);
    known.emplace(ends.rbegin(), ends.rend());
  }
  std::erase_if(of_links,
                [&](const Outage& one) { return one.until == Outage::kLasts && !known.contains(one.routers); });
}

}  // namespace

// A verdict hides a link's state, and outlasts its routers.
bool may_carry(const pb::KnownLink& link) {
  const std::string& state = link.state();
  if (state == "unstable" || state == "lossy" || state == "accused" || state == incident::kUnproven)
    return link.is_up();
  return state != "down" && state != "unreachable";
}

std::vector<Outage> link_outages(const incident::Accounts& accounts, double end) {
  std::vector<Outage> all;
  for (const incident::Account& account : accounts.heard) {
    std::map<incident::Names, size_t> open;
    for (const auto& [t, event] : account.events) {
      if (event.event() == incident::EventCursors::kMissed) {  // nothing is known of them beyond that
        for (const auto& [link, outage] : std::exchange(open, {})) all[outage].until = t;
      }
      const incident::Names link = incident::names_of(event.routers());
      if (link.size() != 2 || link[0] != account.name) continue;  // each speaks of its own links only
      if (event.event() == "link_down" && t < end && open.try_emplace(link, all.size()).second) {
        all.push_back({link, t});
      } else if (event.event() == "link_up" && open.contains(link)) {
        all[open.extract(link).mapped()].until = t;
      }
    }
  }
  return all;
}

std::vector<Outage> live_outages(const incident::Accounts& accounts, const pb::Status& map, double now) {
  Starts starts;
  for (const auto* those : {&accounts.heard, &accounts.convicts}) {
    for (const incident::Account& account : *those) starts[account.status->name()] = now - account.status->uptime_s();
  }
  const std::set<std::string> in_touch = routers_in_touch(map, starts);
  std::vector<Outage> all = link_outages(accounts, now);
  drop_removed_links(all, map);
  std::map<std::string, Neighborhood> neighborhoods = neighborhoods_in(map, all);
  for (const pb::KnownLink& link : map.links()) {
    if (!may_carry(link) || !in_touch.contains(link.ends(0))) all.push_back({incident::names_of(link.ends()), now});
  }
  for (const pb::KnownRouter& router : map.routers()) {
    const std::string& name = router.name();
    std::optional<KnownDown> down;
    if (starts.contains(name)) down = {starts.at(name), true};
    if (!in_touch.contains(name)) down = {all.emplace_back(Outage{{name}, now}).from, false};
    add_router_outages(all, name, std::move(neighborhoods[name]), down, starts);
  }
  return all;
}

}  // namespace tallymesh::web
