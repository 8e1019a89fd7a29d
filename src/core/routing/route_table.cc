#include "routing/route_table.h"

namespace tallymesh::routing {
namespace {

constexpr Duration kRefreshSpacing = 20ms;  // a neighbour that flaps its links cannot buy a search for each packet
constexpr size_t kMostIncidents = 8;
constexpr size_t kScatterGroups = 7;  // of egresses, each with a search of its own
constexpr double kScatter = 1.5;

void add_incident(Avoid& avoid, const Incident& incident) {
  const Route& route = incident.route;
  for (const RouterId router : route) avoid.add(router, incident.is_explained ? 0 : kShared);
  for (const RouterId suspect : incident.suspects) avoid.add(suspect, kSuspect);
  if (route.size() == 2) avoid.add(route[0], route[1], kSuspect);
}

bool overlap(const Route& a, const Route& b) {
  return a == b || (a.size() > 2 && std::find_first_of(a.begin() + 1, a.end() - 1, b.begin(), b.end()) != a.end() - 1);
}

void add_verdicts(Avoid& avoid, const verdict::ExcludedSet& excluded) {
  for (const auto& [id, exclusion] : excluded.all()) {
    const Penalty penalty = exclusion.verdict == verdict::Verdict::kLossy ? kLossy : kBarred;
    const auto& routers = exclusion.routers;
    routers.size() == 1 ? avoid.add(routers[0].id, penalty) : avoid.add(routers[0].id, routers[1].id, penalty);
  }
}

}  // namespace

RouteTable::RouteTable(const wire::Self& self, const Clock& clock, Counters& counters, const Topology& topology,
                       const verdict::ExcludedSet& excluded, std::function<void(const Move&)> on_move)
    : self_(self),
      clock_(clock),
      counters_(counters),
      topology_(topology),
      excluded_(excluded),
      on_move_(std::move(on_move)) {}

const Route& RouteTable::route(RouterId egress, CustomerId customer, Quarter quarter) {
  refresh();
  Destination& destination = destinations_[egress];
  for (const CustomerId whose : {customer, kAllCustomers}) {
    const auto lane = destination.lanes.find(whose);
    if (lane == destination.lanes.end()) continue;
    Choice& own = lane->second[quarter];
    if (still_serves(own) || (own.settled && is_no_worse(own, route(egress, destination)))) return own.route;
  }
  return route(egress, destination);
}

const Route& RouteTable::usual_route(RouterId egress) {
  refresh();
  return route(egress, destinations_[egress]);
}

const Route& RouteTable::route(RouterId egress, Destination& destination) {
  Choice& choice = destination.choice;
  if (choice.revision == revision_) return choice.route;
  if (!destination.incidents.empty() && !still_serves(choice)) choose(choice, egress, avoiding(egress));
  if (destination.incidents.empty() || choice.route.empty()) choice = {common_route(egress), revision_};
  return choice.route;
}

Route RouteTable::unhindered_route(RouterId egress) {
  refresh();
  if (!unhindered_) unhindered_.emplace(topology_, self_.id(), Avoid(), counters_);
  return unhindered_->route_to(egress);
}

// Were every ingress to take the next shortest route, all that an excluded hub carried would land on a few links.
Route RouteTable::common_route(RouterId egress) {
  if (excluded_.all().empty() || observe_only_) return tree_.route_to(egress);
  if (common_.of(unhindered_route(egress)) < kLossy) return tree_.route_to(egress);
  const size_t group = number(egress) % kScatterGroups;
  if (!scattered_.contains(group)) {
    Avoid avoid = common_;
    avoid.scatter(group << 16 | number(self_.id()), kScatter);
    scattered_.try_emplace(group, topology_, self_.id(), avoid, counters_);
  }
  const Route route = scattered_[group].route_to(egress);
  return route.empty() ? tree_.route_to(egress) : route;
}

bool RouteTable::still_serves(Choice& choice) const {
  if (choice.revision == revision_) return true;
  // Doubt passes in a second, and is no reason to go back to a route that was left.
  if (!choice.settled || !is_up(topology_, choice.route) || common_.of(choice.route) >= kFlapping) return false;
  choice.revision = revision_;
  return true;
}

// Where every route is a last resort, the route watch must still be able to choose between them.
bool RouteTable::is_no_worse(Choice& choice, const Route& usual) const {
  if (!is_up(topology_, choice.route)) return false;
  if (common_.of(choice.route) / kDrained > common_.of(usual) / kDrained) return false;
  choice.revision = revision_;
  return true;
}

// A route that had to pass a suspect is looked at again whenever the topology changes.
void RouteTable::choose(Choice& choice, RouterId egress, const Avoid& avoid) const {
  choice.route = search(self_.id(), egress, avoid);
  choice.revision = revision_;
  choice.settled = avoid.of(choice.route) < kSuspect;
}

Route RouteTable::search(RouterId from, RouterId to, const Avoid& avoid) const {
  return Tree(topology_, from, avoid, counters_, to).route_to(to);
}

void RouteTable::refresh() {
  if (topology_revision_ == topology_.revision()) return;
  if (topology_revision_ && clock_.now() - refreshed_ < kRefreshSpacing) return;
  topology_revision_ = topology_.revision();
  refreshed_ = clock_.now();
  ++revision_;
  common_ = {};
  for (const RouterId router : topology_.doubtful()) common_.add(router, kDoubtful);
  for (const auto& [link, weight] : topology_.flaps().to_avoid(self_.certificate.max_compromised)) {
    const auto [a, b] = link;
    // One that never stops is hardly a path, so even a lossy link is better.
    const Penalty penalty = weight * kFlapping + (weight > Flaps::kMostRelapses ? kLossy : 0);
    a == b ? common_.add(a, penalty) : common_.add(a, b, penalty);
  }
  for (size_t id = 0; id < topology_.size(); ++id) {
    if (topology_.node(wire::router_id(id)).drained) common_.add(wire::router_id(id), kDrained);
  }
  if (!observe_only_) add_verdicts(common_, excluded_);
  tree_ = Tree(topology_, self_.id(), common_, counters_);
  unhindered_.reset();
  scattered_.clear();
}

const Avoid& RouteTable::common() {
  refresh();
  return common_;
}

Avoid RouteTable::avoiding(RouterId egress, Penalty for_failures) {
  Avoid avoid = common();
  // A detour is a free choice, so it need not go back to where a link has just failed.
  for (const auto& [a, b] : topology_.flaps().failed_lately()) {
    for (const RouterId end : {a, b}) avoid.add(end, for_failures);
  }
  for (const Incident& incident : destinations_[egress].incidents) add_incident(avoid, incident);
  return avoid;
}

std::vector<RouterId> RouteTable::near_a_verdict(RouterId egress) {
  std::vector<RouterId> suspects;
  for (const Incident& incident : destinations_[egress].incidents) {
    const auto hop = find_hop(incident.route, [&](RouterId a, RouterId b) { return excluded_.touches(a, b); });
    if (!hop) continue;
    std::vector<RouterId> near = incident.suspects;
    near.insert(near.end(), {incident.route[*hop], incident.route[*hop + 1]});
    const auto culprit = std::ranges::find_if(near, [&](RouterId router) { return common().of(router) >= kLossy; });
    if (culprit != near.end()) keep_accomplices(near, incident.route, *culprit);
    suspects.insert(suspects.end(), near.begin(), near.end());
  }
  return suspects;
}

void RouteTable::shun(Incident incident) {
  if (observe_only_) return;
  refresh();
  const RouterId egress = incident.route.back();
  Destination& destination = destinations_[egress];
  const Route before = route(egress, destination);
  const std::string why = incident.why;
  // The watch must find anew each customer's own route that passes the same routers.
  for (auto& [customer, lane] : destination.lanes) {
    for (Choice& own : lane) {
      if (overlap(own.route, incident.route)) own = {};
    }
  }
  std::erase_if(destination.lanes,
                [](const auto& lane) { return std::ranges::none_of(lane.second, &Choice::settled); });
  remember(destination.incidents, std::move(incident));
  destination.choice.invalidate();
  if (route(egress, destination) != before) on_move_({before, destination.choice.route, kAllCustomers, why});
}

void RouteTable::assign(RouterId egress, CustomerId customer, Quarter quarter, Route route) {
  auto& lanes = destinations_[egress].lanes;
  Lane& lane = lanes[customer];
  const bool settled = !route.empty();
  lane[quarter] = {std::move(route), 0, settled};
  if (std::ranges::none_of(lane, &Choice::settled)) lanes.erase(customer);
}

std::vector<CustomerId> RouteTable::redirect(const Route& from, const Route& to) {
  std::vector<CustomerId> customers{kAllCustomers};
  for (const auto& [customer, lane] : destinations_[to.back()].lanes) customers.push_back(customer);
  std::vector<CustomerId> moved;
  for (const CustomerId customer : customers) {
    for (uint32_t flow = 0; flow < 4; ++flow) {
      if (route(to.back(), customer, quarter_of(flow, true)) != from) continue;
      assign(to.back(), customer, quarter_of(flow, true), to);
      if (moved.empty() || moved.back() != customer) moved.push_back(customer);
    }
  }
  return moved;
}

// More on the same route adds to what is known. Each other incident that is still remembered doubles the time.
void RouteTable::remember(std::vector<Incident>& incidents, Incident incident) const {
  if (const auto same = std::ranges::find(incidents, incident.route, &Incident::route); same != incidents.end()) {
    for (const RouterId suspect : same->suspects) {
      if (std::ranges::count(incident.suspects, suspect) == 0) incident.suspects.push_back(suspect);
    }
    incidents.erase(same);
  }
  if (incidents.size() == kMostIncidents) incidents.erase(incidents.begin());
  incident.until = clock_.now() + limits::kDetourTime * (1 << incidents.size());
  incidents.push_back(std::move(incident));
}

void RouteTable::keep_accomplices(std::vector<RouterId>& suspects, const Route& route, RouterId culprit) const {
  const ptrdiff_t reach = std::max<ptrdiff_t>(self_.certificate.max_adjacent, 1) - 1;
  const auto place = [&](RouterId router) { return std::ranges::find(route, router); };
  std::erase_if(suspects, [&](RouterId one) { return std::abs(place(one) - place(culprit)) > reach; });
}

// Once a router on the route is convicted, only those that could have been its accomplices remain suspect.
bool RouteTable::narrow(std::vector<Incident>& incidents) const {
  bool narrowed = false;
  for (Incident& incident : incidents) {
    const Route& route = incident.route;
    const auto culprit = std::find_if(route.begin() + 1, route.end() - 1,
                                      [&](RouterId router) { return excluded_.is_convicted(router); });
    if (culprit == route.end() - 1 || incident.is_explained) continue;
    if (incident.suspects.empty()) incident.suspects.assign(route.begin() + 1, route.end() - 1);
    // A trace that ended elsewhere on the route is not explained by this conviction.
    if (std::ranges::count(incident.suspects, *culprit) == 0) continue;
    keep_accomplices(incident.suspects, route, *culprit);
    incident.is_explained = true;
    narrowed = true;
  }
  return narrowed;
}

void RouteTable::on_excluded_set_changed() {
  topology_revision_.reset();
  for (auto& [egress, destination] : destinations_.in_order()) {
    if (narrow(destination.incidents)) destination.choice.invalidate();
  }
}

void RouteTable::set_observe_only(bool observe_only) {
  if (std::exchange(observe_only_, observe_only) == observe_only) return;
  topology_revision_.reset();
  destinations_.clear();
}

void RouteTable::forgive(RouterId router) {
  forget([&](const Incident& incident) { return std::ranges::count(incident.route, router) > 0; });
}

void RouteTable::poll() {
  if (expiry_.due(clock_.now())) forget([&](const Incident& incident) { return incident.until <= clock_.now(); });
}

void RouteTable::forget(const std::function<bool(const Incident&)>& is_over) {
  for (auto& [egress, destination] : destinations_.in_order()) {
    if (std::erase_if(destination.incidents, is_over) > 0) destination.choice.invalidate();
  }
}

Penalty RouteTable::distance_to(RouterId egress) {
  refresh();
  const Route route = tree_.route_to(egress);
  return route.empty() ? kBarred : cost_of(topology_, route) + common_.of(route) + std::min(common_.of(egress), kLossy);
}

size_t RouteTable::reachable() {
  refresh();
  return tree_.reachable();
}

std::vector<RouteTable::Entry> RouteTable::entries() {
  refresh();
  std::vector<Entry> entries;
  for (size_t id = 0; id < topology_.size(); ++id) {
    const RouterId egress = wire::router_id(id);
    if (egress == self_.id() || !topology_.certificate(egress)) continue;
    Destination& destination = destinations_[egress];
    const std::string why = destination.incidents.empty() ? "" : destination.incidents.back().why;
    entries.push_back({egress, kAllCustomers, route(egress, destination), why});
    for (auto& [customer, lane] : destination.lanes) {
      for (Choice& choice : lane) {
        const bool is_listed = entries.back().customer == customer && entries.back().route == choice.route;
        if (!still_serves(choice) || is_listed) continue;
        entries.push_back({egress, customer, choice.route, "the usual route kept losing its packets"});
      }
    }
  }
  return entries;
}

}  // namespace tallymesh::routing
