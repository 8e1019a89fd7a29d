#include "cli/incident/reach.h"

#include "base/limits.h"

namespace tallymesh::incident {
namespace {

using Routers = std::set<std::string>;
using Links = std::multimap<std::string, std::string>;

constexpr size_t kSmallestPartition = 3;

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

// A link that has only just failed has kept back no more than could still be on its way in any case.
Links working_links(const pb::Status& map, const Account& account) {
  Links links;
  for (const pb::KnownLink& link : map.links()) {
    if (link.ends_size() == 2 && (link.state() == "up" || link.state() == "full"))
      join(links, link.ends(0), link.ends(1));
  }
  for (const auto& [t, event] : account.events) {
    if (event.event() == "link_down" && event.routers_size() == 2 && std::abs(map.mesh_time() - t) < limits::kDelta)
      join(links, event.routers(0), event.routers(1));
  }
  return links;
}

// Its own and no vote's, as each side of a partition has another. The brief status shows it in touch with nobody.
pb::Status own_map(const Mesh& mesh, const Account& account) try {
  return status_in(mesh.contact(account.name).client.status(true));
} catch (const std::exception&) {
  return *account.status;
}

}  // namespace

Names cut_off(const Mesh& mesh, const Accounts& accounts, const Routers& suspects) {
  Routers reached = suspects;
  Routers known;
  Links certified;
  for (const Account& account : accounts.heard) {
    if (reached.contains(account.name) && !known.empty()) continue;
    const pb::Status map = own_map(mesh, account);
    for (const pb::KnownRouter& router : map.routers()) known.insert(router.name());
    for (const pb::Neighbor& neighbor : map.neighbors()) join(certified, account.name, neighbor.name());
    for (const pb::KnownLink& link : map.links()) {
      if (link.ends_size() == 2) join(certified, link.ends(0), link.ends(1));
    }
    Routers own = suspects;
    own.erase(account.name);
    for (const std::string& name : take_all_from(account.name, working_links(map, account), own)) reached.insert(name);
  }
  Names apart;
  for (const auto& link : certified) {
    const Names group = take_all_from(link.first, certified, reached);
    // Without its certificate there is no telling how many are behind it.
    const auto is_unknown = [&](const std::string& name) { return !known.contains(name); };
    if (group.size() >= kSmallestPartition || std::ranges::any_of(group, is_unknown))
      apart.insert(apart.end(), group.begin(), group.end());
  }
  return apart;
}

}  // namespace tallymesh::incident
