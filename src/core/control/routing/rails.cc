#include "control/routing/rails.h"

#include <bit>

namespace tallymesh::routing {
namespace {

constexpr size_t kMostRails = 32;  // a site's further routers keep what the shortest paths give them
// A link may cost this share of the route's mean link more than the one that it replaces. So the whole costs at most
// that share more, and a link that the operator has costed out stays unused.
constexpr double kRailSlack = 0.25;
constexpr uint32_t kGolden = 0x9e37'79b9;

// As a fraction of 2^32. An ingress has two rails, half a site apart. With one, the largest ingresses would make hubs
// of their own. With all, each would begin as many more segments.
uint32_t rail_between(RouterId ingress, RouterId egress) {
  return number(ingress) * kGolden + (number(egress) * kGolden & 0x8000'0000);
}

size_t lot_of(const Route& route) {
  return (uint32_t{number(route.front())} << 16 | number(route.back())) * kGolden >> 16;
}

}  // namespace

// A search in depth, which nearly always takes its first choice at each site.
class Rails::Walk {
 public:
  Walk(const Rails& rails, const Topology& topology, const Route& shortest, const Avoid& avoid)
      : rails_(rails), topology_(topology), shortest_(shortest), avoid_(avoid), route_{shortest.front()} {
    double cost = 0;
    for (size_t at = 1; at < shortest.size(); ++at) {
      replaced_[at] = topology.edge(shortest[at - 1], shortest[at]);
      if (!replaced_[at]) return;
      cost += replaced_[at]->cost;
    }
    slack_ = kRailSlack * cost / static_cast<double>(shortest.size() - 1);
  }

  Route take() { return slack_ && go_on() ? route_ : shortest_; }

 private:
  bool go_on() {
    const size_t at = route_.size();
    if (at == shortest_.size()) return true;
    const Place site = at + 1 < shortest_.size() ? rails_.place_of(shortest_[at]) : Place();
    if (site.rails == 0) return go_on_by(shortest_[at], 0);
    const size_t first = first_choice(site);
    const size_t others = std::bit_ceil(site.rails) - 1;
    const size_t scatter = is_lost(rails_.routers_[site.first + first]) ? lot_of(shortest_) : 0;
    for (size_t turn = 0; turn <= others; ++turn) {
      const size_t rail = turn == 0 ? first : first ^ (1 + (scatter + turn - 1) % others);
      if (rail < site.rails && go_on_by(rails_.routers_[site.first + rail], rail)) return true;
    }
    return false;
  }

  // Its routes are then scattered over the site. The rail beside it would carry twice its share for as long.
  bool is_lost(RouterId router) const {
    const Edge* link = topology_.edge(route_.back(), router);
    return (link && !link->up) || avoid_.of(router) > avoid_.of(shortest_[route_.size()]);
  }

  bool go_on_by(RouterId router, size_t rail) {
    const size_t at = route_.size();
    if ((dead_ends_[at] >> rail & 1) || !may_step_to(router)) return false;
    route_.push_back(router);
    if (go_on()) return true;
    route_.pop_back();
    dead_ends_[at] |= uint32_t{1} << rail;
    return false;
  }

  bool may_step_to(RouterId router) const {
    const size_t at = route_.size();
    const Edge* link = topology_.edge(route_.back(), router);
    if (!link || !link->up || link->cost > replaced_[at]->cost + *slack_) return false;
    const float needed = replaced_[at]->capacity_bps;
    if (link->capacity_bps > 0 && (needed == 0 || link->capacity_bps < needed)) return false;
    return avoid_.of(router) <= avoid_.of(shortest_[at]) &&
           avoid_.of(route_.back(), router) <= avoid_.of(shortest_[at - 1], shortest_[at]) &&
           std::ranges::count(route_, router) == 0;
  }

  // Rails come in pairs. Where one has no link, both cross over, so that no router carries two. Only certificates
  // decide that: a failure must not move the flows of another rail.
  size_t first_choice(Place site) const {
    const size_t own = uint64_t{rail_between(shortest_.front(), shortest_.back())} * site.rails >> 32;
    const Place from = rails_.place_of(route_.back());
    if ((from.rail ^ 1) >= from.rails || (own ^ 1) >= site.rails) return own;
    const RouterId beside = rails_.routers_[from.first + (from.rail ^ 1)];
    return topology_.edge(beside, rails_.routers_[site.first + (own ^ 1)]) ? own : own ^ 1;
  }

