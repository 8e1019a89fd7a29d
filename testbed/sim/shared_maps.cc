#include "sim/shared_maps.h"

namespace tallymesh::sim {
namespace {

size_t hash_of(const routing::Node& node) {
  size_t hash = node.version.sequence;
  for (const routing::Edge& edge : node.edges) hash = 3 * hash + edge.up;
  return hash;
}

}  // namespace

std::shared_ptr<routing::Node> SharedMaps::operator()(std::shared_ptr<routing::Node> node) {
  // In a cold start, a node changes again with each of its neighbours that becomes known.
  if (std::ranges::count(node->edges, 0, &routing::Edge::cost) > 0) return node;
  const size_t hash = hash_of(*node);
  Shelf& shelf = shelves_[number(node->certificate->id) % shelves_.size()];
  const std::scoped_lock lock(shelf.mutex);
  for (auto [held, end] = shelf.nodes.equal_range(hash); held != end; ++held) {
    if (*held->second == *node) return held->second;
  }
  return shelf.nodes.emplace(hash, std::move(node))->second;
}

void SharedMaps::sweep(Workers& workers) {
  workers.for_each(shelves_.size(), [&](size_t shelf) {
    std::erase_if(shelves_[shelf].nodes, [](const auto& held) { return held.second.use_count() == 1; });
  });
}

}  // namespace tallymesh::sim
