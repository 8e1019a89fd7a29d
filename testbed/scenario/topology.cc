#include "scenario/topology.h"

#include <fmt/format.h>

#include <algorithm>

#include "operator/circuits.h"
#include "operator/mesh_file.h"
#include "scenario/reading.h"

namespace tallymesh::scenario {
namespace {

constexpr Duration kUnknownDelay = 1ms;

// A mesh file has more keys, which its own reader has checked, and may leave out costs and delays.
Node read_node(const Yaml& yaml, bool is_mesh) {
  if (!is_mesh) yaml.allow_keys({"name", "site", "lat", "lon", "customers"});
  Node node{.name = read_name(yaml["name"]), .customers = !is_mesh || !yaml["prefixes"].items().empty()};
  if (const auto site = yaml["site"]) node.site = site.text();
  if (const auto lat = yaml["lat"]) node.lat = lat.number(-90, 90);
  if (const auto lon = yaml["lon"]) node.lon = lon.number(-180, 180);
  if (const auto customers = yaml["customers"]) node.customers = customers.boolean();
  return node;
}

Link read_link(const Yaml& yaml, const Topology& topology, bool is_mesh) {
  if (!is_mesh) yaml.allow_keys({"ends", "cost", "delay_ms", "capacity_mbps", "circuits", "source_ports"});
  const auto ends = yaml["ends"].items();
  if (ends.size() != 2) yaml.fail("a link has two ends; write ends: [a, b]");
  Link link{.ends = {read_router(ends[0], topology), read_router(ends[1], topology)}};
  if (link.ends[0] == link.ends[1]) yaml.fail("this link joins a router to itself; remove it");
  if (topology.link_between(link.ends[0], link.ends[1])) yaml.fail("these two are linked already; keep one link");
  link.cost = is_mesh && !yaml["cost"] ? 1 : yaml["cost"].integer(1, UINT16_MAX);
  link.delay = is_mesh && !yaml["delay_ms"] ? kUnknownDelay : read_milliseconds(yaml["delay_ms"]);
  if (const auto capacity = yaml["capacity_mbps"]) link.capacity_bps = read_capacity(capacity);
  link.circuits = read_circuits(yaml);
  if (!link.circuits.empty()) link.capacity_bps = wire::capacity_of(link.circuits);
  return link;
}

std::optional<RouterId> first_unreachable(const Topology& topology) {
  std::vector<bool> reached(topology.size());
  std::vector<RouterId> frontier{RouterId{0}};
  while (!frontier.empty()) {
    const RouterId router = frontier.back();
    frontier.pop_back();
    if (reached[number(router)]) continue;
    reached[number(router)] = true;
    std::ranges::copy(topology.neighbors(router), std::back_inserter(frontier));
  }
  const auto missed = std::find(reached.begin(), reached.end(), false);
  if (missed == reached.end()) return std::nullopt;
  return static_cast<RouterId>(missed - reached.begin());
}

}  // namespace

RouterId Topology::add_router(Node router) {
  const auto id = static_cast<RouterId>(size());
  ids_by_name_.emplace(router.name, id);
  routers_.push_back(std::move(router));
  links_of_.emplace_back();
  return id;
}

void Topology::add_link(const Link& link) {
  for (const RouterId end : link.ends) links_of_[number(end)].push_back(links_.size());
  links_.push_back(link);
}

std::vector<RouterId> Topology::ids() const {
  std::vector<RouterId> ids;
  for (size_t i = 0; i < size(); ++i) ids.push_back(static_cast<RouterId>(i));
  return ids;
}

std::vector<std::string> Topology::names(std::span<const RouterId> routers) const {
  std::vector<std::string> names;
  for (const RouterId router : routers) names.push_back((*this)[router].name);
  return names;
}

std::optional<size_t> Topology::link_between(RouterId a, RouterId b) const {
  for (const size_t link : links_of(a)) {
    if (links_[link].far_end(a) == b) return link;
  }
  return std::nullopt;
}

std::vector<RouterId> Topology::neighbors(RouterId router) const {
  std::vector<RouterId> neighbors;
  for (const size_t link : links_of(router)) neighbors.push_back(links_[link].far_end(router));
  return neighbors;
}

std::optional<RouterId> Topology::find(std::string_view name) const {
  const auto found = ids_by_name_.find(name);
  if (found == ids_by_name_.end()) return std::nullopt;
  return found->second;
}

RouterId read_router(const Yaml& yaml, const Topology& topology) {
  if (const auto router = topology.find(yaml.text())) return *router;
  fail_unknown(yaml, "router", topology.names(topology.ids()));
}

Topology read_topology(const Yaml& yaml) {
  const bool is_mesh = is_mesh_file(yaml);
  is_mesh ? void(read_mesh(yaml)) : yaml.allow_keys({"routers", "links"});
  const auto routers = yaml["routers"].items();
  if (routers.size() < 2 || routers.size() > UINT16_MAX) yaml["routers"].fail("list from 2 to 65,535 routers");
  Topology topology;
  for (const Yaml& entry : routers) {
    Node node = read_node(entry, is_mesh);
    if (topology.find(node.name)) entry.fail(fmt::format("there are two routers '{}'; rename one", node.name));
    topology.add_router(std::move(node));
  }
  for (const Yaml& entry : yaml["links"].items()) topology.add_link(read_link(entry, topology, is_mesh));
  if (const auto lost = first_unreachable(topology)) {
    routers[number(*lost)].fail(fmt::format("no path joins '{}' to '{}'; add a link, or remove the router",
                                            topology[*lost].name, topology[RouterId{0}].name));
  }
  return topology;
}

Topology load_topology(const std::filesystem::path& file) { return read_topology(Yaml::load(file)); }

}  // namespace tallymesh::scenario
