#include "control/neighbor/features.h"

namespace tallymesh {

bool Features::is_shared_with(RouterId neighbor, const wire::Feature& feature) const {
  const link::Neighbor* link = links_.find(neighbor);
  return link && link->has_session() && wire::has(link->peer_features(), feature.number);
}

bool Features::is_shared_by(std::span<const RouterId> routers, const wire::Feature& feature) const {
  return std::ranges::all_of(routers,
                             [&](RouterId one) { return wire::has(topology_.node(one).features, feature.number); });
}

// A router that is gone, or convicted, holds no feature back. One that a neighbour has a link to does, even before its
// own advertisement has come.
std::vector<wire::FeatureSet> Features::of_all_routers() const {
  std::vector<bool> is_present(topology_.size());
  for (size_t id = 0; id < topology_.size(); ++id) {
    const auto& edges = topology_.node(wire::router_id(id)).edges;
    if (excluded_.is_convicted(wire::router_id(id)) || std::ranges::none_of(edges, &routing::Edge::up)) continue;
    is_present[id] = true;
    for (const routing::Edge& edge : edges)
      is_present[number(edge.to)] = is_present[number(edge.to)] || edge.advertised;
  }
  std::vector<wire::FeatureSet> all;
  for (size_t id = 0; id < topology_.size(); ++id) {
    if (is_present[id] && !excluded_.is_convicted(wire::router_id(id)))
      all.push_back(topology_.node(wire::router_id(id)).features);
  }
  return all;
}

// A router that has only just started knows of none.
bool Features::is_everywhere(const wire::Feature& feature) const {
  const std::vector<wire::FeatureSet> all = of_all_routers();
  return !all.empty() && std::ranges::all_of(all, [&](wire::FeatureSet set) { return wire::has(set, feature.number); });
}

void Features::describe(pb::Status& status) const {
  if (topology_.features_seen() == 0) return;
  const std::vector<wire::FeatureSet> all = of_all_routers();
  for (uint8_t feature = 0; feature < std::numeric_limits<wire::FeatureSet>::digits; ++feature) {
    if (!wire::has(topology_.features_seen(), feature)) continue;
    const auto own = std::ranges::find(own_, feature, &wire::Feature::number);
    pb::FeatureState state;
    state.set_number(feature);
    state.set_having(std::ranges::count_if(all, [&](wire::FeatureSet set) { return wire::has(set, feature); }));
    state.set_lacking(all.size() - state.having());
    state.set_is_own(own != own_.end());
    if (state.is_own()) state.set_name(std::string(own->name));
    if (state.is_own() || state.having() > 0) *status.add_features() = std::move(state);
  }
}

}  // namespace tallymesh
