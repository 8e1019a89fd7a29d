#include "cli/nameable.h"

#include <fmt/format.h>

#include "cli/output.h"
#include "operator/mesh_file.h"
#include "operator/yaml.h"
#include "scenario/topology.h"

namespace tallymesh::cli {
namespace {

// Beside f: one accuser more than could be lying, and a link by which packets still come in.
constexpr size_t kLinksBeyondF = 2;

struct Neighborhoods {
  std::vector<std::string> routers;  // in the file's order
  std::map<std::string, std::vector<std::string>> neighbors;
  std::optional<size_t> f;
};

Neighborhoods neighborhoods_of(const std::vector<MeshRouter>& routers) {
  Neighborhoods all;
  for (const MeshRouter& router : routers) {
    all.routers.push_back(router.terms.name);
    all.f = router.terms.max_compromised;
    auto& neighbors = all.neighbors[router.terms.name];
    for (const auto& link : router.terms.links) neighbors.push_back(link.name);
  }
  return all;
}

Neighborhoods neighborhoods_of(const scenario::Topology& map) {
  Neighborhoods all{.routers = map.names(map.ids())};
  for (const RouterId router : map.ids()) all.neighbors[map[router].name] = map.names(map.neighbors(router));
  return all;
}

Neighborhoods read_neighborhoods(const std::string& file) {
  if (const Yaml yaml = Yaml::load(file); is_mesh_file(yaml)) return neighborhoods_of(read_mesh(yaml));
  return neighborhoods_of(scenario::load_topology(file));
}

// A neighbour that has no other link passes on no copies, and so is no witness.
size_t count_witnesses(const Neighborhoods& all, const std::string& router) {
  return std::ranges::count_if(all.neighbors.at(router),
                               [&](const std::string& neighbor) { return all.neighbors.at(neighbor).size() > 1; });
}

}  // namespace

void print_nameable(const NameableOptions& options) {
  const Neighborhoods all = read_neighborhoods(options.file);
  const std::optional<size_t> f = options.max_compromised ? options.max_compromised : all.f;
  if (!f) throw BadInput(options.file, "a topology does not say how many may be compromised; add --max-compromised");
  const size_t needed = *f + kLinksBeyondF;
  Table table{.name = "routers", .columns = {"router", "links", "witnesses", "nameable"}};
  size_t nameable = 0;
  for (const std::string& router : all.routers) {
    const size_t witnesses = count_witnesses(all, router);
    nameable += witnesses >= needed;
    table.rows.push_back({{"router", router},
                          {"links", all.neighbors.at(router).size()},
                          {"witnesses", witnesses},
                          {"nameable", witnesses >= needed}});
  }
  if (options.json)
    return print_json({{"max_compromised", *f}, {"witnesses_needed", needed}, {table.name, table.rows}});
  print_table(table);
  print_line(
      fmt::format("{} of {} routers can be named: with max_compromised {} that takes {} neighbours that lead on.",
                  nameable, all.routers.size(), *f, needed));
  if (nameable < all.routers.size()) print_line("If one of the others attacks, its links are excluded one by one.");
}

}  // namespace tallymesh::cli
