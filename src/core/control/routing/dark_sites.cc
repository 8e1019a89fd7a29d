#include "control/routing/dark_sites.h"

namespace tallymesh::routing {
namespace {

std::string_view site_of(const Topology& topology, RouterId router) {
  const wire::Certificate* certificate = topology.certificate(router);
  return certificate ? certificate->site : std::string_view();
}

// Leaves out those that are alone in their site, or have none.
std::vector<Route> group_by_site(const Topology& topology, const std::set<RouterId>& routers) {
  std::map<std::string_view, Route> by_site;
  for (const RouterId router : routers) by_site[site_of(topology, router)].push_back(router);
  std::vector<Route> groups;
  for (auto& [site, group] : by_site) {
    if (!site.empty() && group.size() > 1) groups.push_back(std::move(group));
  }
  return groups;
}

std::set<RouterId> with_their_site(const Topology& topology, const Route& group) {
  std::set<RouterId> all(group.begin(), group.end());
  const std::string_view site = site_of(topology, group[0]);
  for (const RouterId router : std::span(group).first(2)) {
    for (const Edge& edge : topology.node(router).edges) {
      if (site_of(topology, edge.to) == site) all.insert(edge.to);
    }
  }
  return all;
}

}  // namespace

std::set<RouterId> sites_with_two_of(const Topology& topology, const std::set<RouterId>& routers) {
  std::set<RouterId> all;
  for (const Route& group : group_by_site(topology, routers)) all.merge(with_their_site(topology, group));
  return all;
}

std::set<RouterId> routers_going_dark(const Topology& topology, Instant now) {
  std::set<RouterId> mute;
  for (const auto& [router, denial] : topology.denials()) {
    if (now < denial.latest + kLongestGoingDark) mute.insert(router);
  }
  std::set<RouterId> dark;
  for (const Route& group : group_by_site(topology, mute)) {
    std::set<RouterId> witnesses;
    Instant since = now;
    for (const RouterId router : group) {
      const Topology::Denial& denial = topology.denials().at(router);
      witnesses.insert({denial.first_witness, denial.other_witness});
      since = std::min(since, denial.latest);
    }
    std::set<RouterId> site = with_their_site(topology, group);
    const auto has_spoken = [&](RouterId router) { return topology.heard_at(router) >= since; };
    if (witnesses.size() > 1 && std::ranges::none_of(site, has_spoken)) dark.merge(site);
  }
  return dark;
}

}  // namespace tallymesh::routing
