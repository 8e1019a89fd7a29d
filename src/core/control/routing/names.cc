#include "control/routing/names.h"

#include <algorithm>

#include "control/routing/topology.h"

namespace tallymesh::routing {

std::span<const Names::Entry> Names::candidates(const Topology& topology, std::string_view name) {
  if (std::exchange(certificates_seen_, topology.certificates_seen()) != topology.certificates_seen())
    rebuild(topology);
  const uint16_t print = wire::print_of_name(name);
  return {std::ranges::lower_bound(entries_, print, {}, &Entry::print),
          std::ranges::upper_bound(entries_, print, {}, &Entry::print)};
}

std::optional<RouterId> Names::highest(const Topology& topology, std::string_view name) {
  std::optional<RouterId> found;
  for (const Entry& one : candidates(topology, name)) {
    if (one.router == one.witness && topology.certificate(one.router)->name == name) found = one.router;
  }
  return found;
}

void Names::rebuild(const Topology& topology) {
  entries_.clear();
  for (size_t id = 0; id < topology.size(); ++id) {
    const wire::Certificate* own = topology.certificate(wire::router_id(id));
    if (!own) continue;
    entries_.push_back({wire::print_of_name(own->name), own->id, own->id});
    if (topology.has_every_certificate()) continue;
    for (size_t link = 0; link < own->name_prints.size(); ++link) {
      const RouterId neighbor = own->links[link].neighbor;
      if (!topology.certificate(neighbor)) entries_.push_back({own->name_prints[link], neighbor, own->id});
    }
  }
  std::ranges::stable_sort(entries_, {}, &Entry::print);
}

}  // namespace tallymesh::routing
