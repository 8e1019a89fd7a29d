#include "cli/topology/export.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <map>

#include "operator/circuits.h"

namespace tallymesh::topology {
namespace {

using scenario::Node;
using scenario::Topology;

// Good for YAML and DOT alike.
std::string in_quotes(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"';
}

double delay_ms(const scenario::Link& link) { return static_cast<double>(link.delay.count()) / 1e3; }

std::string yaml_line(const Node& router) {
  std::string fields = "name: " + in_quotes(router.name);
  if (!router.site.empty()) fields += ", site: " + in_quotes(router.site);
  if (router.lat && router.lon) fields += fmt::format(", lat: {}, lon: {}", *router.lat, *router.lon);
  if (!router.customers) fields += ", customers: false";
  return fmt::format("  - {{{}}}\n", fields);
}

std::string yaml_line(const scenario::Link& link, const Topology& topology) {
  std::string fields = fmt::format("ends: [{}, {}], cost: {}, delay_ms: {}", in_quotes(topology[link.ends[0]].name),
                                   in_quotes(topology[link.ends[1]].name), link.cost, delay_ms(link));
  if (!link.circuits.empty()) return fmt::format("  - {{{}, circuits: {}}}\n", fields, circuits_text(link.circuits));
  if (link.capacity_bps > 0) fields += fmt::format(", capacity_mbps: {}", static_cast<double>(link.capacity_bps) / 1e6);
  return fmt::format("  - {{{}}}\n", fields);
}

// Routers that share a site share its coordinates too, and would be drawn on top of each other.
std::string dot_node(const Node& router) {
  if (!router.lat || !router.lon || !router.site.empty()) return in_quotes(router.name) + ";";
  constexpr double kInchesPerDegree = 0.4;
  return fmt::format("{} [pos=\"{:.2f},{:.2f}!\"];", in_quotes(router.name), *router.lon * kInchesPerDegree,
                     *router.lat * kInchesPerDegree);
}

}  // namespace

std::string to_topology_file(const Topology& topology) {
  std::string text = "routers:\n";
  for (const Node& router : topology.routers()) text += yaml_line(router);
  text += "links:\n";
  for (const scenario::Link& link : topology.links()) text += yaml_line(link, topology);
  return text;
}

std::string to_dot(const Topology& topology) {
  std::string text = "graph mesh {\n  node [shape=box, style=rounded];\n";
  std::map<std::string, std::string> sites;
  for (const Node& router : topology.routers()) {
    if (router.site.empty()) text += fmt::format("  {}\n", dot_node(router));
    if (!router.site.empty()) sites[router.site] += " " + dot_node(router);
  }
  for (const auto& [site, routers] : sites) {
    text += fmt::format("  subgraph {} {{ label={};{} }}\n", in_quotes("cluster_" + site), in_quotes(site), routers);
  }
  for (const scenario::Link& link : topology.links()) {
    text += fmt::format("  {} -- {} [label={}, tooltip=\"{} ms\"];\n", in_quotes(topology[link.ends[0]].name),
                        in_quotes(topology[link.ends[1]].name), link.cost, delay_ms(link));
  }
  return text + "}\n";
}

}  // namespace tallymesh::topology
