#include "cli/incident/reach.h"

#include <thread>

#include "base/limits.h"

namespace tallymesh::incident {
namespace {

using Routers = std::set<std::string>;
using Links = std::multimap<std::string, std::string>;

constexpr size_t kSmallestPartition = 3;
// By then a router that has resumed has given up the links that died while it did not run.
constexpr double kAfterPause = seconds(limits::kMostDeadTimes * limits::kDeathKnown);

void join(Links& links, const std::string& a, const std::string& b) { links.insert({{a, b}, {b, a}}); }

// What these links join to `start`, of the routers that are not `taken`. They are taken afterwards.
Names take_all_from(const std::string& start, const Links& links, Routers& taken) {
  Names found;
  if (taken.insert(start).second) found.push_back(start);
  for (size_t i = 0; i < found.size(); ++i) {
    for (auto [link, end] = links.equal_range(found[i]); link != end; ++link) {
      if (taken.insert(link->second).second) found.push_back(link->second);
    }
  }
  return found;
}

// A verdict without blame keeps only packets away. An accused link has a liar at one end.
bool carries_records(const pb::KnownLink& link) {
  const std::string& state = link.state();
  return state == "up" || state == "full" || (link.is_up() && (state == "unstable" || state == "lossy"));
}

// A link that has only just failed has kept back no more than could still be on its way in any case. Not so one that
// is given up after a pause. The events are read after the map, so that they tell of every failure that it shows.
Links working_links(const pb::Status& map, const Contact& router) {
  Links links;
  for (const pb::KnownLink& link : map.links()) {
    if (link.ends_size() == 2 && carries_records(link)) join(links, link.ends(0), link.ends(1));
  }
  const Json log = router.client.events(0);
  const double now = log.value("now", 0.0);
  std::optional<double> resumed;
  for (const Json& event : log.at("events")) {
    const double time = event.at("t");
    if (event.at("event") == "stalled") resumed = time;
    if (resumed && time - *resumed < kAfterPause) continue;
    if (event.at("event") == "link_down" && std::abs(now - time) < limits::kDelta)
      join(links, event.at("routers").at(0), event.at("routers").at(1));
  }
  return links;
}

// One router's own and no vote's, as each side of a partition has another.
struct View {
  Names reached;
  Names apart;
};

View view_from(const std::string& router, const pb::Status& map, const Links& working, Routers taken) {
  taken.erase(router);
  View view{take_all_from(router, working, taken)};
  Routers known;
  Links certified;
  for (const pb::KnownRouter& one : map.routers()) known.insert(one.name());
  for (const pb::Neighbor& neighbor : map.neighbors()) join(certified, router, neighbor.name());
  for (const pb::KnownLink& link : map.links()) {
    if (link.ends_size() == 2) join(certified, link.ends(0), link.ends(1));
  }
  Routers in_mesh;  // those that were removed are linked to nobody here
  for (const std::string& name : take_all_from(router, certified, in_mesh)) {
    const Names group = take_all_from(name, certified, taken);
    // Without its certificate there is no telling how many are behind it.
    const auto is_unknown = [&](const std::string& one) { return !known.contains(one); };
    if (group.size() >= kSmallestPartition || std::ranges::any_of(group, is_unknown))
      view.apart.insert(view.apart.end(), group.begin(), group.end());
  }
  return view;
}

}  // namespace

void wait_out_pauses(const Mesh& mesh) {
  mesh.ask([](const Contact& router) {
    const Json log = router.client.events(0);
    double left = 0;
    for (const Json& event : log.at("events")) {
      if (event.at("event") == "stalled") left = event.at("t").get<double>() + kAfterPause - log.value("now", 0.0);
    }
    std::this_thread::sleep_for(std::chrono::duration<double>(std::clamp(left, 0.0, kAfterPause)));
    return Json();
  });
}

std::optional<Partition> partition_in(const Mesh& mesh, const Accounts& accounts, const Routers& suspects) {
  std::map<std::string, View> views;
  Names heard;
  for (const Account& account : accounts.heard) {
    // Until its map has come. The brief status shows it in touch with nobody.
    views[heard.emplace_back(account.name)] = view_from(account.name, *account.status, {}, suspects);
  }
  mesh.only(heard).ask([&](const Contact& router) {
    const pb::Status map = status_in(router.client.status(true));
    views.at(router.name) = view_from(router.name, map, working_links(map, router), suspects);
    return Json();
  });
  std::map<std::string, size_t> in_touch;
  for (const auto& [name, view] : views) {
    for (const std::string& other : view.reached) ++in_touch[other];
  }
  const size_t liars = accounts.most_liars();
  for (auto& [name, view] : views) {
    std::erase_if(view.apart, [&](const std::string& one) { return views.contains(one) || in_touch[one] > liars; });
    if (!view.apart.empty()) return Partition{name, view.apart};
  }
  return std::nullopt;
}

}  // namespace tallymesh::incident
