#include "boundary/map.h"

#include <algorithm>

#include "base/search.h"

namespace tallymesh::routing {

bool Node::operator==(const Node& other) const {
  const auto all_of = [](const Node& node) {
    return std::tie(node.version, node.certificate, node.former, node.edges, node.boot, node.drained,
                    node.cannot_deliver, node.slowest, node.advertisement.body(), node.advertisement.signature());
  };
  return all_of(*this) == all_of(other);
}

const Edge* Map::edge(RouterId from, RouterId to) const {
  const std::vector<Edge>& edges = node(from).edges;
  const auto found = std::ranges::lower_bound(edges, to, {}, &Edge::to);
  return found != edges.end() && found->to == to ? &*found : nullptr;
}

LinkTimes Map::times_of(RouterId from, RouterId to) const {
  if (const auto noted = times_.find(link_between(from, to)); noted != times_.end()) return noted->second;
  const Arrivals& own = arrivals_[number(from)];
  return {edge(to, from) ? std::max(own.certificate, arrivals_[number(to)].certificate) : own.advertisement};
}

Instant Map::failed_at(RouterId from, RouterId to) const {
  const auto noted = times_.find(link_between(from, to));
  return noted != times_.end() && edge(from, to) ? noted->second.failed : Instant::never();
}

bool Map::has_new_certificate(RouterId router, Instant since) const {
  return (number(router) < size() ? arrivals_[number(router)].certificate : Instant{}) > since;
}

bool Map::is_new_link(RouterId a, RouterId b, Instant since) const {
  const auto is_new = [&](RouterId end) {
    return number(end) < size() && arrivals_[number(end)].first_certificate > since;
  };
  const auto added = added_.find(link_between(a, b));
  return is_new(a) || is_new(b) || (added != added_.end() && added->second > since);
}

bool Map::was_certified_since(RouterId from, RouterId to, Instant since) const {
  const Node& end = node(from);
  return edge(from, to) || (has_new_certificate(from, since) && end.former &&
                            std::ranges::count(end.former->links, to, &wire::Certificate::Link::neighbor) > 0);
}

bool Map::is_up(RouterId a, RouterId b) const {
  const Edge* link = edge(a, b);
  return link && link->up;
}

bool Map::was_up_since(RouterId a, RouterId b, Instant since) const {
  return is_up(a, b) && (last_change_ <= since || times_of(a, b).changed <= since);
}

bool Map::is_steady_since(RouterId a, RouterId b, Instant since) const {
  return is_up(a, b) && (std::min(arrivals_[number(a)].advertisement, arrivals_[number(b)].advertisement) <= since ||
                         times_of(a, b).changed <= since);
}

bool is_up(const Map& map, const Route& route) {
  const auto is_down = [&](RouterId a, RouterId b) { return !map.is_up(a, b); };
  return !route.empty() && !any_hop(route, is_down);
}

uint64_t capacity_of(const Map& map, RouterId from, RouterId to) {
  const Edge* edge = map.edge(from, to);
  if (!edge) return 0;
  // The certificate's figure is exact, where the edge's is rounded.
  return edge->capacity_bps == edge->certified_bps ? map.certificate(from)->capacity_to(to)
                                                   : static_cast<uint64_t>(edge->capacity_bps);
}

}  // namespace tallymesh::routing
