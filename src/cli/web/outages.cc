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
std::vector<Outage> told_by_neighbors(const std::string& router, Neighborhood near, std::optional<KnownDown> down,
                                      const Starts& starts) {
  std::vector<Outage> all;
  for (auto change = near.changes.begin(); change != near.changes.end(); ++change) {
    near.reports[change->second.first] += change->second.second;
    const auto next = std::next(change);
    Outage outage{{router}, change->first, next == near.changes.end() ? Outage::kLasts : next->first};
    const bool is_known = down && down->explains(outage);
    const auto is_down = [](const auto& link) { return link.second > 0; };
    const auto may_be_down = [&](const auto& link) {
      return is_down(link) || (is_known && (!starts.contains(link.first) || starts.at(link.first) > outage.from));
    };
    if (!(outage.from < outage.until) || !std::ranges::all_of(near.reports, may_be_down)) continue;
    for (const auto& link : near.reports) {
      if (is_down(link)) outage.by.push_back(link.first);
    }
    if (!outage.by.empty()) all.push_back(std::move(outage));
  }
  return all;
}

// When it was back from an outage that began before its start: by its next link that came up, at the latest. Empty if
// it saw its last link go, and so was running. Its events may be of several starts.
std::optional<double> back_from(const Outage& outage, const incident::Account& router, double start) {
  double back = outage.until <= start + KnownDown::kLinksReturnS ? outage.until : start;
  std::map<incident::Names, bool> is_up;
  for (const auto& [t, event] : router.events) {
    if (event.event() == "link_up" && t > outage.from) back = std::min(back, t);
    if (t >= back) break;
    if (event.event() == "link_up" || event.event() == "link_down")
      is_up[incident::names_of(event.routers())] = event.event() == "link_up";
  }
  const bool saw_it = !is_up.empty() && std::ranges::none_of(is_up, [](const auto& link) { return link.second; });
  return saw_it || outage.from >= std::min(start, back) ? std::nullopt : std::optional(back);
}

// What a router that answers leaves standing of those. It is cut off at most since its last link went down.
std::vector<Outage> not_denied_by(const incident::Account& router, double start, bool is_in_touch,
                                  const std::vector<Outage>& told) {
  double last_down = start;
  for (const auto& [t, event] : router.events) {
    if (event.event() == "link_down") last_down = std::max(last_down, t);
  }
  std::vector<Outage> all;
  for (const Outage& one : told) {
    if (const auto back = back_from(one, router, start)) all.push_back({one.routers, one.from, *back, one.by});
    if (one.until == Outage::kLasts && !is_in_touch)
      all.push_back({one.routers, std::max(one.from, last_down), one.until, one.by, true});
  }
  return all;
}

std::map<std::string, Neighborhood> neighborhoods_in(const pb::Status& map, const std::vector<Outage>& of_links) {
  std::map<std::string, Neighborhood> all;
  for (const int end : {0, 1}) {
    for (const pb::KnownLink& link : map.links()) all[link.ends(end)].reports[link.ends(1 - end)] = 0;
  }
  for (const Outage& link : of_links) {
    auto& changes = all[link.routers[1]].changes;
    changes.emplace(link.from, std::pair(link.routers[0], 1));
    if (link.until != Outage::kLasts) changes.emplace(link.until, std::pair(link.routers[0], -1));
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
  std::map<std::string, const incident::Account*> answering;
  for (const auto* those : {&accounts.heard, &accounts.convicts}) {
    for (const incident::Account& account : *those) {
      starts[account.status->name()] = now - account.status->uptime_s();
      answering[account.status->name()] = &account;
    }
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
    const bool answers = answering.contains(name);
    if (answers) down = {starts.at(name), true};
    if (!in_touch.contains(name)) {
      all.push_back({.routers = {name}, .from = now, .is_cut_off = answers});
      down = {now, false};
    }
    std::vector<Outage> told = told_by_neighbors(name, std::move(neighborhoods[name]), down, starts);
    if (answers) told = not_denied_by(*answering.at(name), starts.at(name), in_touch.contains(name), told);
    all.insert(all.end(), told.begin(), told.end());
  }
  return all;
}

}  // namespace tallymesh::web