  const Rails& rails_;
  const Topology& topology_;
  const Route& shortest_;
  const Avoid& avoid_;
  Route route_;
  std::optional<double> slack_;                          // nothing if a link has left the map
  std::array<const Edge*, wire::kMaxRoute> replaced_{};  // by the place that each leads to
  std::array<uint32_t, wire::kMaxRoute> dead_ends_{};    // a bit for each rail
};

std::optional<Route> Rails::follow(const Topology& topology, const Route& shortest, const Avoid& avoid) {
  if (shortest.size() < 3) return std::nullopt;
  survey(topology);
  const auto has_rails = [&](RouterId router) { return place_of(router).rails > 0; };
  if (std::none_of(shortest.begin() + 1, shortest.end() - 1, has_rails)) return std::nullopt;
  Route route = Walk(*this, topology, shortest, avoid).take();
  return avoid.of(route) <= avoid.of(shortest) ? route : shortest;  // the walk does not see segments
}

Rails::Returning Rails::returning(const Topology& topology, Instant now) {
  Returning found;
  if (topology.failures() == 0) return found;
  survey(topology);
  for (std::span<const RouterId> rest = routers_; !rest.empty(); rest = rest.subspan(place_of(rest[0]).rails)) {
    const auto site = rest.first(place_of(rest[0]).rails);
    const Instant end = end_of_return(topology, site, now);
    if (end <= now) continue;
    found.routers.insert(found.routers.end(), site.begin(), site.end());
    found.until = std::min(found.until, end);
  }
  return found;
}

// No later than now if the site is whole, or dark. Links inside it say nothing: nobody was there to take them down.
Instant Rails::end_of_return(const Topology& topology, std::span<const RouterId> site, Instant now) const {
  Instant end = Instant::max();
  bool is_whole = true;
  for (const RouterId router : site) {
    is_whole &= !topology.node(router).drained;
    for (const Edge& link : topology.node(router).edges) {
      if (sites_[number(link.to)] == sites_[number(router)]) continue;
      is_whole &= link.up;
      if (!link.up) continue;
      const LinkTimes times = topology.times_of(router, link.to);
      end = std::min(end, times.failed == Instant::never() ? now : times.changed + kLongestReturn);
      if (end <= now) return now;
    }
  }
  return is_whole || end == Instant::max() ? now : end;
}

// A transit router has a link to another site.
void Rails::survey(const Topology& topology) {
  if (std::exchange(certificates_seen_, topology.certificates_seen()) == topology.certificates_seen()) return;
  HashMap<std::string_view, uint16_t> numbers;
  sites_.assign(topology.size(), 0);
  for (size_t id = 0; id < sites_.size(); ++id) {
    const wire::Certificate* certificate = topology.certificate(wire::router_id(id));
    if (certificate && !certificate->site.empty())
      sites_[id] = numbers.try_emplace(certificate->site, numbers.size() + 1).first->second;
  }
  std::vector<std::vector<RouterId>> by_site(numbers.size() + 1);
  for (size_t id = 0; id < sites_.size(); ++id) {
    const auto leaves = [&](const Edge& link) { return sites_[number(link.to)] != sites_[id]; };
    if (sites_[id] != 0 && by_site[sites_[id]].size() < kMostRails &&
        std::ranges::any_of(topology.node(wire::router_id(id)).edges, leaves))
      by_site[sites_[id]].push_back(wire::router_id(id));
  }
  routers_.clear();
  places_.assign(topology.size(), {});
  for (const std::vector<RouterId>& site : by_site) {
    if (site.size() < 2) continue;
    Place place{static_cast<uint16_t>(routers_.size()), static_cast<uint8_t>(site.size())};
    for (const RouterId router : site) {
      routers_.push_back(router);
      places_[number(router)] = place;
      ++place.rail;
    }
  }
}

}  // namespace tallymesh::routing
